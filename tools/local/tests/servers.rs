//! The harness and the servers under it.

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use ledgerline_local::{
    BUCKET, Jars, Lifetime, Ports, Reaper, Server, Servers, Service, Size, TempDir, TestCluster,
    bring_up, find, log_tail, mend_kafka,
};
use ledgerline_security::TestFiles;

#[test]
fn restart_repairs_killed_paused_and_wiped_brokers_and_leaves_the_rest_alone() {
    let cluster = TestCluster::kafka(3);
    let pid = |id| find(cluster.broker(id)).map(|process| process.pid());
    let paused = pid(2);
    cluster.kill_broker(0);
    cluster.wipe_broker(1);
    cluster.pause_broker(2);
    assert_eq!((pid(0), pid(1)), (None, None));
    assert!(!cluster.broker(2).is_serving());

    cluster.restart();
    assert!(pid(0).is_some() && pid(1).is_some());
    assert_eq!(pid(2), paused);
}

#[test]
fn a_broker_starts_though_a_power_cut_tore_the_files_that_formatting_wrote() {
    let cluster = TestCluster::kafka(1);
    let broker = cluster.broker(0);
    for torn in ["bootstrap.checkpoint", "meta.properties"] {
        cluster.wipe_broker(0);
        fs::create_dir(&broker.dir).unwrap();
        broker.prepare().unwrap();
        fs::write(broker.data_dir().join(torn), "").unwrap();
        cluster.restart();
    }
}

