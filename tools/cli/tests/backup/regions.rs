//! The runbooks of docs/how-to/failover.md, with their commands read from there.

use std::fs;
use std::time::Duration;

use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::{Message, Offset};
use rustix::process::Signal;

use crate::site::{Process, SMALL, Site, assert_holds, eventually, files_in, json};
use crate::topics::{RESULTS, at, consume, consumer, last_epoch, produce, producer, settings};
use crate::traffic::{Traffic, event};

pub const NO_LEASE: &str = "it has no lease";
/// The transfers that go through Kafka have numbers that no posted one reaches.
pub const PRODUCED: usize = 1_000_000;

/// The commands under a heading, with a folder in the place of the bucket.
fn commands<const COUNT: usize>(heading: &str) -> [String; COUNT] {
    let page = include_str!("../../../../docs/how-to/failover.md");
    let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let commands = section.split("ledgerline ").skip(1).map(|rest| {
        rest.split(['`', '\n']).next().unwrap().replace("s3://far-away/payments", "backup")
    });
    Vec::from_iter(commands).try_into().unwrap()
}

/// Three log servers and two shards, as `NAME.toml` describes them.
pub struct Region<'a> {
    site: &'a Site,
    name: &'a str,
    pub url: String,
    brokers: String,
}

impl<'a> Region<'a> {
    /// Kafka clients find it at `kafka_port` and the next one.
    pub fn new(site: &'a Site, name: &'a str, kafka_port: u16) -> Region<'a> {
        let first = site.next_ports();
        let address = |port: u16| format!("'127.0.0.1:{port}'");
        let mut file = format!(
            "[checkpoints]\nurl = '{name}/store'\n[tuning]\nmemory_mib = 1024\n\
             checkpoint_interval_ms = 300\nidempotency_window_s = 3600\n"
        );
        for index in 0..3 {
            let [own, http] = [4, 8].map(|kind| address(first + kind + index));
            file += &format!(
                "[[log_servers]]\nname = 'log-{index}'\ndir = '{name}/log-{index}'\n\
                 address = {own}\nhttp = {http}\n"
            );
        }
        for shard in 0..2 {
            let [http, mesh, kafka] = [first, first + 2, kafka_port].map(|it| address(it + shard));
            file += &format!(
                "[[nodes]]\nname = 'node-{shard}'\nshard = {shard}\ndir = '{name}/node-{shard}'\n\
                 http = {http}\nmesh = {mesh}\nkafka = {kafka}\n"
            );
        }
        fs::write(site.path(&format!("{name}.toml")), file).unwrap();
        Region {
            site,
            name,
            url: format!("http://127.0.0.1:{first}"),
            brokers: format!("127.0.0.1:{kafka_port}"),
        }
    }

    fn start(&self, command: &str, own: String) -> Process {
        self.site.start(self.name, &format!("{command} --config {}.toml --name {own}", self.name))
    }

    pub fn log_servers(&self) -> [Process; 3] {
        [0, 1, 2].map(|index| self.start("log-server", format!("log-{index}")))
    }

    pub fn nodes(&self) -> [Process; 2] {
        [0, 1].map(|shard| self.start("node", format!("node-{shard}")))
    }

    pub fn create(&self) -> ([Process; 3], [Process; 2]) {
        self.site.succeeds(&format!("init --config {}.toml --from tables", self.name));
        (self.log_servers(), self.nodes())
    }
}

impl Drop for Region<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = fs::read_to_string(self.site.path(&format!("{}.log", self.name)));
            eprintln!("{}", log.unwrap_or_default());
        }
    }
}

fn succeeded(process: &mut Process) -> bool {
    eventually("it exits", || process.0.try_wait().unwrap()).success()
}

