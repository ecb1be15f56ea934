//! `doctor`, against real servers.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;

use ledgerline_kafka::{Client, Connection, OffsetOf};
use ledgerline_local::{BUCKET, build_preload_library};

use super::*;

/// Far beyond what a busy machine adds to a median.
const DELAY: Duration = Duration::from_millis(300);
const CLOCK_A_MINUTE_AHEAD: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += 60;
    return failed;
}";

struct Report(Value);

impl Site {
    /// Whatever is wrong, it ends within its promised minute, and its exit code tells the verdict.
    fn doctor(&self) -> Report {
        let started = Instant::now();
        let output = self.command("doctor --json").output().unwrap();
        assert!(started.elapsed() < Duration::from_secs(60));
        let report: Value = serde_json::from_slice(&output.stdout).expect("JSON");
        println!("{report}");
        assert_eq!(output.status.code(), Some(if report["ready"] == true { 0 } else { 1 }));
        Report(report)
    }
}

impl Report {
    fn findings(&self, severity: &str) -> Vec<&str> {
        let findings = self.0["findings"].as_array().unwrap().iter();
        findings
            .filter(|it| it["severity"] == severity)
            .flat_map(|it| it["message"].as_str())
            .collect()
    }

    #[track_caller]
    fn assert_finds(&self, severity: &str, part: &str) {
        let found = self.findings(severity);
        assert!(found.iter().any(|it| it.contains(part)), "no {severity} has `{part}`: {found:#?}");
    }

    #[track_caller]
    fn assert_ready(&self) {
        assert_eq!(self.findings("problem"), [""; 0]);
    }

    fn servers(&self, kind: &str) -> Vec<&Value> {
        self.0["servers"].as_array().unwrap().iter().filter(|it| it["kind"] == kind).collect()
    }

    #[track_caller]
    fn assert_measured(&self, kind: &str, count: usize, measures: &[&str]) {
        assert_eq!(self.servers(kind).len(), count);
        for (server, measure) in
            self.servers(kind).iter().flat_map(|it| measures.iter().map(move |m| (it, m)))
        {
            assert!(!server[measure].is_null(), "{server} lacks {measure}");
        }
    }
}

/// Every file and folder under `dir`, with the files' bytes.
fn tree(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    let with_children = |path: PathBuf| {
        let own = (path.clone(), fs::read(&path).unwrap_or_default());
        tree(&path).into_iter().chain([own])
    };
    paths.flat_map(with_children).collect()
}

fn s3_section(endpoint: &str) -> String {
    format!(
        "[checkpoints]\nurl = 's3://{BUCKET}/ledger'\nendpoint = '{endpoint}'\n\
         region = 'us-east-1'\nanonymous = true\n"
    )
}

fn ask<T>(kafka: &TestCluster, question: impl AsyncFnOnce(Client) -> T) -> T {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { question(Client::new([kafka.bootstrap()])).await })
}

/// Whether it holds for any broker. One whose disk was slow learns of a change long after the others.
fn any_broker(kafka: &TestCluster, holds: impl AsyncFn(Connection) -> bool) -> bool {
    ask(kafka, async |client| {
        for (id, _) in client.describe(&[""; 0]).await.unwrap().brokers() {
            if holds(client.connect(id).unwrap()).await {
                return true;
            }
        }
        false
    })
}

fn has_scratch_topic(kafka: &TestCluster) -> bool {
    any_broker(kafka, async |broker| {
        broker.metadata(None).await.unwrap().topic_names().any(|it| it.contains("doctor"))
    })
}

/// Each topic's id, settings and ends, and every object.
fn contents(kafka: &TestCluster) -> String {
    wait_until(|| !has_scratch_topic(kafka));
    let topics = ask(kafka, async |client| {
        let mut topics = BTreeMap::new();
        for name in client.topic_names().await.unwrap() {
            let (topic, settings) = (client.topic(&name).await, client.topic_settings(&name).await);
            let ends = client.offsets(&name, OffsetOf::End).await;
            topics.insert(name, (topic.unwrap().id, settings.unwrap(), ends.unwrap()));
        }
        topics
    });
    let mut objects = tree(&kafka.dir().join("s3/data").join(BUCKET));
    objects.retain(|path, _| path.is_file());
    format!("{topics:?} {objects:?}")
}

