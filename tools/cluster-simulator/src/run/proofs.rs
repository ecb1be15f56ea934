//! Log servers that can prove their disks whole need no help: not from an operator, nor from a dead
//! log server, a dead node or Kafka.

use std::fs;

use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use tokio::time::sleep;

use super::machines::Machine;
use super::story::{log_servers_left, reach, say};
use super::{World, world};

pub const RESUMED: &str = "order logs resumed";
/// Longer than a log server's stop can take.
const STOP_PATIENCE_MS: u64 = 15_000;
/// Longer than the lanes take to drop a dead voter.
pub const DROPPED_WITHIN_MS: u64 = 25_000;

/// Restarts some of the log servers that run, at once, and then expects `progress`. Each is killed,
/// or is stopped cleanly. No lane may be founded again for that.
pub async fn restart_log_servers(spared: &[usize], progress: impl AsyncFnOnce()) {
    reach("the log servers' counting", async || log_servers_left(spared).await).await;
    say("log servers restart with their proofs");
    let (resumed, restarts) = world(|world| {
        let runs = |index: &usize| !world.machines[*index].is_node() && !spared.contains(index);
        let mut chosen = Vec::from_iter((0..world.machines.len()).filter(runs));
        let percent = world.dice.pick(&[50, 100]);
        chosen.retain(|_| world.dice.percent(percent));
        (world.witness.count(RESUMED), Vec::from_iter(chosen.into_iter().map(restart)))
    });
    for restart in Vec::from_iter(restarts.into_iter().map(tokio::spawn)) {
        restart.await.expect("it does not panic");
    }
    progress().await;
    world(|world| {
        if world.witness.count(RESUMED) > resumed {
            world.fail(Promise::Progress, "a restart with proofs founded a lane again".into());
        }
    });
}

/// Once a dead log server has lost its vote, cuts another's power, which may cost that one its disk
/// too. It then expects `progress`, with no operator and in the same timelines.
pub async fn cut_power_beside_a_dead_server(survivors: &[usize], progress: impl AsyncFnOnce()) {
    sleep(millis(DROPPED_WITHIN_MS)).await;
    say("a log server loses power while another is dead");
    let (resumed, remedy) = world(|world| {
        let index = world.dice.pick(survivors);
        world.note("power cuts beside a dead log server");
        (world.witness.count(RESUMED), world.crash(index, true))
    });
    sleep(world(|world| world.dice.any_scale_up_to(millis(3_000)))).await;
    world(|world| world.apply_all(vec![remedy]));
    progress().await;
    world(|world| {
        if world.witness.count(RESUMED) > resumed {
            world.fail(Promise::Progress, "a timeline began, though one voter was whole".into());
        }
    });
}

async fn restart(index: usize) {
    let is_clean = world(|world| world.dice.one_in(2));
    let mut remedies = Vec::new();
    if is_clean {
        remedies.push(world(|world| world.ask_to_stop(index)));
        for _ in 0..STOP_PATIENCE_MS / 50 {
            sleep(millis(50)).await;
            if world(|world| world.machines[index].process.is_none()) {
                break;
            }
        }
    }
    world(|world| {
        world.note(if is_clean { "log servers stopped cleanly" } else { "log servers killed" });
        world.machines[index].process.take().into_iter().for_each(|process| os::kill(process.id));
        world.machines[index].downs += 1;
    });
    sleep(world(|world| world.dice.any_scale_up_to(millis(3_000)))).await;
    world(|world| {
        world.machines[index].downs -= 1;
        world.apply_all(remedies);
    });
}

/// The run's totals when every log server last counted. Those doubts excuse no later founding.
#[derive(Default)]
pub struct Settled {
    doubts: u32,
    foundings: u64,
}

impl Machine {
    pub fn lose_memory(&mut self) {
        self.doubts += 1;
        for path in os::files_under(&self.tmpfs()).into_keys() {
            fs::remove_file(path).expect("a simulated tmpfs can be written");
        }
    }
}

impl World {
    /// Whether any log server may have been unable to prove its disk whole.
    pub(super) fn has_doubts(&self) -> bool {
        self.doubts() > 0
    }

    fn doubts(&self) -> u32 {
        self.machines.iter().filter(|it| !it.is_node()).map(|it| it.doubts).sum()
    }

    /// Call this when the log servers have just said that they count. It settles nothing while one is
    /// away or stopping, or a lane is still to be created.
    pub(super) fn settle_doubts(&mut self) {
        self.check_foundings();
        let stays = |it: &Machine| {
            let runs = it.process.as_ref().is_some_and(|process| !process.is_asked_to_end);
            runs && it.downs == 0 && !it.is_doomed
        };
        if self.machines.iter().all(|it| it.is_node() || stays(it)) && !self.adds_lanes() {
            self.settled =
                Settled { doubts: self.doubts(), foundings: self.witness.count(RESUMED) };
        }
    }

    /// A copy has nothing to prove until it has taken part, so a lane's creation may need a second founding.
    pub(super) fn doubt_log_servers(&mut self) {
        self.machines.iter_mut().for_each(|it| it.doubts += 1);
    }

    /// A founding makes the ledger wait for every node and for Kafka, so it needs a cause.
    pub(super) fn check_foundings(&self) {
        let Settled { doubts, foundings } = self.settled;
        if self.witness.count(RESUMED) > foundings && self.doubts() == doubts {
            self.fail(
                Promise::Progress,
                "a lane was founded again, with every proof at hand".into(),
            );
        }
    }
}
