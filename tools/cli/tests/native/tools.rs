//! The commands that work on a ledger's topics, and `kcat`.

use crate::stage::{CONFIG, Site, json};

pub const TRANSFER: &str = r#"{"id":"t-1","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}"#;

fn load(site: &Site, flags: &str) {
    let run = "--wallets 1000 --rate 500 --warmup 0 --seconds 2 --max-wait 120 --patience 120";
    site.succeeds(&format!("bench --config {CONFIG} {run} {flags}"));
}

fn verified(site: &Site) -> String {
    site.succeeds(&format!("verify --config {CONFIG} --from tables --patience 120"))
}

#[test]
fn a_secured_cluster_without_java_is_loaded_resized_restarted_and_verified() {
    let site = Site::generated().with_cluster("--secure --shards 1");
    let listing = json(&site.read("ledger/cluster.json"));
    assert_eq!(
        (listing["kafka"].as_str(), listing["s3"].as_str()),
        (Some(&*site.bootstrap()), None)
    );
    load(&site, "");
    site.succeeds("local resize --dir ledger --shards 2 --lanes 3");
    load(&site, "--librdkafka");
    site.succeeds("local down --dir ledger");
    site.succeeds("local up --dir ledger");
    load(&site, "--posted");
    let verdict = verified(&site);
    assert!(verdict.contains("verify passed: 3000 events"), "{verdict}");
    let status = site.succeeds(&format!("status --config {CONFIG}"));
    assert_eq!(status.matches("% used").count(), 4, "{status}");

    let findings = |file| site.run(&format!("doctor --config {file}")).unwrap_or_else(|it| it);
    assert!(!findings(CONFIG).contains("clients cannot use"));
    let own = site.config().nodes[0].kafka.clone().unwrap();
    let wrong = site.read(CONFIG).replace(&own, &format!("127.0.0.1:{}", site.ports.port(31)));
    std::fs::write(site.path("ledger/wrong.toml"), wrong).unwrap();
    assert!(findings("ledger/wrong.toml").contains("clients cannot use node-0-0"));
}

#[test]
fn an_embedded_ledger_gains_topics_and_keeps_records_and_offsets_through_a_kill() {
    let mut site = Site::generated();
    site.serve("");
    site.serve(&format!("--kafka-listen 127.0.0.1:{}", site.ports.port(1)));
    assert!(site.kcat("-P -t transfers -p 3 -k key -H trace=7", &format!("{TRANSFER}\n")).0);
    let consume = "-G audit -X auto.offset.reset=earliest -c 1 transfers.results";
    assert_eq!(json(&site.kcat(consume, "").1[0])["id"], "t-1");
    site.serve("");
    assert_eq!(
        site.kcat("-C -t transfers -p 3 -e -f %k,%h,%s", "").1,
        [format!("key,trace=7,{TRANSFER}")]
    );
    assert!(site.kcat("-P -t transfers -p 3", "nonsense\n").0);
    assert_eq!(json(&site.kcat(consume, "").1[0])["reason"], "malformed");
    load(&site, "");
    assert!(verified(&site).contains("verify passed: 1002 events"));
}

#[test]
fn a_flood_of_requests_with_one_event_each_is_taken_whole_and_in_order() {
    let (site, events) = (Site::embedded(), Vec::from_iter((0..5000).map(|it| it.to_string())));
    let produce = "-P -t transfers -p 0 -X batch.num.messages=1 -X linger.ms=0";
    assert!(site.kcat(produce, &(events.join("\n") + "\n")).0);
    assert_eq!(site.kcat("-C -t transfers -p 0 -e -X fetch.min.bytes=1000000", "").1, events);
}

#[test]
fn a_consumer_that_names_its_zone_reads_there() {
    let site = Site::cluster("--shards 1 --zones 3");
    assert!(site.kcat("-P -t transfers -p 0", &format!("{TRANSFER}\n")).0);
    for (zone, broker) in [("a", 0), ("b", 10)] {
        let read = || {
            site.kcat(&format!("-C -t transfers.results -p 0 -c 1 -J -X client.rack={zone}"), "")
        };
        crate::stage::wait_until("its zone serves it", || json(&read().1[0])["broker"] == broker);
    }
}

#[test]
fn a_node_has_every_metric_of_its_listener_that_the_guide_names() {
    let site = Site::embedded();
    let guide = include_str!("../../../../docs/reference/metrics.md");
    let names =
        Vec::from_iter(guide.split('`').filter(|it| it.starts_with("ledgerline_listener_")));
    assert!(!names.is_empty());
    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("http://{}/metrics", site.config().nodes[0].http);
    crate::stage::wait_until("all are there", || {
        let metrics = http.get(&url).send().and_then(|answer| answer.text()).unwrap_or_default();
        names.iter().all(|name| metrics.contains(&format!("\n{name}")))
    });
}
