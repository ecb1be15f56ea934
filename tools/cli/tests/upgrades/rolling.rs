//! Every answer is checked against the serial run. The longest waits are printed, and not judged.

use std::path::Path;
use std::time::Duration;

use ledgerline_local::TempDir;
use ledgerline_trials::chaos::{Fault, Shape, Trial};
use ledgerline_trials::load::{Accounts, Preset};

use crate::{OLD, next_release};

fn upgrade(seed: u64, faults: &[Fault]) {
    let folder = TempDir::new().unwrap();
    let (dir, accounts) = (folder.path().canonicalize().unwrap(), Accounts::new(2_000).unwrap());
    accounts.write_tables(&dir.join("tables")).unwrap();
    let trial = Trial {
        binary: next_release(&dir),
        app: None,
        tables: dir.join("tables"),
        dir,
        accounts,
        load: Preset::Standard.load(),
        seed,
        rate: 1_000,
        snapshot_interval: Duration::from_secs(15),
        patience: Duration::from_secs(200),
    };
    let shape = Shape {
        shards: 2,
        replicas: 2,
        zones: None,
        brokers: 0,
        serves_topics: true,
        unsynced_sources: false,
        tuning: Vec::new(),
        reconfigure: false,
        change_lanes: false,
        slowable: false,
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let tell = |news| eprintln!("{news}");
    let verdict = trial.upgrade((Path::new(OLD), &shape), faults, runtime.handle(), &tell);
    eprintln!("{}", verdict.unwrap());
}

pub fn a_cluster_goes_forward_back_and_forward_under_load() {
    upgrade(1, &[]);
}

pub fn it_does_so_with_a_kill_at_each_step() {
    upgrade(2, &[Fault::KillNode, Fault::KillLog, Fault::KillShard]);
}

pub fn it_does_so_with_a_power_cut_at_each_step() {
    upgrade(3, &[Fault::PowerLoss]);
}

pub fn it_does_so_with_a_split_at_each_step() {
    upgrade(4, &[Fault::Split, Fault::IsolateNode, Fault::IsolateLog]);
}
