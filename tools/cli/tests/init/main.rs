//! Making a ledger, and the folders and stores that it is made from and in. The tests in this file
//! use a real broker.

mod moved_store;
mod out_folders;
mod replays;
mod s3_servers;
mod site;
mod starting_over;
mod starting_tables;
mod stores;
mod twins;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use ledgerline_local::TestCluster;

const WALLETS: &str = "id,currency,balance\n7,USD,100\n";

fn write_config(dir: &Path, kafka: &str) {
    let node = "name = 'a'\nshard = 0\ndir = 'a'\nmesh = 'localhost:1'\nhttp = 'localhost:2'";
    let text = format!("[checkpoints]\nurl = 'store'\n{kafka}\n[[nodes]]\n{node}\n");
    fs::write(dir.join("ledgerline.toml"), text).unwrap();
}

/// What the command printed: its output if it succeeded, and its error if not.
fn run(dir: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    command.current_dir(dir).args(arguments.split(' ')).args(["--config", "ledgerline.toml"]);
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[track_caller]
fn assert_says(message: String, part: &str) {
    assert!(message.contains(part), "`{part}` is not in: {message}");
}

#[test]
fn init_leaves_no_half_made_ledger_and_never_changes_a_made_one() {
    let kafka = TestCluster::steady_broker();
    let dir = kafka.dir();
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    let init_from = |wallets: &str| {
        fs::create_dir_all(dir.join("tables")).unwrap();
        fs::write(dir.join("tables/wallets.csv"), wallets).unwrap();
        run(dir, "init --from tables")
    };
    let export = || run(dir, "snapshot export --last-checkpoint --out out");

    write_config(dir, "");
    assert_says(init_from(WALLETS).unwrap_err(), "has no [[log_servers]]");

    write_config(dir, &format!("{section}\nallow_event_loss_on_power_cut = true"));
    assert_says(init_from("id,currency,balance\n7,USD,much\n").unwrap_err(), "wallets.csv");
    assert_says(export().unwrap_err(), "no ledger");
    let created = init_from(WALLETS).unwrap();
    assert!(created.contains("payments.results") && !created.contains("never trim"), "{created}");

    assert_says(init_from(WALLETS).unwrap(), "No tables were loaded");
    assert_says(init_from("id,currency,balance\n8,EUR,1\n").unwrap_err(), "No tables were loaded");
    export().unwrap();
    assert_eq!(fs::read_to_string(dir.join("out/wallets.csv")).unwrap(), WALLETS);

    write_config(dir, &format!("{section}\n[order_log]\nlanes = 2"));
    assert_says(run(dir, "init").unwrap_err(), "8 lanes");
    write_config(dir, &section);
    assert_says(run(dir, "init").unwrap_err(), "--add-config flush.messages=1");
    assert_says(run(dir, "init --fix-topics").unwrap(), "flush.messages=1 on topic `payments`");
    run(dir, "init").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_starts_over_trims_the_sources_that_the_old_one_trimmed_and_no_others() {
    use rdkafka::admin::{AdminClient, AdminOptions};
    let kafka = TestCluster::steady_broker();
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    let client = ledgerline_kafka::Client::new([kafka.bootstrap()]);
    let admin: AdminClient<_> =
        rdkafka::ClientConfig::new().set("bootstrap.servers", kafka.bootstrap()).create().unwrap();
    // Makes and exports a ledger, frees its results topics, and says whether it trims every source.
    let trims = async |name: &str, init: &str| {
        let dir = &kafka.dir().join(name);
        fs::create_dir(dir).unwrap();
        write_config(dir, &section);
        let said = run(dir, init).unwrap();
        run(dir, "snapshot export --last-checkpoint --out out").unwrap();
        for topic in said.lines().filter_map(|line| Some(line.split_once("results: ")?.1)) {
            let deleted = admin.delete_topics(&[topic], &AdminOptions::new()).await;
            deleted.unwrap().remove(0).unwrap();
            while client.topic(topic).await.is_ok() {}
        }
        !said.contains("never trim")
    };
    assert!(trims("first", "init").await);
    assert!(trims("heir", "init --tables-only --from ../first/out --start export").await);
    assert!(
        trims("next", "init --tables-only --from-store ../heir/ledgerline.toml --start export")
            .await
    );
    assert!(!trims("latest", "init --tables-only --from ../next/out --start latest").await);
    assert!(!trims("last", "init --tables-only --from ../latest/out --start export").await);
}

#[test]
fn a_copy_beside_its_original_trims_no_source_and_keeps_its_first_start() {
    let kafka = TestCluster::steady_broker();
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    let folder = |name: &str| {
        let dir = kafka.dir().join(name);
        fs::create_dir(&dir).unwrap();
        let routes = ["transfers", "payments", "refunds"].map(|stream| {
            format!("\n[streams.{stream}]\nresults = '{name}.{stream}'\nposted = '{name}.{stream}.posted'")
        });
        write_config(&dir, &(section.clone() + &routes.concat()));
        dir
    };
    let original = &folder("original");
    assert!(!run(original, "init").unwrap().contains("never trim"));
    run(original, "snapshot export --last-checkpoint --out out").unwrap();
    for (name, flag) in [("tables", "--tables-only"), ("whole", "--accept-missing-events")] {
        let copy = &folder(name);
        let init =
            |start| run(copy, &format!("init --from ../original/out {flag} --start {start}"));
        assert_eq!(init("export").unwrap().matches("never trim").count(), 3);
        assert_says(init("export").unwrap(), "holds this ledger already");
        assert_says(init("latest").unwrap_err(), "can no longer be changed");
    }
}

#[test]
fn an_init_that_has_inherited_the_name_of_a_topic_can_be_repeated() {
    let kafka = TestCluster::steady_broker();
    let (old, new) = (&kafka.dir().join("old"), &kafka.dir().join("new"));
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    [old, new].iter().for_each(|dir| fs::create_dir(dir).unwrap());
    write_config(old, &format!("{section}\n[streams.transfers]\ntopic = 'incoming'"));
    write_config(new, &format!("{section}\ntopic_prefix = 'new.'"));
    run(old, "init").unwrap();
    run(old, "snapshot export --accept-missing-events --out out").unwrap();
    let init = "init --from ../old/out --accept-missing-events";
    assert_says(run(new, init).unwrap(), "events: new.incoming");
    assert_says(run(new, init).unwrap(), "holds this ledger already");
}

#[test]
fn tables_generated_in_parts_are_restored_whole_into_a_new_cluster_of_another_shape() {
    let kafka = TestCluster::steady_broker();
    let (old, new) = (&kafka.dir().join("old"), &kafka.dir().join("new"));
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    let other =
        "[[nodes]]\nname = 'b'\nshard = 1\ndir = 'b'\nmesh = 'localhost:3'\nhttp = 'localhost:4'";
    for dir in [old, new] {
        fs::create_dir(dir).unwrap();
    }
    write_config(old, &format!("[[checkpoints.more]]\nurl = 'more'\n{section}\n{other}"));
    write_config(new, &format!("{section}\ntopic_prefix = 'new.'"));
    let mut generate = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    generate.current_dir(old).args("generate --wallets 100 --entries 5000 --out tables".split(' '));
    generate.args(["--into-config", "ledgerline.toml", "--part", "1/2"]);
    assert!(generate.status().unwrap().success());
    run(old, "init --from tables").unwrap();
    assert_says(run(old, "checkpoints").unwrap(), "epoch 0, after 0 events");

    let restore = "init --tables-only --from-store ../old/ledgerline.toml";
    assert_says(run(new, &format!("{restore} --epoch 7")).unwrap_err(), "name one of: 0");
    assert_says(
        run(new, "init --tables-only --from-store ../old/store").unwrap_err(),
        "2 locations",
    );
    assert_says(run(new, restore).unwrap(), "as of epoch 0");
    let exported = [old, new].map(|dir| {
        assert_says(run(dir, "snapshot export --last-checkpoint --out out").unwrap(), "5216 rows");
        let text = fs::read_to_string(dir.join("out/entries.csv")).unwrap();
        text.lines().map(String::from).collect::<BTreeSet<_>>()
    });
    assert!(exported[0] == exported[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_init_creates_no_topics() {
    use rdkafka::producer::{FutureProducer, FutureRecord};
    let kafka = TestCluster::steady_broker();
    let (dir, client) = (kafka.dir(), ledgerline_kafka::Client::new([kafka.bootstrap()]));
    let section = format!("[kafka]\nbrokers = ['{}']", kafka.bootstrap());
    let refuses = async |init: &str, saying: &str| {
        let before = BTreeSet::from_iter(client.topic_names().await.unwrap());
        assert_says(run(dir, init).unwrap_err(), saying);
        assert_eq!(BTreeSet::from_iter(client.topic_names().await.unwrap()), before, "{init}");
    };
    write_config(dir, &section);
    refuses("init", "cannot keep 3 copies").await;
    write_config(dir, &format!("{section}\nreplication = 1"));
    fs::create_dir(dir.join("tables")).unwrap();
    fs::write(dir.join("tables/wallets.csv"), format!("{WALLETS}7,USD,1\n")).unwrap();
    refuses("init --from tables", "duplicate key").await;
    refuses("init --start export", "no source positions").await;

    // The last stream's source exists, so every other topic would be made before it is looked at.
    let (name, settings) = ("refunds".into(), Default::default());
    let source = ledgerline_kafka::NewTopic { name, partitions: 1, replicas: 1, settings };
    client.create_topic_on(&source, None).await.unwrap();
    let producer: FutureProducer =
        rdkafka::ClientConfig::new().set("bootstrap.servers", kafka.bootstrap()).create().unwrap();
    producer.send(FutureRecord::<(), _>::to("refunds").payload("{}"), None).await.unwrap();
    refuses("init --start earliest", "Kafka is not safe to use").await;
    assert_says(run(dir, "init --fix-topics").unwrap_err(), "already holds records");
    refuses("init", "already holds records").await;
    assert!(client.topic("transfers").await.is_err());
    assert_says(run(dir, "init --start earliest").unwrap(), "transfers.results");
}