/// Kills a command once it has made a file that is not there yet.
fn kill_at(site: &Site, words: &str, file: &str) {
    let mut process = site.start("killed", words);
    while !site.path(file).exists() {
        let has_exited = process.0.try_wait().unwrap().is_some();
        assert!(!has_exited || site.path(file).exists(), "{}", site.read("killed.log"));
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Kills a command whenever a folder has more files than ever, some times over, and then lets it finish.
fn despite_kills(site: &Site, words: &str, folder: &str) -> String {
    let count = || files_in(&site.path(folder)).len();
    for _ in 0..10 {
        let (had, mut process) = (count(), site.start("killed", words));
        while count() <= had && process.0.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
        if let Some(status) = process.0.try_wait().unwrap() {
            assert!(status.success(), "{}", site.read("killed.log"));
            break;
        }
    }
    site.succeeds(words)
}

fn lost_values(listing: &str) -> Vec<String> {
    let lines = listing.lines().filter(|line| line.starts_with('{'));
    let mut values = Vec::from_iter(lines.map(|it| json(it)["value"].as_str().unwrap().to_owned()));
    values.sort();
    values
}

#[test]
fn failing_over_from_a_region_that_was_cut_off_loses_only_the_events_that_are_listed() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let [old, new] = ["old", "new"].map(|name| Region::new(&site, name, site.next_ports()));
    let ([fence, init, positions], [lost]) = (commands("Failing over"), commands("When the old"));
    let running = old.create();
    let mut follower =
        site.start("follower", "backup follow --config old.toml --to backup --no-lease");
    traffic.during(&old.url, || {
        traffic.await_more(100);
        site.await_epoch("backup", traffic.last_epoch());
        follower.signal(Signal::STOP);
        traffic.await_more(100);
    });
    site.refuses(&fence.replace("--accept-data-loss", ""), "pass --accept-data-loss");
    site.refuses(&fence.replace("--old-ledger-stopped", ""), "has no lease");
    site.refuses(&lost, "is not fenced");
    eventually("the old ledger has archived some of its log", || {
        traffic.send(&old.url, 1);
        traffic.checkpoint(&old.url);
        files_in(&site.path("old/store/backups/log")).pop()
    });
    drop(running);

    kill_at(&site, &fence, "backup/fence-begun.json");
    site.refuses(&init, "`backup fence` has not finished");
    let said = despite_kills(&site, &fence, "backup");
    let spans = site.spans("backup");
    let last = *spans.last().unwrap().end();
    assert_holds(&said, &format!("after epoch {last}.\nIt may lack"));
    despite_kills(&site, &init, "new/store");
    let _running = (new.log_servers(), new.nodes());
    assert_holds(&site.succeeds(&positions), &format!("up to epoch {last},"));
    let expected = traffic.answered_after(last);
    assert!(expected.len() > 90);
    traffic.retry_all(&new.url, last);
    let now = site.export("--config new.toml");
    assert_eq!(now, traffic.serial_run(now.0));

    let _returned = old.log_servers();
    follower.signal(Signal::CONT);
    assert!(!succeeded(&mut follower));
    let files = files_in(&site.path("backup"));
    site.refuses("backup follow --config old.toml --to backup", "is fenced");
    site.refuses("node --config old.toml --name node-0", "another ledger has taken its place");
    assert_eq!((site.spans("backup"), files_in(&site.path("backup"))), (spans, files));
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
    assert_eq!(lost_values(&site.succeeds(&lost)), expected);
    site.refuses(&lost.replace("old.toml", "new.toml"), "name the old ledger's file");
    site.refuses("backup positions --config old.toml", "was not restored");
}

#[test]
fn kafka_clients_learn_which_offsets_a_failover_took_back() {
    let site = Site::new();
    let kafka_port = site.next_ports();
    let [old, new] = ["old", "new"].map(|name| Region::new(&site, name, kafka_port));
    let ([fence, init, positions], [lost]) = (commands("Failing over"), commands("When the old"));
    let (running, first) = (old.create(), producer(&old.brokers));
    let follower = site.start("follower", "backup follow --config old.toml --to backup --no-lease");
    produce(&first, PRODUCED..PRODUCED + 10);
    let kept = consume(&old.brokers, RESULTS, 10);
    site.await_epoch("backup", last_epoch(&kept));
    drop(follower);
    let rest = PRODUCED + 10..PRODUCED + 15;
    produce(&first, rest.clone());
    let mut strict = settings(&old.brokers);
    strict.set("enable.auto.commit", "false");
    let ahead: BaseConsumer =
        strict.set("group.id", "ahead").set("auto.offset.reset", "error").create().unwrap();
    ahead.assign(&at(RESULTS, Offset::Beginning)).unwrap();
    let poll = || ahead.poll(Duration::from_millis(100)).map(|polled| polled.map(drop));
    (0..15).for_each(|_| eventually("a result comes", || poll()?.ok()));
    drop(running);

    site.succeeds(&fence);
    assert_holds(&site.succeeds(&init), "transfers, partition 0: all before offset 10\n");
    let _running = (new.log_servers(), new.nodes());
    // This commit names no leader epoch, so only its offset says that it is of the lost history.
    let careless = consumer(&new.brokers);
    let lost_end = at(RESULTS, Offset::Offset(15));
    eventually("it is committed", || careless.commit(&lost_end, CommitMode::Sync).ok());
    careless.assign(&at(RESULTS, Offset::Stored)).unwrap();
    assert!(careless.poll(Duration::from_secs(1)).is_none_or(|polled| polled.is_err()));
    produce(&producer(&new.brokers), rest.start..rest.end + 5);
    let next = || Some(careless.poll(Duration::from_millis(100))?.ok()?.offset());
    let resumed = eventually("the group goes on", next);
    assert_eq!(resumed, consume(&new.brokers, RESULTS, 11)[10].0, "new records are skipped");
    drop(careless);
    let stands = json(&site.succeeds(&format!("{positions} --json")));
    assert_eq!(
        stands["next_offsets"],
        json(r#"{"transfers":{"0":10},"transfers.results":{"0":10}}"#)
    );
    let is_truncation = |code: &RDKafkaErrorCode| {
        matches!(code, RDKafkaErrorCode::LogTruncation | RDKafkaErrorCode::AutoOffsetReset)
    };
    eventually("the consumer is told", || {
        poll()?.err()?.rdkafka_error_code().filter(is_truncation)
    });
    drop(ahead);
    assert_eq!(consume(&new.brokers, RESULTS, 20)[..10], kept);

    let _returned = old.log_servers();
    assert_eq!(lost_values(&site.succeeds(&lost)), Vec::from_iter(rest.map(event)));
}

#[test]
fn a_planned_move_under_load_keeps_every_answer() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let kafka_port = site.next_ports();
    let [old, new] = ["old", "new"].map(|name| Region::new(&site, name, kafka_port));
    let [end, fence, init] = commands("Moving on purpose");
    let (_log_servers, _nodes) = old.create();
    let mut follower =
        site.start("follower", "backup follow --config old.toml --to backup --no-lease");
    site.await_epoch("backup", 0);
    traffic.during(&old.url, || {
        traffic.await_more(200);
        despite_kills(&site, &end, "old/store/configurations");
    });
    kill_at(&site, &fence, "backup/fence-begun.json");
    assert_holds(&despite_kills(&site, &fence, "backup"), "nothing is lost");
    assert!(succeeded(&mut follower));
    despite_kills(&site, &init, "new/store");
    let _running = (new.log_servers(), new.nodes());
    traffic.retry_all(&new.url, u64::MAX);
    traffic.send(&new.url, 10);
    let now = site.export("--config new.toml");
    assert_eq!(now, traffic.serial_run(now.0));
}

#[test]
fn a_leased_ledger_that_is_cut_off_answers_nothing_once_the_fence_is_done() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let ([follow, end], [fence, _, _]) = (commands("The lease"), commands("Failing over"));
    let (_log_servers, nodes) = old.create();
    site.refuses(&follow.replace("60s", "9s"), "at least 10s");
    let follower = site.start("follower", &follow.replace("60s", "10s"));
    let listed = || site.run("backup list --from backup").ok();
    eventually("the lease counts", || listed().filter(|it| it.contains("a lease of 10 s")));
    site.refuses(&follow, "can have no other");
    traffic.send(&old.url, 10);

    let client = reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(3));
    let client = client.build().unwrap();
    let status = || client.get(format!("{}/v1/status", old.url)).send().ok()?.text().ok();
    let is_silent = || {
        let post = client.post(format!("{}/v1/streams/transfers/events", old.url));
        let read = client.get(format!("{}/v1/tables/wallets/rows/1", old.url));
        [post.body(event(PRODUCED)), read].into_iter().all(|request| {
            request.send().map_or_else(|it| it.is_timeout(), |it| it.status().is_server_error())
        })
    };
    follower.signal(Signal::STOP);
    eventually("the lease lapses", || status().filter(|it| it.contains(NO_LEASE)));
    traffic.during(&old.url, || {
        assert!(is_silent());
        follower.signal(Signal::CONT);
        traffic.await_more(50);
    });

    follower.signal(Signal::STOP);
    assert_holds(&site.succeeds(&fence.replace("--old-ledger-stopped", "")), "lease of 10 s");
    site.refuses(&end, "is fenced");
    assert!(is_silent());
    drop(nodes);
    let _restarted = old.nodes();
    let runs = |it: &String| it.contains(NO_LEASE) && json(it)["configuration"].is_number();
    eventually("the node runs", || status().filter(runs));
    assert!(is_silent());
}

