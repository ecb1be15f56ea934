//! `init` uses the server that its file names, and only one that does all that a ledger needs.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use crate::site::Site;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    IgnoresConditions,
    RefusesConditions,
    ListsNothing,
    IgnoresRanges,
    KeepsDeleted,
}

type Objects = Arc<Mutex<BTreeMap<String, Vec<u8>>>>;

/// A server with one bucket, `b`, in memory. It has no DeleteObjects.
fn serve(flaw: Flaw) -> (String, Objects) {
    let (listener, objects) = (TcpListener::bind("127.0.0.1:0").unwrap(), Objects::default());
    let server = (format!("http://{}", listener.local_addr().unwrap()), objects.clone());
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            _ = answer(&socket, flaw, &mut objects.lock().unwrap());
        }
    });
    server
}

fn answer(
    mut socket: &TcpStream,
    flaw: Flaw,
    objects: &mut BTreeMap<String, Vec<u8>>,
) -> io::Result<()> {
    let mut reader = BufReader::new(socket);
    let head =
        Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let header = |name: &str| head.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "));
    let mut body = vec![0; header("content-length").map_or(0, |it| it.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let words = Vec::from_iter(head.iter().take(1).flat_map(|line| line.split(' ')));
    let [method, target, _] = words[..] else { return Ok(()) };
    let (key, is_conditional) =
        (target.trim_start_matches("/b/"), header("if-none-match").is_some());
    let mut more = String::new();
    let (status, body) = match (method, objects.get(key).cloned()) {
        ("GET", _) if target.starts_with("/b?") => {
            (200, list(target, objects.iter().filter(|_| flaw != Flaw::ListsNothing)).into())
        }
        _ if !target.starts_with("/b/") => (501, Vec::new()),
        ("PUT", _) if is_conditional && flaw == Flaw::RefusesConditions => (501, Vec::new()),
        ("PUT", Some(_)) if is_conditional && flaw != Flaw::IgnoresConditions => (412, Vec::new()),
        ("PUT", _) => {
            objects.insert(key.into(), body);
            (200, Vec::new())
        }
        ("DELETE", _) => {
            objects.retain(|it, _| it != key || flaw == Flaw::KeepsDeleted);
            (204, Vec::new())
        }
        (_, None) => (404, Vec::new()),
        (_, Some(object)) => match header("range").filter(|_| flaw != Flaw::IgnoresRanges) {
            None => (200, object),
            Some(range) => {
                let (first, last) = range["bytes=".len()..].split_once('-').unwrap();
                more = format!("Content-Range: bytes {first}-{last}/{}\r\n", object.len());
                (206, object[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        },
    };
    let headers =
        format!("{more}ETag: \"1\"\r\nConnection: close\r\nContent-Length: {}", body.len());
    write!(socket, "HTTP/1.1 {status} X\r\n{headers}\r\n\r\n")?;
    socket.write_all(if method == "HEAD" { &[] } else { &body })
}

fn list<'a>(target: &str, objects: impl Iterator<Item = (&'a String, &'a Vec<u8>)>) -> String {
    let prefix = target.split(['?', '&']).find_map(|it| it.strip_prefix("prefix="));
    let prefix = prefix.unwrap_or_default().replace("%2F", "/");
    let entry = |(key, object): (&String, &Vec<u8>)| {
        Some(match key.strip_prefix(&prefix)?.split_once('/') {
            Some((folder, _)) if target.contains("delimiter=") => {
                format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            }
            _ => format!(
                "<Contents><Key>{key}</Key><Size>{}</Size>\
                 <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>",
                object.len()
            ),
        })
    };
    let entries = std::collections::BTreeSet::from_iter(objects.filter_map(entry));
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries))
}

fn site_on(endpoint: &str) -> Site {
    let site = Site::new();
    site.describe("a", &["s3://b/ledger"]);
    site.edit(
        "a.toml",
        "[order_log]",
        &format!("endpoint = '{endpoint}'\nanonymous = true\n[order_log]"),
    );
    site
}

#[test]
fn a_server_that_lacks_something_is_refused_and_gets_no_ledger() {
    for (flaw, saying) in [
        (Flaw::IgnoresConditions, "ignores `If-None-Match: *`"),
        (Flaw::RefusesConditions, "501"),
        (Flaw::ListsNothing, "consistent listings"),
        (Flaw::IgnoresRanges, "range"),
        (Flaw::KeepsDeleted, "consistent deletes"),
    ] {
        let (endpoint, objects) = serve(flaw);
        site_on(&endpoint).refuses("init --config a.toml --from tables", saying);
        assert_eq!(objects.lock().unwrap().len(), usize::from(flaw == Flaw::KeepsDeleted));
    }
}

#[test]
fn no_variable_overrides_the_file_and_no_bulk_delete_is_needed() {
    let [(named, objects), (other, strays)] = [Flaw::None; 2].map(serve);
    let site = site_on(&named);
    let mut init = site.command("init --config a.toml --from tables");
    init.envs(["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].map(|it| (it, &other)));
    init.env("AWS_BUCKET", "other").env("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
    init.env("AWS_CONDITIONAL_PUT", "disabled").env("AWS_DISABLE_BULK_DELETE", "false");
    let output = init.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(strays.lock().unwrap().is_empty());
    let paths = Vec::from_iter(objects.lock().unwrap().keys().cloned());
    assert!(paths.iter().any(|it| it.starts_with("ledger/data/")), "{paths:?}");
    assert!(!paths.iter().any(|it| it.contains("creating") || it.contains("doctor")), "{paths:?}");

    let report = site.run("doctor --config a.toml").unwrap_or_else(|report| report);
    crate::assert_says(report, "cannot see whether s3://b/ledger fsyncs");
}