#[test]
fn it_names_slow_brokers_and_unsafe_settings_and_leaves_kafka_and_s3_as_they_were() {
    let kafka = TestCluster::builder().steady_broker().brokers(3).slowable().s3();
    let (kafka, site) = (kafka.setting("replica.lag.time.max.ms", "60000").start(), Site::new());
    let brokers = format!("[kafka]\nbrokers = ['{}']", kafka.bootstrap());
    site.configure(&(s3_section(&kafka.s3_endpoint()) + &brokers));

    let before = (contents(&kafka), tree(site.dir.path()));
    let fresh = site.doctor();
    fresh.assert_ready();
    fresh.assert_finds("warning", "no log server is running");
    fresh.assert_finds("slow", "num.replica.fetchers=1");
    fresh.assert_measured("broker", 3, &["round_trip", "fsync", "ack", "clock_ms"]);
    fresh.assert_measured("store", 1, &["round_trip", "fsync", "clock_ms"]);
    fresh.assert_measured("local_disk", 1, &["fsync"]);
    assert_eq!((contents(&kafka), tree(site.dir.path())), before);

    site.succeeds("init");
    let before = contents(&kafka);
    let killed = site.command("doctor").stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| has_scratch_topic(&kafka));
    end(killed);
    let scratch = kafka.dir().join("s3/data").join(BUCKET).join("ledger/doctor");
    fs::create_dir_all(&scratch).unwrap();
    fs::write(scratch.join("0123456789abcdef"), "left by a run that was killed").unwrap();
    for (broker, slowness, what) in [
        (1, Slowness::Network(DELAY / 4), "a round trip"),
        (2, Slowness::Disk(DELAY / 6), "an fsync"),
        (0, Slowness::Host(DELAY), "stalls for"),
    ] {
        kafka.slow_broker(broker, slowness);
        let slowed = site.doctor();
        kafka.release_broker(broker);
        slowed.assert_ready();
        let first = slowed.findings("slow")[0];
        for part in [&format!("broker {broker} "), what, "kafka-server-stop.sh"] {
            assert!(first.contains(part), "`{part}` is not in: {first}");
        }
        assert!(broker == 0 || slowed.0["kafka_p99"]["low_ms"].as_u64() > Some(200));
        assert_eq!(contents(&kafka), before);
    }

    kafka.slow_broker(2, Slowness::Disk(10 * DELAY));
    site.doctor().assert_finds("problem", "a small write failed at broker 2");
    kafka.release_broker(2);
    assert_eq!(contents(&kafka), before);

    let unsafe_setting = [("min.insync.replicas".into(), "1".into())];
    ask(&kafka, async |client| client.alter_topic("refunds", &unsafe_setting).await.unwrap());
    let has_not_heard = async |broker: Connection| {
        let settings = broker.topic_settings(&["refunds"], &[]).await.unwrap();
        settings["refunds"].as_ref().unwrap()["min.insync.replicas"] != "1"
    };
    wait_until(|| !any_broker(&kafka, has_not_heard));
    let unfit = site.doctor();
    unfit.assert_finds("problem", "--topic refunds --add-config min.insync.replicas=2");

    kafka.pause_broker(0);
    kafka.s3_process().pause();
    let silent = site.doctor();
    silent.assert_finds("problem", "broker 0 failed");
    silent.assert_finds("problem", "the checkpoint store failed");
}

