//! Changes of the nodes, their layout and their version.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;

use super::{Act, Operator, names};

const MOST_SHARDS: u16 = 5;
const MOST_REPLICAS: u16 = 3;
/// They all share one machine.
const MOST_NODES: u16 = 10;
/// About how long an undisturbed resize of small tables takes.
const LATEST_INTERRUPTION_MS: u64 = 4_000;

impl Operator<'_> {
    pub(super) fn activate_version(&mut self) -> Result<String> {
        self.stage.launcher.versions += 1;
        self.roll(names(&self.stage.nodes), false)?;
        self.stage.command(&["version", "activate"])?;
        Ok(format!("version {}", self.stage.launcher.versions))
    }

    pub(super) fn replace_node(&mut self) -> Result<String> {
        let old = self.random.random_range(0..self.stage.nodes.len());
        let mut old = self.stage.nodes.remove(old);
        // The old layout must still finish its last checkpoint.
        let is_dead = self.random.random() && self.stage.shape.replicas >= 2;
        if is_dead {
            old.wipe()?;
        }
        let done = format!("{}, {}", old.name(), if is_dead { "dead" } else { "alive" });
        self.stage.add_node(old.shard.unwrap_or_default())?;
        self.stage.nodes.sort_by_key(|node| node.shard);
        self.stage.connect_new_processes()?;
        self.stage.repair()?;
        self.stage.leaving.push(old);
        self.stage.command(&["layout", "apply"])?;
        self.stage.await_leavers()?;
        self.stage.tidy_after_resize().map(|()| done)
    }

    /// No shard gets fewer replicas than the trial began with, so the same faults stay masked.
    pub(super) fn resize(&mut self, is_interrupted: bool) -> Result<String> {
        let other = self.random.random_range(1..MOST_SHARDS);
        let shards = other + u16::from(other >= self.stage.shards());
        let fewest = self.stage.shape.replicas;
        let replicas =
            self.random.random_range(fewest..=(MOST_NODES / shards).clamp(fewest, MOST_REPLICAS));
        self.stage.prepare_resize(shards, replicas)?;
        if is_interrupted {
            self.stage.apply_layout()?;
            sleep(Duration::from_millis(self.random.random_range(0..LATEST_INTERRUPTION_MS)));
            self.stage.interrupt_reconfiguration();
            self.stage.kill_at_once(&[], |process| process.shard.is_some());
            self.stage.repair()?;
            self.stage.finish_reconfiguration()?;
        } else {
            self.stage.command(&["layout", "apply"])?;
            self.stage.await_leavers()?;
        }
        self.stage.tidy_after_resize()?;
        self.stage.wait_while(|stage| {
            let astray =
                stage.nodes.iter().find(|it| it.status()["shard"] != it.shard.unwrap_or(0));
            Ok(astray.map(|node| format!("{} does not hold its new shard", node.name())))
        })?;
        Ok(format!("to {shards} shards of {replicas}"))
    }

    pub(super) fn cancel_resize(&mut self) -> Result<String> {
        let (count, shards) = (self.stage.nodes.len(), self.stage.shards());
        (0..count / usize::from(shards)).try_for_each(|_| self.stage.add_node(shards))?;
        let applying = self.stage.begin_command(&["layout", "apply"])?;
        let absent = self.stage.nodes.split_off(count);
        self.stage.wait_while(|_| {
            let waits = fs::read_to_string(&applying.output)?.contains("nodes are ready");
            Ok((!waits)
                .then(|| format!("`layout apply` waits for nobody; see {:?}", applying.output)))
        })?;
        self.expect_service("while a reconfiguration waited for new nodes")?;
        drop(applying);
        self.stage.command(&["layout", "cancel"])?;
        let done = format!("without {}", names(&absent).join(", "));
        absent.into_iter().try_for_each(|node| self.stage.retire(node)).map(|()| done)
    }

    /// The judge holds this export to the same promises as any other: it has all that was seen.
    pub(super) fn export_without_nodes(&mut self) -> Result<String> {
        let ending = if self.random.random() { Act::Stop } else { Act::Kill };
        self.stage.act(ending, &names(&self.stage.nodes))?;
        self.clients()?.export()?;
        Ok(format!("{ending:?} every node").to_lowercase())
    }
}
