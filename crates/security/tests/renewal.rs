//! Renewed files are used on new connections, and a bad renewal leaves the old ones in use.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ledgerline_security::{Acceptor, Connector, SecretSource, TlsFiles, renewal};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::either::Either;

const HOST: &str = "127.0.0.1";
const PATIENCE: Duration = Duration::from_secs(120);

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

struct Issued {
    certificate: rcgen::Certificate,
    key: KeyPair,
}

fn issue(by: &Authority, host: &str, (from, to): (i32, i32)) -> Issued {
    let mut params = CertificateParams::new([host.to_owned()]).unwrap();
    (params.not_before, params.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(to, 1, 1));
    let key = KeyPair::generate().unwrap();
    Issued { certificate: params.signed_by(&key, by).unwrap(), key }
}

fn sound(by: &Authority) -> Issued {
    issue(by, HOST, (2020, 2100))
}

/// A folder that is laid out as Kubernetes mounts a secret.
struct Mount {
    dir: TempDir,
    versions: u32,
}

impl Mount {
    fn new(ca: &str, issued: &Issued) -> Mount {
        let mut mount = Mount { dir: TempDir::new().unwrap(), versions: 0 };
        mount.swap(ca, &issued.certificate.pem(), &issued.key.serialize_pem());
        for name in ["ca", "certificate", "key"] {
            symlink(format!("..data/{name}"), mount.path(name)).unwrap();
        }
        mount
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn swap(&mut self, ca: &str, certificate: &str, key: &str) {
        self.versions += 1;
        let version = self.path(&format!("..{}", self.versions));
        fs::create_dir(&version).unwrap();
        for (name, text) in [("ca", ca), ("certificate", certificate), ("key", key)] {
            fs::write(version.join(name), text).unwrap();
        }
        symlink(version, self.path("..next")).unwrap();
        fs::rename(self.path("..next"), self.path("..data")).unwrap();
    }

    fn files(&self) -> TlsFiles {
        let [ca, certificate, key] = ["ca", "certificate", "key"].map(|it| Some(self.path(it)));
        TlsFiles { ca, certificate, key }
    }

    fn refusal(&self) -> Option<String> {
        let is_ours = |files: &String| files.contains(self.dir.path().to_str().unwrap());
        renewal::report().refusals.into_iter().find(|it| is_ours(&it.0)).map(|it| it.1)
    }

    fn expiry(&self) -> i64 {
        let mut all = renewal::report().certificates.into_iter();
        all.find(|it| it.file == self.path("certificate")).unwrap().not_after
    }
}

/// The certificates that the server and the client show, if both take the other's.
async fn shown(connector: &Connector, acceptor: &Acceptor) -> Option<[Option<Vec<u8>>; 2]> {
    let listener = TcpListener::bind((HOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let dial = async { connector.secure(TcpStream::connect(&address).await?, &address).await };
    let accept = async { acceptor.secure(listener.accept().await?.0).await };
    let (dialled, accepted) = tokio::try_join!(dial, accept).ok()?;
    Some([dialled, accepted].map(|socket| {
        let Either::Right(tls) = socket else { panic!("the connection is plain") };
        tls.get_ref().1.peer_certificates().map(|chain| chain[0].to_vec())
    }))
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn both(issued: &Issued) -> Option<[Option<Vec<u8>>; 2]> {
    Some([(); 2].map(|()| Some(issued.certificate.der().to_vec())))
}

#[tokio::test]
async fn peers_move_to_another_authority_and_then_refuse_the_old_one() {
    let (old, new) = (authority(), authority());
    let (first, second) = (sound(&old), issue(&new, HOST, (2020, 2200)));
    let (mut mount, stranger) =
        (Mount::new(&old.pem(), &first), Mount::new(&(old.pem() + &new.pem()), &first));
    let files = mount.files();
    let (connector, acceptor) =
        (files.mutual_connector().unwrap(), files.mutual_acceptor().unwrap());
    let stranger = stranger.files().connector().map(|it| (it, stranger)).unwrap();
    assert_eq!(shown(&connector, &acceptor).await, both(&first));
    assert!(shown(&stranger.0, &acceptor).await.is_some());
    assert_eq!(mount.expiry(), date_time_ymd(2100, 1, 1).unix_timestamp());

    mount.swap(&new.pem(), &second.certificate.pem(), &second.key.serialize_pem());
    eventually("it is renewed", async || shown(&connector, &acceptor).await == both(&second)).await;
    assert!(shown(&stranger.0, &acceptor).await.is_none());
    assert_eq!(mount.expiry(), date_time_ymd(2200, 1, 1).unix_timestamp());
}

#[tokio::test]
async fn a_server_and_a_client_follow_files_that_are_written_over() {
    let (old, new) = (authority(), authority());
    let (server, client) = (Mount::new("", &sound(&old)), Mount::new(&old.pem(), &sound(&old)));
    let acceptor = server.files().acceptor().unwrap();
    let connector = TlsFiles::trusting(client.files().ca).connector().unwrap();
    let renewed = sound(&new);
    fs::write(server.path("key"), renewed.key.serialize_pem()).unwrap();
    fs::write(server.path("certificate"), renewed.certificate.pem()).unwrap();
    eventually("the client refuses it", async || shown(&connector, &acceptor).await.is_none())
        .await;
    fs::write(client.path("ca"), new.pem()).unwrap();
    let expected = Some([Some(renewed.certificate.der().to_vec()), None]);
    eventually("it trusts it", async || shown(&connector, &acceptor).await == expected).await;
}

#[tokio::test]
async fn a_server_waits_with_a_renewed_certificate_until_its_ca_has_the_authority() {
    let (old, new) = (authority(), authority());
    let (first, second) = (sound(&old), sound(&new));
    let (mut server, client) =
        (Mount::new(&old.pem(), &first), Mount::new(&(old.pem() + &new.pem()), &first));
    let acceptor = server.files().acceptor().unwrap();
    let connector = TlsFiles::trusting(client.files().ca).connector().unwrap();
    let shows = async |it: &Issued| {
        shown(&connector, &acceptor).await == Some([Some(it.certificate.der().to_vec()), None])
    };
    let (certificate, key) = (second.certificate.pem(), second.key.serialize_pem());
    server.swap(&old.pem(), &certificate, &key);
    eventually("it is seen", async || server.refusal().is_some() || shows(&second).await).await;
    assert!(shows(&first).await);
    server.swap(&(old.pem() + &new.pem()), &certificate, &key);
    eventually("it is renewed", async || shows(&second).await).await;
    assert_eq!(server.refusal(), None);
}

#[tokio::test]
async fn a_bad_renewal_is_named_and_leaves_the_old_certificate_in_use() {
    let ours = authority();
    let (ca, old, new) = (ours.pem(), sound(&ours), sound(&ours));
    let pems = |it: &Issued| (it.certificate.pem(), it.key.serialize_pem());
    let (certificate, key) = pems(&new);
    let half = |text: &str| text[..text.len() / 2].to_owned();
    let cases = [
        (ca.clone(), (certificate.clone(), pems(&old).1), "must belong together"),
        (ca.clone(), (half(&certificate), key.clone()), "holds no certificates"),
        (ca.clone(), (certificate.clone(), String::new()), "holds no unencrypted private key"),
        (ca.clone() + &half(&ca), pems(&new), "holds no certificates"),
        (ca.clone(), pems(&sound(&authority())), "a peer with this `ca` would refuse"),
        (ca.clone(), pems(&issue(&ours, HOST, (2020, 2021))), "has expired"),
        (ca.clone(), pems(&issue(&ours, HOST, (2099, 2100))), "not valid yet"),
        (ca.clone(), pems(&issue(&ours, "other.test", (2020, 2100))), "hosts, such as 127.0.0.1"),
    ];
    let mut mounts = Vec::new();
    for (bad_ca, (certificate, key), why) in cases {
        let mut mount = Mount::new(&ca, &old);
        let acceptor = mount.files().mutual_acceptor().unwrap();
        mount.swap(&bad_ca, &certificate, &key);
        mounts.push((mount, acceptor, why));
    }
    for (mount, acceptor, why) in &mut mounts {
        eventually(why, async || mount.refusal().is_some_and(|it| it.contains(*why))).await;
        // A replica that starts again within the process asks anew.
        let connector = mount.files().mutual_connector().unwrap();
        assert_eq!(shown(&connector, acceptor).await, both(&old), "{why}");
        mount.swap(&ca, &certificate, &key);
    }
    for (mount, acceptor, why) in &mounts {
        let connector = mount.files().mutual_connector().unwrap();
        eventually(why, async || shown(&connector, acceptor).await == both(&new)).await;
        assert_eq!(mount.refusal(), None);
    }
}

#[tokio::test]
async fn a_secret_whose_file_is_emptied_or_gone_stays_in_use() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("secret");
    fs::write(&file, "first\n").unwrap();
    let secret = SecretSource::File(file.clone()).renewed().unwrap();
    let says = |words| {
        let refusal = renewal::report().refusals.remove(file.to_str().unwrap());
        refusal.is_some_and(|it: String| it.contains::<&str>(words))
    };
    fs::write(&file, "").unwrap();
    eventually("it is called empty", async || says("is empty")).await;
    fs::remove_file(&file).unwrap();
    eventually("it is missed", async || says("cannot read")).await;
    assert_eq!(secret.current().expose(), "first");
    fs::write(&file, "second\n").unwrap();
    eventually("it is renewed", async || secret.current().expose() == "second").await;
    assert!(!says(""));
}

#[tokio::test]
async fn a_secret_whose_file_is_cut_short_stays_in_use() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("secret");
    fs::write(&file, "password\n").unwrap();
    let secret = SecretSource::File(file.clone()).renewed().unwrap();
    fs::File::options().write(true).open(&file).unwrap().set_len(4).unwrap();
    eventually("it is refused", async || {
        assert_eq!(secret.current().expose(), "password");
        renewal::report().refusals.contains_key(file.to_str().unwrap())
    })
    .await;
}

#[test]
fn a_secret_is_taken_out_of_an_answer_even_if_that_escapes_or_shortens_it() {
    let answer = "ü: FwoGZXIvYXdz%2FEBYaDHqa0A is not FwoGZXIvYX, nor pw";
    let shown = ledgerline_security::without_secrets(answer, ["FwoGZXIvYXdz/EBYaDHqa0A", "pw", ""]);
    assert_eq!(shown, "ü: <secret>%2F<secret> is not <secret>, nor <secret>");
}

#[tokio::test]
async fn a_peers_open_connection_outlasts_a_renewal_but_not_its_authority() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (old, new) = (authority(), authority());
    let [mut mount, peer] = [(); 2].map(|()| Mount::new(&old.pem(), &sound(&old)));
    let (connector, acceptor) =
        (peer.files().mutual_connector().unwrap(), mount.files().mutual_acceptor().unwrap());
    let listener = TcpListener::bind((HOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let dial = async { connector.secure(TcpStream::connect(&address).await?, &address).await };
    let accept = async { acceptor.secure(listener.accept().await?.0).await };
    let (mut dialled, mut accepted) = tokio::try_join!(dial, accept).unwrap();
    for (year, ca, is_heard) in [(2200, old.pem() + &new.pem(), true), (2300, new.pem(), false)] {
        let Issued { certificate, key } = issue(&new, HOST, (2020, year));
        mount.swap(&ca, &certificate.pem(), &key.serialize_pem());
        let expiry = date_time_ymd(year, 1, 1).unix_timestamp();
        eventually("it is renewed", async || mount.expiry() == expiry).await;
        dialled.write_u8(7).await.unwrap();
        dialled.flush().await.unwrap();
        assert_eq!(accepted.read_u8().await.is_ok(), is_heard);
    }
}