#[test]
fn an_empty_controller_elects_nobody_until_it_has_heard_from_all_and_then_the_best() {
    const PATIENCE: Duration = Duration::from_secs(300);
    const BATCH_HEADER_BYTES: usize = 61;
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(Servers::port_count(3)).unwrap());
    let mut all = Servers::new(dir.path(), 3, ports.base(), Size::Small).controllers;
    all.iter_mut().for_each(|it| it.version = Some("4.2"));
    let reaper = Reaper::start().unwrap();
    let start = |these: &[Server]| bring_up(these, Lifetime::TiedTo(&reaper), PATIENCE).unwrap();
    let read = |it: &Server, file| fs::read(it.data_dir().join("__cluster_metadata-0").join(file));
    let first_batch = |it: &Server| {
        read(it, "00000000000000000000.log").ok()?.get(..BATCH_HEADER_BYTES).map(Vec::from)
    };
    let eventually = |all: &[Server], holds: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < PATIENCE, "{:#?}", Vec::from_iter(all.iter().map(log_tail)));
            thread::sleep(Duration::from_millis(50));
        }
    };
    let agree = |all: &[Server]| {
        first_batch(&all[0])
            .is_some_and(|first| all.iter().all(|it| first_batch(it).as_ref() == Some(&first)))
    };
    start(&all);
    eventually(&all, &|| agree(&all));
    all.iter().filter_map(find).for_each(|it| it.kill());
    let before = first_batch(&all[0]);

    // The leader loses its disk. For all that it then knows, only the third has the newest metadata.
    let state = String::from_utf8(read(&all[0], "quorum-state").unwrap()).unwrap();
    all.swap(1, (0..3).find(|id| state.contains(&format!(r#""leaderId":100{id}"#))).unwrap_or(1));
    fs::remove_dir_all(&all[1].dir).unwrap();
    start(&all[..2]);
    let log = || fs::read_to_string(all[1].dir.join("output.log")).unwrap();
    eventually(&all, &|| first_batch(&all[1]).is_some() || log().contains("does not vote"));
    assert_eq!(first_batch(&all[1]), None);

    fs::remove_dir_all(&all[2].dir).unwrap();
    start(&all);
    eventually(&all, &|| agree(&all));
    assert_eq!(first_batch(&all[0]), before, "the two empty ones have elected each other");
    assert!(!log().contains("fatal fault"), "{}", log());
    all.iter().filter_map(find).for_each(|it| it.kill());
}

#[test]
fn a_folder_from_before_the_pin_stays_with_the_kafka_that_can_read_it() {
    let dir = TempDir::new().unwrap();
    let broker = Servers::new(dir.path(), 1, 1, Size::Small).brokers.remove(0);
    fs::create_dir(&broker.dir).unwrap();
    broker.prepare().unwrap();
    fs::create_dir(broker.data_dir().join("__cluster_metadata-0")).unwrap();
    assert_eq!(broker.version_needed(), None);
    fs::remove_file(broker.data_dir().join("ledgerline-kafka-version")).unwrap();
    let is_chosen = std::env::var("LEDGERLINE_KAFKA").is_ok_and(|it| !it.is_empty());
    assert_eq!(broker.version_needed(), (!is_chosen).then_some("4.4"));
}

#[test]
fn a_busy_moment_changes_no_leader_and_no_in_sync_replica_of_a_full_size_cluster() {
    let dir = TempDir::new().unwrap();
    let servers = Servers::new(dir.path(), 3, 1, Size::Full);
    for server in [&servers.brokers[0], &servers.controllers[0]] {
        fs::create_dir(&server.dir).unwrap();
        server.prepare().unwrap();
        let text = fs::read_to_string(server.dir.join("server.properties")).unwrap();
        let last = |name| text.lines().rev().find_map(|it| it.strip_prefix(name)?.parse().ok());
        assert!(last("replica.lag.time.max.ms=") >= Some(2000));
        assert!(last("broker.session.timeout.ms=") >= Some(3000));
        assert_eq!(last("leader.imbalance.check.interval.seconds="), None);
    }
}

#[test]
fn a_mended_leader_commits_no_record_that_an_in_sync_replica_lacks() {
    let lacking = |version| {
        let (dir, jars) = (TempDir::new().unwrap(), Jars::locate().unwrap());
        let mut java = jars.java_with_kafka_of(version).unwrap();
        java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/LeaderBugs.java")).arg(dir.path());
        let output = java.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let text = String::from_utf8(output.stdout).unwrap();
        Vec::from_iter(text.lines().filter_map(|it| it.split_once(" lacks ")?.1.parse::<u8>().ok()))
    };
    assert_eq!(lacking("4.2"), [0, 0]);
    assert_eq!(lacking("4.2-unmended"), [10, 10], "the program no longer shows Kafka's bugs");
}

#[test]
fn only_jars_of_a_known_checksum_are_mended() {
    let (dir, jars) = (TempDir::new().unwrap(), Jars::locate().unwrap());
    jars.java_with_kafka_of("4.2-unmended").unwrap();
    let (libs, out) = (dir.path().join("libs"), dir.path().join("out"));
    fs::create_dir(&libs).unwrap();
    for jar in fs::read_dir(jars.fetch().unwrap().join("kafka-4.2.2")).unwrap().flatten() {
        std::os::unix::fs::symlink(jar.path(), libs.join(jar.file_name())).unwrap();
    }
    let copies = mend_kafka(&libs, &out).unwrap();
    let names = ["kafka-metadata-4.2.2.jar", "kafka-raft-4.2.2.jar", "kafka_2.13-4.2.2.jar"];
    assert_eq!(copies, names.map(|name| out.join(name)));

    for name in names {
        fs::rename(out.join(name), libs.join(name)).unwrap();
        let error = format!("{:#}", mend_kafka(&libs, &out).unwrap_err());
        assert!(error.contains(name) && error.contains("not a known one"), "{error}");
    }
    assert_eq!(fs::read_dir(&out).unwrap().count(), 0);
}

#[test]
fn s3_keeps_objects_across_a_crash() {
    let cluster = TestCluster::s3();
    let request = |method: &str, body: &str| {
        let address = cluster.s3_endpoint().replace("http://", "");
        let mut socket = TcpStream::connect(address).unwrap();
        let length = body.len();
        write!(socket, "{method} /{BUCKET}/a/b HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}")
            .unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        answer
    };
    request("PUT", "some rows");
    cluster.s3_process().kill();
    cluster.restart();
    let answer = request("GET", "");
    assert!(answer.ends_with("some rows"), "{answer}");
}

fn ask_s3(cluster: &TestCluster, method: &str, header: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(cluster.s3_endpoint().replace("http://", "")).unwrap();
    let head = format!("{method} /{BUCKET}/a/b HTTP/1.0\r\n{header}Content-Length: {}", body.len());
    write!(socket, "{head}\r\n\r\n{body}").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn s3_serves_no_web_page() {
    let cluster = TestCluster::s3();
    let status = |method, header: &str| {
        let answer = ask_s3(&cluster, method, &format!("{header}\r\n"), "");
        answer.split(' ').nth(1).unwrap().to_owned()
    };
    ask_s3(&cluster, "PUT", "", "some rows");
    let hosts = ["stranger.example:80", "localhost.stranger.example", "127.0.0.1.example"];
    let pages = hosts.map(|host| format!("Host: {host}"));
    for page in pages.iter().map(String::as_str).chain(["Origin: null"]) {
        for method in ["GET", "PUT", "POST", "DELETE", "OPTIONS"] {
            assert_eq!(status(method, page), "403", "{method} with {page}");
        }
    }
    for host in ["localhost:1", "127.0.0.1:1", "[::1]:1"] {
        assert_eq!(status("GET", &format!("Host: {host}")), "200", "{host}");
    }
    assert!(ask_s3(&cluster, "GET", "", "").ends_with("some rows"));
}

#[test]
fn no_command_line_shows_the_password_of_a_secured_kafka() {
    let folder = TempDir::new().unwrap();
    let files = TestFiles::create(folder.path(), &["127.0.0.1".into()]).unwrap();
    let password = files.kafka_password().read().unwrap();
    thread::scope(|scope| {
        let starting = scope.spawn(|| TestCluster::builder().brokers(1).secured(&files).start());
        while !starting.is_finished() {
            for process in fs::read_dir("/proc").unwrap().flatten() {
                let line = fs::read(process.path().join("cmdline")).unwrap_or_default();
                assert!(!String::from_utf8_lossy(&line).contains(password.expose()));
            }
            thread::sleep(Duration::from_millis(50));
        }
    });
}

#[test]
fn of_racing_conditional_creates_in_s3_one_wins() {
    let cluster = &TestCluster::s3();
    for _ in 0..20 {
        let create = |body: u8| ask_s3(cluster, "PUT", "If-None-Match: *\r\n", &body.to_string());
        let statuses: Vec<_> = thread::scope(|threads| {
            let racing: Vec<_> = (0..8).map(|body| threads.spawn(move || create(body))).collect();
            racing.into_iter().map(|it| it.join().unwrap()[9..12].to_owned()).collect()
        });
        let winner = statuses.iter().position(|status| status == "200").unwrap();
        assert_eq!(statuses.iter().filter(|&status| status == "412").count(), 7, "{statuses:?}");
        assert!(ask_s3(cluster, "GET", "", "").ends_with(&format!("\r\n\r\n{winner}")));
        ask_s3(cluster, "DELETE", "", "");
    }
}

#[test]
fn a_panicking_test_leaves_its_logs_and_no_process_or_data() {
    let cluster = TestCluster::s3();
    let (process, dir) = (cluster.s3_process(), cluster.dir().to_owned());
    std::fs::write(dir.join("s3/data/object"), "rows").unwrap();
    process.pause();
    let test = std::thread::spawn(move || {
        let _cluster = cluster;
        panic!("the test fails");
    });
    assert!(test.join().is_err());
    assert!(!process.is_alive());
    assert!(dir.join("s3/output.log").exists());
    assert!(!dir.join("s3/data").exists());
    std::fs::remove_dir_all(dir).unwrap();
}

#[test]
fn a_reaper_kills_what_it_adopted() {
    let reaper = Reaper::start().unwrap();
    let mut command = Command::new("sleep");
    reaper.adopt(command.arg("60"));
    let mut child = command.spawn().unwrap();
    drop(reaper);
    assert_eq!(child.wait().unwrap().signal(), Some(9));
}

#[test]
fn reserved_ports_never_overlap() {
    let reserved: Vec<Ports> = (0..30).map(|_| Ports::reserve(70).unwrap()).collect();
    let distinct: HashSet<u16> =
        reserved.iter().flat_map(|ports| (0..70).map(|index| ports.port(index))).collect();
    assert_eq!(distinct.len(), 30 * 70);
}

#[test]
fn a_reserved_port_is_free_though_other_threads_start_processes() {
    let start_processes = || (0..200).for_each(|_| _ = Command::new("true").status().unwrap());
    let listen = |_| {
        let ports = Ports::reserve(1).unwrap();
        // Both are kept, since this listener too may live on in a child.
        (TcpListener::bind(("127.0.0.1", ports.base())).unwrap(), ports)
    };
    thread::scope(|threads| {
        (0..4).for_each(|_| _ = threads.spawn(start_processes));
        (0..100).map(listen).collect::<Vec<_>>()
    });
}