#[test]
fn a_ledger_that_was_resized_after_the_fence_lists_its_events_and_stops_when_it_learns_of_it() {
    let (site, traffic) = (Site::new(), Traffic::new());
    site.up(
        "old",
        &format!("--brokers 0 --no-s3 --replicas 1 --log-servers 1 --from tables {SMALL}"),
    );
    let (follower, url) = (site.follow("old", "backup"), site.url("old"));
    site.await_epoch("backup", traffic.send(&url, 10));
    eventually("the nodes know of it", || site.status("old").contains("/backup").then_some(()));
    drop(follower);
    // The nodes are cut off from the backup meanwhile.
    site.rename("backup", "far");
    site.succeeds(&commands::<3>("Failing over")[0].replace("--from backup", "--from far"));
    traffic.during(&url, || {
        site.succeeds("local resize --dir old --shards 3 --lanes 5");
        traffic.await_more(50);
    });
    site.rename("far", "backup");
    let lost = site.succeeds("backup lost-events --config old/ledgerline.toml --from backup");
    let last = *site.spans("backup").last().unwrap().end();
    assert_eq!(lost_values(&lost), traffic.answered_after(last));

    site.refuses("backup follow --config old/ledgerline.toml --to backup", "is fenced");
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let post = || client.post(format!("{url}/v1/streams/transfers/events")).body(event(0)).send();
    eventually("the node exits", || post().err().filter(reqwest::Error::is_connect));
}