#[test]
fn it_names_the_throttles_that_an_earlier_release_left_and_not_an_operators() {
    const LIST: &str = "follower.replication.throttled.replicas";
    const RATE: &str = "leader.replication.throttled.rate";
    let kafka = TestCluster::builder().steady_broker().s3().start();
    let site = Site::new();
    let section = format!("[kafka]\nbrokers = [{:?}]\nreplication = 1", kafka.bootstrap());
    let settings = s3_section(&kafka.s3_endpoint()) + &section;
    site.configure(&settings);
    site.succeeds("init");
    let throttle = |list: &str, rate: &str| {
        ask(&kafka, async |client| {
            client.alter_topic("refunds", &[(LIST.into(), list.into())]).await.unwrap();
            let broker = client.connect(0).unwrap();
            let edits = [(RATE.into(), ledgerline_kafka::Edit::Set(rate.into()))].into();
            broker.alter_broker(&edits, false).await.unwrap();
            let in_effect = async || broker.broker_settings(&[RATE]).await.unwrap().overrides;
            while in_effect().await.get(RATE).is_none_or(|it| it != rate) {}
        });
    };
    throttle("0:0,10:0", "1000000");
    site.doctor().assert_ready();

    throttle("0:0,003:0", "001");
    let left = site.doctor();
    left.assert_finds("problem", &format!("--topic refunds --delete-config {LIST}`"));
    left.assert_finds("problem", &format!("--broker 0 --delete-config {RATE}`"));

    site.configure(&(settings + "\ndedicated = true"));
    let refusal = site.command("init").output().unwrap().stderr;
    let refusal = String::from_utf8_lossy(&refusal);
    assert!(refusal.contains("`kafka restore` with the earlier release"), "{refusal}");
}

#[test]
fn it_names_the_brokers_settings_that_invite_a_loss() {
    let kafka = TestCluster::builder().steady_broker().brokers(2).version("4.2");
    let (kafka, site) = (kafka.setting("replica.lag.time.max.ms", "200").start(), Site::new());
    let brokers = format!("[kafka]\nbrokers = ['{}']\nreplication = 2", kafka.bootstrap());
    site.configure(&format!("[checkpoints]\nurl = 'store'\n{brokers}"));
    let hasty = site.doctor();
    hasty.assert_finds("warning", "replica.lag.time.max.ms=200, which invites");
    hasty.assert_finds("warning", "broker.session.timeout.ms=1000, which invites");
    assert!(hasty.findings("warning").iter().all(|it| !it.contains("eligible")));

    let mut features = Jars::locate().unwrap().java_with_kafka_of("4.2").unwrap();
    features.args(["org.apache.kafka.tools.FeatureCommand", "--bootstrap-server"]);
    features.args([&kafka.bootstrap(), "disable", "--feature", "eligible.leader.replicas.version"]);
    assert!(features.output().unwrap().status.success());
    let is_named = |it: &&str| it.contains("eligible leader replicas are off");
    wait_until(|| site.doctor().findings("warning").iter().any(is_named));
}

#[test]
fn it_names_a_dead_log_server_and_a_wrong_clock() {
    let site = Site::new();
    site.configure("[checkpoints]\nurl = 'store'");
    let before = tree(site.dir.path());
    assert!(site.succeeds("doctor").contains("Expect a p99 of"));
    assert!(!site.command("doctor --strict").output().unwrap().status.success());
    assert_eq!(tree(site.dir.path()), before);

    site.succeeds("init");
    let before = tree(&site.path("store"));
    let log_server = |index| site.command(&format!("log-server --name log-{index}"));
    let mut servers = Vec::from_iter((0..3).map(|it| site.serve(&mut log_server(it), 3 + it)));
    let healthy = site.doctor();
    healthy.assert_ready();
    healthy.assert_measured("log_server", 3, &["round_trip", "fsync", "clock_ms"]);
    assert!(healthy.0["kafka_p99"].is_null() && !healthy.0["posted_p99"].is_null());
    assert_eq!(tree(&site.path("store")), before);

    servers.drain(1..).for_each(end);
    let shim = build_preload_library(&site.path("clock.c"), CLOCK_A_MINUTE_AHEAD).unwrap();
    servers.push(site.serve(log_server(1).env("LD_PRELOAD", shim), 4));
    let sick = site.doctor();
    sick.assert_finds("problem", "log server log-2 failed");
    sick.assert_finds("problem", "the clock of log server log-1 is 60.0 s ahead");
    assert_eq!(sick.findings("problem").len(), 2);
    servers.into_iter().for_each(end);
}

