//! Changing the layout while faults strike, as an operator would: by running the command.

use std::collections::BTreeMap;

use anyhow::Result;

use super::{LANES, Process, Stage};

/// Each node's shard, and the number of lanes.
pub(super) type Layout = (BTreeMap<String, Option<u16>>, Option<usize>);

impl Stage {
    /// How many shards the listed nodes hold.
    pub fn shards(&self) -> u16 {
        self.nodes.iter().filter_map(|node| node.shard).max().map_or(0, |last| last + 1)
    }

    /// Begins a reconfiguration that gives every node the next shard, or kills the command of an
    /// unfinished one and runs it again. So all must load other slots and take other ids, while
    /// their configuration files grow stale, and the same processes stay each other's siblings.
    pub fn begin_rotation(&mut self) -> Result<()> {
        if self.applying.is_none() {
            self.earlier_layouts.push(self.layout());
            let shards = self.shards();
            let held = self.nodes.iter_mut().filter_map(|node| node.shard.as_mut());
            held.for_each(|shard| *shard = (*shard + 1) % shards);
            self.take_next_lanes();
        }
        self.apply_layout()
    }

    /// Lists and starts the nodes for so many shards and replicas. It keeps as many nodes as it can.
    pub fn prepare_resize(&mut self, shards: u16, replicas: u16) -> Result<()> {
        let count = usize::from(shards * replicas);
        self.earlier_layouts.push(self.layout());
        self.take_next_lanes();
        self.leaving.extend(self.nodes.split_off(count.min(self.nodes.len())));
        for index in 0..shards * replicas {
            match self.nodes.get_mut(usize::from(index)) {
                Some(node) => node.shard = Some(index / replicas),
                None => self.add_node(index / replicas)?,
            }
        }
        self.connect_new_processes()?;
        self.repair()
    }

    fn layout(&self) -> Layout {
        let nodes = self.nodes.iter().map(|node| (node.name().to_owned(), node.shard));
        (nodes.collect(), self.lanes.last().copied())
    }

    fn take_next_lanes(&mut self) {
        let next = LANES[self.lanes.len() % LANES.len()];
        self.lanes.extend(self.shape.change_lanes.then_some(next));
    }

    /// Runs `layout apply` for the nodes that are listed, after killing one that still runs.
    pub fn apply_layout(&mut self) -> Result<()> {
        self.applying = None;
        let mut words = vec!["layout", "apply"];
        // With `--balance`, the command refuses to go back to a layout that the ledger has had.
        let is_new = !self.earlier_layouts.contains(&self.layout());
        words.extend((self.shape.change_lanes && is_new).then_some("--balance"));
        self.applying = Some(self.begin_command(&words)?);
        Ok(())
    }

    /// Kills `layout apply`, and leaves its reconfiguration unfinished.
    pub fn interrupt_reconfiguration(&mut self) {
        self.applying.as_mut().map(|running| running.child.kill());
    }

    /// Sees the reconfiguration through, if there is one. A command that a fault made fail is
    /// repeated.
    pub fn finish_reconfiguration(&mut self) -> Result<()> {
        self.wait_while(|stage| {
            let Some(running) = &mut stage.applying else { return Ok(None) };
            let problem = format!("a reconfiguration is unfinished; see {:?}", running.output);
            match running.child.try_wait()? {
                Some(status) if status.success() => return Ok(None),
                Some(_) => stage.apply_layout()?,
                None => {}
            }
            Ok(Some(problem))
        })?;
        self.applying = None;
        Ok(())
    }

    /// Waits for the nodes that a finished reconfiguration has left out to exit by themselves.
    pub fn await_leavers(&mut self) -> Result<()> {
        self.wait_while(|stage| first_to_stay(&mut stage.leaving))
    }

    /// Does what follows a resize: deletes the nodes that left, and hands out the new file.
    pub fn tidy_after_resize(&mut self) -> Result<()> {
        std::mem::take(&mut self.leaving).into_iter().try_for_each(|node| self.retire(node))?;
        self.hand_out_configs()
    }
}

/// Names one of these processes that has not exited yet.
pub(super) fn first_to_stay<'a>(
    processes: impl IntoIterator<Item = &'a mut Process>,
) -> Result<Option<String>> {
    for process in processes {
        if !process.has_left()? {
            return Ok(Some(format!("{} has not exited", process.name())));
        }
    }
    Ok(None)
}