#[test]
fn an_embedded_ledger_lists_its_lost_events_after_a_power_cut() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    let last = traffic.send(&site.url("old"), 10);
    site.await_epoch("backup", last);
    drop(follower);
    let is_note = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "end");
    let note = files_in(&site.path("old")).into_iter().find(is_note).unwrap();
    let early = fs::read(&note).unwrap();
    traffic.send(&site.url("old"), 7);
    drop(ledger);
    fs::write(note, early).unwrap();

    site.succeeds(&commands::<3>("Failing over")[0]);
    let lost = site.succeeds("backup lost-events --config old/ledgerline.toml --from backup");
    assert_holds(&lost, "has 7 events");
    assert_eq!(lost_values(&lost), traffic.answered_after(last));
    let _new = site.serve("new", "--from-backup backup");
    assert_holds(
        &site.succeeds("backup positions --config new/ledgerline.toml"),
        "before offset 10",
    );
    traffic.retry_all(&site.url("new"), last);
}

#[test]
fn the_folder_of_a_drill_does_not_pass_for_the_ledger_that_takes_over() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    drop(site.serve("new", "--from-backup backup --accept-missing-events"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 10));
    drop((site.serve("new", "--from-backup backup --accept-missing-events"), old));

    site.succeeds(&commands::<3>("Failing over")[0]);
    let mut stale = site.start("stale", &Site::serve_words("new", "--from-backup backup"));
    eventually("it is refused", || {
        assert!(!site.status("new").contains("Every node is ready"), "the drill's copy serves");
        stale.0.try_wait().unwrap()
    });
    assert_holds(&site.read("stale.log"), "is not empty");
    for _ in 0..2 {
        let _heir = site.serve("heir", "--from-backup backup");
        traffic.retry_all(&site.url("heir"), traffic.last_epoch());
    }
}