#[test]
fn it_measures_an_embedded_ledger_whether_that_runs_or_not() {
    let site = Site::new();
    let serve = format!("serve --dir . --listen {}", site.address(0));
    let server = site.serve(&mut site.command(&serve), 0);
    let running = site.doctor();
    running.assert_ready();
    running.assert_measured("node", 1, &["round_trip", "fsync", "clock_ms"]);
    end(server);
    let before = tree(site.dir.path());
    let stopped = site.doctor();
    stopped.assert_ready();
    assert!(stopped.0["initialized"] == true && !stopped.0["posted_p99"].is_null());
    assert_eq!(tree(site.dir.path()), before);
}

#[test]
fn it_refuses_a_store_that_ignores_conditional_writes() {
    let (s3, site) = (TestCluster::s3(), Site::new());
    let (proxy, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), s3.s3_endpoint());
    site.configure(&s3_section(&format!("http://{}", proxy.local_addr().unwrap())));
    std::thread::spawn(move || {
        for mut client in proxy.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(&server["http://".len()..]) else { return };
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(length @ 1..) = client.read(&mut bytes) {
                    let text = String::from_utf8_lossy(&bytes[..length]);
                    _ = server.write_all(text.replace("if-none-match", "x-ignored").as_bytes());
                }
            });
        }
    });
    site.doctor().assert_finds("problem", "ignores `If-None-Match: *`");
}

#[test]
fn it_names_each_missing_right_and_makes_no_topic_that_it_could_not_delete() {
    let site = Site::new();
    let kafka = site.start_secured(1, "replication = 1");
    let powerless = site.doctor();
    for operation in ["Read", "Create", "DescribeConfigs"] {
        powerless.assert_finds("problem", &format!("`{operation}` on all of the ledger's topics"));
    }
    powerless.assert_finds("problem", "`Write` on the topics `ours.transfers.results`, ");
    powerless.assert_finds("warning", "`DescribeConfigs` on the cluster");
    powerless.assert_finds("warning", "`Read` on group `ours.tallyway.ledgerline`");

    for operation in ["Read", "Write", "Create", "DescribeConfigs", "Alter", "AlterConfigs"] {
        kafka.grant(Topics("ours."), operation);
    }
    kafka.grant(Cluster, "DescribeConfigs");
    kafka.grant(Groups("ours."), "Read");
    let undeleting = site.doctor();
    undeleting.assert_ready();
    undeleting.assert_finds("warning", "`Delete` on the topics `ours.transfers`, `ours.payments`");
    undeleting.assert_finds("warning", "writes were not all timed");
    let logs = fs::read_dir(kafka.broker(0).data_dir()).unwrap();
    assert!(logs.flatten().all(|it| !it.file_name().to_string_lossy().contains("doctor")));

    kafka.grant(Topics("ours."), "Delete");
    site.succeeds("init");
    let allowed = site.doctor();
    allowed.assert_ready();
    allowed.assert_measured("broker", 1, &["round_trip", "fsync", "ack", "clock_ms"]);
    assert!(allowed.findings("warning").iter().all(|it| !it.contains("denies")));

    fs::write(site.path("secrets/kafka.password"), "wrong").unwrap();
    site.doctor().assert_finds("problem", "Authentication failed");
}

#[test]
fn brokers_that_are_not_mended_are_a_problem_until_that_is_accepted() {
    let kafka = TestCluster::builder().steady_broker().brokers(2).version("4.2-unmended").start();
    let site = Site::new();
    let sections = format!(
        "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 256\nallow_exceeding_memory = true\n\
         [kafka]\nbrokers = ['{}']\nreplication = 2\n",
        kafka.bootstrap()
    );
    site.configure(&sections);
    site.doctor().assert_finds("problem", "the brokers [0, 1] are not mended");
    site.configure(&(sections + "allow_event_loss_by_unmended_brokers = true"));
    assert!(site.doctor().findings("problem").iter().all(|it| !it.contains("mended")));
}
