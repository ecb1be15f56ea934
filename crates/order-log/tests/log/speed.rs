//! A measurement, which asserts nothing: the time until an epoch's slowest lane is read back,
//! through each kind of failure, and the servers' CPU. It uses real fsyncs and no proxies, or with
//! `SIMULATED=1` fsyncs of 3 ms and round trips of 3 to 4 ms.
//!
//! `LANES=8 BYTES=16000 cargo test --release --test log speed -- --ignored --nocapture`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_order_log::{Lane, Tuning};
use parking_lot::Mutex;
use tokio::time::{interval, sleep};

use crate::harness::{CLIENTS, Cluster, Order, Settings};

const EPOCH: Duration = Duration::from_millis(10);
const PHASE: Duration = Duration::from_secs(3);

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// The CPU time of all three servers, in hundredths of a second.
fn cpu(cluster: &Cluster) -> u64 {
    let ticks = |pid| -> u64 {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
    };
    (0..3).filter_map(|server| cluster.pid(server)).map(ticks).sum()
}

fn logged(cluster: &Cluster, text: &str) -> usize {
    let log = |server| std::fs::read_to_string(cluster.folder(server).with_extension("log"));
    (0..3).map(|server| log(server).unwrap().matches(text).count()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement"]
async fn latency_through_failures() {
    let (lanes, bytes) = (setting("LANES", 8) as Lane, setting("BYTES", 16_000));
    let segment_bytes = Tuning::default().segment_bytes;
    let is_bare = setting("SIMULATED", 0) == 0;
    let settings = Settings { is_bare, segment_bytes, ..Settings::default() };
    let mut cluster = Cluster::created(3, 3, lanes, settings).await;
    if !is_bare {
        cluster.sync_millis = 3;
        (0..3).for_each(|server| cluster.order(server, Order::SyncMillis(3)));
        [0, 1, 2, CLIENTS]
            .into_iter()
            .for_each(|from| cluster.delay(from, Duration::from_millis(1)));
    }
    let before = cpu(&cluster);
    sleep(PHASE).await;
    println!("idle: {}% of a core each", (cpu(&cluster) - before) / 3 / PHASE.as_secs());

    let (started, done) = (Instant::now(), Arc::new(Mutex::new(BTreeMap::new())));
    for lane in 0..lanes {
        let (client, done) = (cluster.client.clone(), done.clone());
        let mut reader = client.read(lane, 0);
        tokio::spawn(async move {
            let mut next = 0u32;
            while let Ok(read) = reader.next().await {
                for (offset, record) in read.records {
                    if record[..4] == next.to_le_bytes() {
                        done.lock().insert(next, started.elapsed() - EPOCH * next);
                        next += 1;
                    }
                    if offset % 500 == 0 {
                        let client = client.clone();
                        tokio::spawn(async move { client.trim(lane, offset - 300).await });
                    }
                }
            }
        });
    }
    let client = cluster.client.clone();
    tokio::spawn(async move {
        let mut ticks = interval(EPOCH);
        for epoch in 0u32.. {
            ticks.tick().await;
            let record = bytes::Bytes::from(epoch.to_le_bytes().repeat(bytes / 4));
            (0..lanes).for_each(|lane| client.append(lane, record.clone()));
        }
    });
    let now = || (started.elapsed().as_millis() / EPOCH.as_millis()) as u32;
    for phase in ["calm", "calm", "pause", "resume", "calm", "kill", "start", "calm", "stop"] {
        let (first, before) = (now(), cpu(&cluster));
        match phase {
            "pause" => cluster.pause(0),
            "resume" => cluster.resume(0),
            "kill" => cluster.kill(1),
            "start" => cluster.start(1),
            "stop" => cluster.stop(2).await,
            _ => {}
        }
        sleep(PHASE).await;
        let mut times: Vec<_> = done.lock().range(first..).map(|(_, time)| *time).collect();
        times.sort();
        let at = |share: usize| times.get(times.len().saturating_sub(1) * share / 100).copied();
        let [p50, p99, worst] = [50, 99, 100].map(|share| at(share).unwrap_or_default());
        let used = cpu(&cluster).saturating_sub(before) / 3 / PHASE.as_secs();
        let behind = (now() - first).saturating_sub(times.len() as u32);
        let [handovers, campaigns, leaders] = ["handing the lane over", "campaigning", "now leads"]
            .map(|text| logged(&cluster, text));
        print!("{phase:>7}: p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}, {behind} unread, ");
        println!(
            "CPU {used}%; so far {handovers} handovers, {campaigns} campaigns, {leaders} leaders"
        );
    }
}
