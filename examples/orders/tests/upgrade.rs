//! Rolling out the second release and activating it while orders arrive, on real processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, TempDir};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use reqwest::blocking::Client;
use serde_json::{Value, json};

const FIRST: &str = env!("CARGO_BIN_EXE_orders");
const SECOND: &str = env!("CARGO_BIN_EXE_orders2");
const BUYERS: u64 = 4;
const STOCK: u64 = 1_000_000;

struct Site {
    root: TempDir,
    ports: Ports,
    client: Client,
    embedded: Option<Child>,
}

impl Site {
    fn new() -> Site {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(13).unwrap());
        fs::create_dir(root.path().join("tables")).unwrap();
        fs::write(root.path().join("tables/stock.csv"), format!("item,available\ngear,{STOCK}\n"))
            .unwrap();
        let client = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Site { root, ports, client, embedded: None }
    }

    fn command(&self, binary: &str, arguments: &str) -> Command {
        let mut command = Command::new(binary);
        command.current_dir(self.root.path()).args(arguments.split_whitespace());
        command
    }

    fn run(&self, binary: &str, arguments: &str) -> Output {
        self.command(binary, arguments).output().unwrap()
    }

    #[track_caller]
    fn succeeds(&self, binary: &str, arguments: &str) {
        let output = self.run(binary, arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    #[track_caller]
    fn fails(&self, binary: &str, arguments: &str, saying: &str) {
        let output = self.run(binary, arguments);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(saying), "{error}");
    }

    /// The embedded ledger listens where a cluster's first node does.
    fn url(&self, path: &str) -> String {
        format!("http://127.0.0.1:{}{path}", self.ports.port(3))
    }

    fn serve(&mut self, binary: &str) {
        self.kill_embedded();
        let listen = format!("--listen 127.0.0.1:{}", self.ports.port(3));
        let mut serve = self.command(binary, &format!("serve --dir ledger --from tables {listen}"));
        self.embedded = Some(serve.stderr(Stdio::null()).spawn().unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        while !self.client.get(self.url("/readyz")).send().is_ok_and(|it| it.status() == 200) {
            assert!(Instant::now() < deadline, "the ledger never became ready");
            thread::sleep(Duration::from_millis(20));
        }
    }

    fn kill_embedded(&mut self) {
        if let Some(mut child) = self.embedded.take() {
            let _ = (child.kill(), child.wait());
        }
    }

    fn kill_node(&self, name: &str) {
        let listing = fs::read(self.root.path().join("ledger/cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let mut processes = listing["processes"].as_array().unwrap().iter();
        let kill = format!("kill -9 {}", processes.find(|it| it["name"] == name).unwrap()["pid"]);
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    /// Repeats an event only when told that it had no effect, so a lost or doubled one shows.
    fn send(&self, stream: &str, event: Value) -> (u16, Value) {
        let url = self.url(&format!("/v1/streams/{stream}/events"));
        let tries = (0..30).map(|_| self.client.post(&url).body(event.to_string()).send().unwrap());
        let answer = tries.into_iter().find(|answer| answer.status() != 503).unwrap();
        (answer.status().as_u16(), serde_json::from_str(&answer.text().unwrap()).unwrap())
    }

    fn buy(&self, order: u64) -> Value {
        let lines = json!([{"item": "gear", "quantity": 1}]);
        let (_, result) =
            self.send("purchases", json!({"order": order, "customer": "Ada", "lines": lines}));
        assert_eq!(result["status"], "applied", "{result}");
        result
    }

    fn ship(&self, order: u64) -> (u16, Value) {
        self.send("shipments", json!({"order": order, "carrier": "Owl"}))
    }

    fn export(&self, binary: &str) -> PathBuf {
        self.succeeds(binary, "snapshot export --config ledger/ledgerline.toml --out out");
        self.root.path().join("out")
    }

    /// Expects order 0 to exist, and every node to hold both versions.
    fn activate_while_orders_arrive(&self) {
        assert_eq!(self.ship(0).0, 404);
        let delivery = json!({"note": "N-1", "item": "gear", "quantity": 0});
        let delivered = self.send("deliveries", delivery.clone()).1["available"].clone();
        let orders = fs::read_to_string(self.export(SECOND).join("orders.csv")).unwrap();
        assert_eq!(orders, "id,customer,items\n0,Ada,1\n");

        let is_over = AtomicBool::new(false);
        let buy_on = |buyer: u64| {
            let orders = (buyer + 1..).step_by(BUYERS as usize);
            Vec::from_iter(orders.take_while(|_| !is_over.load(Relaxed)).map(|it| self.buy(it)))
        };
        let (activated, mut results) = thread::scope(|scope| {
            let buyers = Vec::from_iter((0..BUYERS).map(|it| scope.spawn(move || buy_on(it))));
            let activated = self.run(SECOND, "version activate --config ledger/ledgerline.toml");
            is_over.store(true, Relaxed);
            (activated, Vec::from_iter(buyers.into_iter().flat_map(|it| it.join().unwrap())))
        });
        assert!(activated.status.success(), "{}", String::from_utf8_lossy(&activated.stderr));
        results.push(self.buy(u64::MAX));
        let epochs = |is_second: bool| {
            let of_version = results.iter().filter(move |it| it["shipped"].is_null() != is_second);
            of_version.map(|result| result["epoch"].as_u64().unwrap())
        };
        assert!(epochs(false).max().unwrap() < epochs(true).min().unwrap());

        assert_eq!(self.ship(0).1["shipped"], true);
        let again = self.send("deliveries", delivery).1;
        assert_eq!((&again["repeat"], &again["available"]), (&json!(true), &delivered));
        let out = self.export(SECOND);
        let table = |name: &str| fs::read_to_string(out.join(name)).unwrap();
        let sold = results.len() as u64 + 1;
        assert_eq!(table("stock.csv"), format!("item,available\ngear,{}\n", STOCK - sold));
        assert_eq!(table("orders.csv").matches(",Ada,1,false\n").count(), results.len());
        assert_eq!(table("parcels.csv"), "order,carrier\n0,Owl\n");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill_embedded();
        self.run(SECOND, "local down --dir ledger");
    }
}

#[test]
fn an_embedded_ledger_is_upgraded_without_losing_or_doubling_an_order() {
    let mut site = Site::new();
    site.serve(FIRST);
    site.buy(0);
    site.fails(SECOND, "version activate --config ledger/ledgerline.toml", "holds only [1]");

    // Until the new version is activated, the old release can come back.
    site.serve(SECOND);
    site.serve(FIRST);
    site.serve(SECOND);
    site.activate_while_orders_arrive();

    site.fails(SECOND, "version activate --config ledger/ledgerline.toml --to 1", "new version");
    site.kill_embedded();
    site.fails(FIRST, "serve --dir ledger", "needs version 2");
    site.serve(SECOND);
    assert_eq!(site.ship(0).1["reason"], "already_shipped");
}

#[test]
fn a_cluster_is_upgraded_node_by_node_and_then_at_one_epoch() {
    let site = Site::new();
    let shape = format!("--shards 1 --replicas 2 --brokers 1 --port-base {}", site.ports.base());
    site.succeeds(FIRST, &format!("local up --dir ledger --from tables {shape}"));
    site.buy(0);
    for node in ["node-0-0", "node-0-1"] {
        let lacks = format!("{node} holds only [1]");
        site.fails(SECOND, "version activate --config ledger/ledgerline.toml", &lacks);
        site.kill_node(node);
        site.succeeds(SECOND, "local up --dir ledger");
    }
    site.activate_while_orders_arrive();

    site.kill_node("node-0-0");
    site.fails(FIRST, "local up --dir ledger", "needs version 2");
    fs::remove_dir_all(site.root.path().join("ledger/node-0-0")).unwrap();
    site.succeeds(SECOND, "local up --dir ledger");
    assert_eq!(site.ship(0).1["reason"], "already_shipped");
}

/// A cluster that holds both versions, with a shipment by `Before` in Kafka, and a way to send more.
fn site_with_an_early_shipment() -> (Site, impl Fn(&str)) {
    let site = Site::new();
    let shape = format!("--shards 1 --replicas 1 --brokers 1 --port-base {}", site.ports.base());
    site.succeeds(FIRST, &format!("local up --dir ledger --from tables {shape}"));
    site.buy(0);
    site.kill_node("node-0-0");
    site.succeeds(SECOND, "local up --dir ledger");

    let mut kafka = rdkafka::ClientConfig::new();
    kafka.set("bootstrap.servers", format!("127.0.0.1:{}", site.ports.base()));
    let topic = NewTopic::new("shipments", 2, TopicReplication::Fixed(1));
    let topic = topic.set("retention.ms", "-1").set("flush.messages", "1");
    let (admin, producer): (AdminClient<_>, BaseProducer) =
        (kafka.create().unwrap(), kafka.create().unwrap());
    futures::executor::block_on(admin.create_topics([&topic], &AdminOptions::new())).unwrap();
    let send = move |event: &str| {
        let record = BaseRecord::<(), str>::to("shipments").partition(0).payload(event);
        producer.send(record).unwrap();
        producer.flush(Duration::from_secs(60)).unwrap();
    };
    send(r#"{"order":0,"carrier":"Before"}"#);
    (site, send)
}

const ACTIVATE: &str = "version activate --config ledger/ledgerline.toml";

fn first_parcel(site: &Site) -> String {
    let mut exports = (0..300).map(|_| fs::read_to_string(site.export(SECOND).join("parcels.csv")));
    exports.find_map(|text| text.ok().filter(|it| it.lines().count() > 1)).unwrap()
}

#[test]
fn a_new_stream_whose_source_holds_records_needs_a_start() {
    let (site, send) = site_with_an_early_shipment();
    site.fails(SECOND, ACTIVATE, "already holds records");
    site.succeeds(SECOND, &format!("{ACTIVATE} --start latest"));
    send(r#"{"order":0,"carrier":"After"}"#);
    let parcels = first_parcel(&site);
    assert!(parcels.contains("After"), "{parcels}");
    site.fails(SECOND, &format!("{ACTIVATE} --start earliest"), "with `--start latest`");
}

#[test]
fn a_repeated_activation_never_succeeds_with_another_start_than_its_own() {
    let (site, send) = site_with_an_early_shipment();
    let mut command = Command::new(SECOND);
    command.args(ACTIVATE.split(' ')).args(["--start", "latest"]).current_dir(site.root.path());
    let mut mistaken = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(mistaken.stderr.take().unwrap()).lines();
    let has_proposed = lines.any(|line| line.unwrap().contains("changing from"));
    let _ = (mistaken.kill(), mistaken.wait());
    assert!(has_proposed);

    let repeated = site.run(SECOND, &format!("{ACTIVATE} --start earliest"));
    let said = String::from_utf8_lossy(&repeated.stderr);
    // On a busy machine, the kill may come after the approval.
    if !repeated.status.success() {
        return assert!(said.contains("approved with `--start latest`"), "{said}");
    }
    send(r#"{"order":0,"carrier":"After"}"#);
    let parcels = first_parcel(&site);
    assert!(parcels.contains("Before"), "{parcels}");
}