#[test]
fn only_one_ledger_takes_over_from_a_fenced_backup() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 10));
    drop(old);
    let kafka_port = site.next_ports();
    let _regions = ["drill", "new", "rival"].map(|it| Region::new(&site, it, kafka_port));
    let [fence, init, _] = commands("Failing over");
    let init = |name: &str| init.replace("new.toml", &format!("{name}.toml"));
    let last = *site.spans("backup").last().unwrap().end();
    assert_holds(&site.succeeds(&(init("drill") + " --accept-missing-events")), "It is a copy");
    assert_holds(&site.succeeds(&fence), &format!("after epoch {last}."));

    site.refuses(&init("drill"), "is not empty");
    assert!(!site.succeeds(&init("new")).contains("It is a copy"));
    site.refuses(&init("rival"), "new/store has already taken over");
    site.refuses(&Site::serve_words("embedded", "--from-backup backup"), "already taken over");
    site.refuses(&init("drill"), "is not empty");
    assert_holds(&site.succeeds(&init("new")), "It was restored before");
    assert_holds(&site.succeeds(&format!("{} --epoch {last}", init("rival"))), "It is a copy");
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
}

#[test]
fn a_lease_outlasts_its_ledgers_store_and_ends_only_when_it_is_given_up() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let ((_log_servers, nodes), [follow, end]) = (old.create(), commands("The lease"));
    let follower = site.start("follower", &follow);
    let listed = || site.run("backup list --from backup").ok();
    eventually("the lease counts", || listed().filter(|it| it.contains("a lease of")));
    drop(follower);
    let is_bound = || json(&traffic.get(&format!("{}/v1/status", old.url)))["lease"].is_object();
    let knows_backup =
        || json(&traffic.get(&format!("{}/v1/status", old.url)))["backups"][0].is_object();

    let terms = files_in(&site.path("")).into_iter().find(|it| it.ends_with("backups/lease.json"));
    let (terms, unmounted) = (terms.unwrap(), site.path("unmounted"));
    let folder = terms.parent().unwrap();
    eventually("the node has read the report", || knows_backup().then_some(()));
    fs::remove_dir_all(folder.with_file_name("copies/backups")).unwrap();
    fs::rename(folder, &unmounted).unwrap();
    eventually("the node has looked", || (!knows_backup()).then_some(()));
    assert!(is_bound());

    // The store returns without the terms.
    fs::create_dir_all(folder).unwrap();
    for name in ["renewal.json", "reports"] {
        fs::rename(unmounted.join(name), folder.join(name)).unwrap();
    }
    eventually("the node has looked again", || knows_backup().then_some(()));
    assert!(is_bound());
    drop(nodes);
    let nodes = old.nodes();
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let status = || client.get(format!("{}/v1/status", old.url)).send().ok()?.text().ok();
    eventually("the node runs", || json(&status()?)["configuration"].as_u64());
    assert!(is_bound());
    drop(nodes);
    fs::remove_dir_all(folder).unwrap();
    let nodes = old.nodes();
    eventually("the node runs again", || json(&status()?)["configuration"].as_u64());
    assert_holds(&status().unwrap(), NO_LEASE);

    site.succeeds(&end);
    assert!(!listed().unwrap().contains("a lease of"));
    eventually("the lease is given up", || (!is_bound()).then_some(()));
    traffic.send(&old.url, 1);
    site.succeeds(&end);
    site.refuses(&follow, "can never have a lease again");
    drop(nodes);
    let _nodes = old.nodes();
    traffic.send(&old.url, 1);

    let follower = site.start("follower", &follow.replace("--to backup", "--to second"));
    eventually("another backup's lease binds it", || is_bound().then_some(()));
    drop(follower);
    site.refuses(&end, "second");
    site.succeeds(&end.replace("--from backup", "--backup-lost"));
    eventually("that is given up too", || (!is_bound()).then_some(()));
    traffic.send(&old.url, 1);
}
