//! Random faults, many at a time. A seed fixes the faults, but not the processes' timing.
//!
//! Any number of servers may be killed, paused, cut off or lose power. Only a minority's disks
//! are made old, damaged or empty before the groups are whole again, for that is the promise.
//! `ORDER_LOG_SEEDS=100..200` runs other seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::harness::{CLIENTS, Cluster, Load, Order, PATIENCE, Settings, disk};

const ROUNDS: usize = 4;
const FAULTS_PER_ROUND: usize = 14;

#[test]
fn no_committed_record_is_lost_or_changed_and_progress_resumes() {
    run_seeds(Settings::default());
}

/// Here servers keep their ids through most restarts, and some of those are clean stops.
#[test]
fn no_proof_lets_a_committed_record_be_lost_or_changed() {
    run_seeds(Settings { has_proofs: true, ..Settings::default() });
}

/// Here a group drops a voter almost as soon as it falls silent.
#[test]
fn no_dropped_voter_lets_a_committed_record_be_lost_or_changed() {
    let drop_voter_after = Some(Duration::from_millis(100));
    run_seeds(Settings { has_proofs: true, drop_voter_after, ..Settings::default() });
}

fn run_seeds(settings: Settings) {
    let seeds = std::env::var("ORDER_LOG_SEEDS").unwrap_or("0..4".to_owned());
    let (first, end) = seeds.split_once("..").expect("give the seeds as FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap()
            .block_on(run(seed, settings.clone()));
    }
}

async fn run(seed: u64, settings: Settings) {
    let (servers, group_size) = [(3, 3), (4, 3), (3, 3), (6, 5)][seed as usize % 4];
    println!("seed {seed}: {servers} servers in groups of {group_size}");
    let has_proofs = settings.has_proofs;
    let mut cluster = Cluster::created(servers, group_size, 2, settings).await;
    cluster.configured = (0..servers).collect();
    cluster.client = cluster.new_client();
    cluster.random = StdRng::seed_from_u64(seed);
    let load = Load::start(&cluster).await;
    let mut random = StdRng::seed_from_u64(seed);
    for server in 0..servers {
        cluster.back_up(server).await;
    }
    for _ in 0..ROUNDS {
        let mut faults = Faults { random: &mut random, group_size, bad_disks: BTreeSet::new() };
        for _ in 0..FAULTS_PER_ROUND {
            if has_proofs && faults.random.random_bool(0.3) {
                faults.stop_cleanly(&mut cluster).await;
            }
            faults.strike(&mut cluster, &load).await;
            let pause = *[0, 5, 30, 100, 300].choose(faults.random).unwrap();
            sleep(Duration::from_millis(pause)).await;
            assert_eq!(load.violation(), None);
        }
        println!("  all is mended");
        mend(&mut cluster);
        load.progresses().await;
        let members = choose_servers(&cluster, group_size, &mut random);
        cluster.client.set_servers(&members, group_size, PATIENCE).await.unwrap();
        cluster.whole().await;
    }
    load.check(&cluster).await;
}

fn mend(cluster: &mut Cluster) {
    cluster.heal();
    cluster.start_all();
    for server in 0..cluster.members.len() {
        cluster.resume(server);
        cluster.order(server, Order::SyncMillis(1));
        cluster.order(server, Order::Full(false));
    }
}

fn choose_servers(
    cluster: &Cluster,
    group_size: usize,
    random: &mut StdRng,
) -> Vec<ledgerline_order_log::Member> {
    let mut members = cluster.members.clone();
    members.shuffle(random);
    members.truncate(random.random_range(group_size..=members.len()));
    members
}

struct Faults<'a> {
    random: &'a mut StdRng,
    group_size: usize,
    bad_disks: BTreeSet<usize>,
}

impl Faults<'_> {
    async fn stop_cleanly(&mut self, cluster: &mut Cluster) {
        let server = self.random.random_range(0..cluster.members.len());
        let [backs_up, reboots] = [0.5, 0.5].map(|p| self.random.random_bool(p));
        println!("  stop, log-{server}: backup {backs_up}, reboot {reboots}");
        if cluster.pid(server).is_some() {
            cluster.resume(server);
            cluster.stop(server).await;
        }
        if backs_up {
            cluster.back_up(server).await;
        }
        if reboots {
            cluster.lose_power(&[server]);
        }
        cluster.start(server);
    }

    async fn strike(&mut self, cluster: &mut Cluster, load: &Load) {
        let (random, servers) = (&mut *self.random, cluster.members.len());
        let server = random.random_range(0..servers);
        let mut fault = *FAULTS.choose(random).unwrap();
        if ["wipe", "old disk", "damage"].contains(&fault) {
            self.bad_disks.insert(server);
            if self.bad_disks.len() > self.group_size / 2 {
                self.bad_disks.remove(&server);
                fault = "restart";
            }
        }
        println!("  {fault}, log-{server}");
        let briefly = Duration::from_millis(random.random_range(10..200));
        match fault {
            "kill" => cluster.kill(server),
            "restart" => {
                cluster.kill(server);
                cluster.start(server);
            }
            "start all" => cluster.start_all(),
            "power loss" => cluster.lose_power(&[server]),
            "power loss of some" => {
                let struck: Vec<_> = (0..servers).filter(|_| random.random_bool(0.75)).collect();
                cluster.lose_power(&struck);
                cluster.start_all();
            }
            "pause" => cluster.pause(server),
            "isolate" => cluster.isolate(server),
            "cut one way" => {
                let other = *[CLIENTS, (server + 1) % servers, (server + 2) % servers]
                    .choose(random)
                    .unwrap();
                if random.random() {
                    cluster.cut(server, other)
                } else {
                    cluster.cut(other, server)
                }
            }
            "slow network" => cluster.delay(server, briefly / 4),
            "slow disk" => cluster.order(server, Order::SyncMillis(briefly.as_millis() as u64)),
            "full disk" => cluster.order(server, Order::Full(true)),
            "back up" => cluster.back_up(server).await,
            "wipe" => {
                cluster.wipe(server);
                cluster.start(server);
            }
            "old disk" => {
                cluster.restore(server);
                cluster.start(server);
            }
            "damage" => {
                cluster.kill(server);
                cluster.damaged.push(server);
                if let Some(segment) =
                    disk::segments(&cluster.folder(server)).choose(&mut cluster.random)
                {
                    disk::damage(segment, &mut cluster.random);
                }
                cluster.start(server);
            }
            "trim" => _ = timeout(briefly, load.trim(random.random_range(0..200))).await,
            "change servers" => {
                let members = choose_servers(cluster, self.group_size, random);
                _ = cluster.client.set_servers(&members, self.group_size, briefly).await;
            }
            _ => mend(cluster),
        }
    }
}

const FAULTS: [&str; 22] = [
    "kill",
    "restart",
    "start all",
    "start all",
    "power loss",
    "power loss of some",
    "pause",
    "isolate",
    "cut one way",
    "slow network",
    "slow disk",
    "slow disk",
    "full disk",
    "back up",
    "wipe",
    "old disk",
    "damage",
    "trim",
    "change servers",
    "mend",
    "mend",
    "mend",
];
