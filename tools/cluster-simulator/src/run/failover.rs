//! The last act of a run with a backup: the backup is fenced, and the old ledger must answer no more.
//!
//! Another ledger may answer from the moment that the fence is done. So any later answer of the old one
//! counts as two ledgers answering, and the new one need not be run.

use std::time::Duration;

use ledgerline_backup::Backup;
use ledgerline_runtime::backup::grant_lease;
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use reqwest::{Method, StatusCode};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::audit::location;
use super::backup::{FOLLOWERS, command, in_other_region};
use super::object_store::BACKUP;
use super::scenario::Scenario;
use super::story::{reach, say};
use super::world;

/// What a node says as it stops for a fence.
pub const REPLACED: &str = "another ledger has taken its place";
const LEASE: Duration = millis(10_000);
const LISTENING: Duration = millis(5_000);

/// It begins with every process stopped.
pub async fn expect_one_ledger_to_answer(scenario: &'static Scenario) {
    match world(|world| world.dice.index(3)) {
        0 => {
            fence(scenario, Duration::ZERO).await;
            start_machines();
            world(|world| world.note("returns after a fence"));
        }
        1 => {
            start_machines();
            await_answers(scenario).await;
            fence(scenario, Duration::ZERO).await;
            world(|world| world.note("fences beside a running ledger"));
        }
        _ => return wait_out_a_lease(scenario).await,
    }
    for _ in 0..5 {
        expect_silence(read_everywhere(scenario), LISTENING / 5).await;
    }
}

/// No follower runs, as one would halt the ledger and leave the lease nothing to do.
async fn wait_out_a_lease(scenario: &'static Scenario) {
    start_machines();
    let grantor = world(|world| {
        let config = scenario.config(scenario.shapes[world.configuration], 0, "".as_ref());
        let main =
            async move || grant_lease(&config, &location(scenario, BACKUP), Some(LEASE)).await;
        command(world, ("grantor", FOLLOWERS[0]), main).0
    });
    let lacks_lease =
        async || world(|world| !world.bucket.backup.contains_key("lease.json")).into();
    reach("binding the nodes by a lease", lacks_lease).await;
    await_answers(scenario).await;

    let [pauses_grantor, stalls_log] = [(); 2].map(|()| world(|world| world.dice.one_in(2)));
    let pause_log_servers = |is_paused| {
        world(|world| {
            let servers = world.machines.iter().filter(|machine| !machine.is_node());
            servers
                .flat_map(|machine| &machine.process)
                .for_each(|own| os::set_paused(own.id, is_paused));
        })
    };
    let meanwhile = async {
        os::set_paused(grantor, pauses_grantor);
        sleep(LEASE * 7 / 10).await;
        pause_log_servers(stalls_log);
        // If the log stalls, these are appended under the lease, and ordered only after the fence.
        read_everywhere(scenario)
    };
    let ((), mut reads) = tokio::join!(fence(scenario, LEASE), meanwhile);
    while reads.try_join_next().is_some() {}
    os::set_paused(grantor, false);
    pause_log_servers(false);
    tokio::join!(
        expect_silence(reads, LISTENING),
        expect_silence(read_everywhere(scenario), LISTENING)
    );
    world(|world| world.note("leases waited out"));
}

fn start_machines() {
    world(|world| world.machines.iter_mut().for_each(|machine| machine.downs -= 1));
}

async fn fence(scenario: &'static Scenario, lease: Duration) {
    let raise =
        async move || Backup::open(&location(scenario, BACKUP)).await?.raise_fence(lease).await;
    in_other_region(raise).await;
    say("the backup is fenced");
}

/// Asks each node for a row. Each task says whether it was answered.
fn read_everywhere(scenario: &Scenario) -> JoinSet<bool> {
    let nodes = scenario.shapes[world(|world| world.configuration)].nodes();
    JoinSet::from_iter(nodes.map(|role| {
        let request = world(|world| world.request(Method::GET, role, "/v1/tables/accounts/rows/1"));
        async move {
            let status = request.send().await.map(|answer| answer.status());
            matches!(status, Ok(StatusCode::OK | StatusCode::NOT_FOUND))
        }
    }))
}

async fn is_any_answered(mut reads: JoinSet<bool>, patience: Duration) -> bool {
    let answer = async {
        while let Some(read) = reads.join_next().await {
            if read.expect("no read panics") {
                return;
            }
        }
        std::future::pending().await
    };
    timeout(patience, answer).await.is_ok()
}

async fn await_answers(scenario: &Scenario) {
    let is_silent =
        async || (!is_any_answered(read_everywhere(scenario), millis(2_000)).await).into();
    reach("the old ledger's restart", is_silent).await;
}

async fn expect_silence(reads: JoinSet<bool>, patience: Duration) {
    if is_any_answered(reads, patience).await {
        world(|world| {
            world.fail(Promise::Agreement, "the old ledger answered after the fence".into())
        });
    }
}
