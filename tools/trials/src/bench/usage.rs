//! The CPU time and memory of the ledger's processes, and of the load itself, from `/proc`.
//!
//! The list of processes is read again for each sample, as a fault may replace one in mid-run.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Linux counts CPU time for user space in hundredths of a second on every architecture.
const TICK_US: f64 = 10_000.0;

/// What all processes of one role used together in the measured seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Usage {
    pub processes: usize,
    pub cores: f64,
    /// For nodes this covers all replicas.
    pub cpu_us_per_event: f64,
    /// The highest sum of their peak resident sizes, since they started.
    pub peak_memory_mib: u64,
}

#[derive(Deserialize)]
struct Cluster {
    processes: Vec<Process>,
}

#[derive(Deserialize)]
struct Process {
    role: String,
    pid: Option<u32>,
}

pub(super) struct UsageMeter {
    cluster_file: Option<PathBuf>,
    /// The time and the count of results, at the first sample and at the last.
    span: Option<[(Instant, u64); 2]>,
    ticks_by_pid: HashMap<u32, u64>,
    ticks_and_usage_by_role: BTreeMap<String, (u64, Usage)>,
}

impl UsageMeter {
    pub fn new(cluster_file: Option<PathBuf>) -> UsageMeter {
        let (ticks_by_pid, ticks_and_usage_by_role) = Default::default();
        UsageMeter { cluster_file, span: None, ticks_by_pid, ticks_and_usage_by_role }
    }

    pub fn sample(&mut self, results: u64) -> Result<()> {
        let mut living: BTreeMap<String, (usize, u64)> = BTreeMap::new();
        for Process { role, pid } in self.processes()? {
            let Some((pid, (ticks, peak_kib))) = pid.zip(pid.and_then(read_process)) else {
                continue;
            };
            // A process that appears after the first sample has used all its time since then.
            let at_first_sight = if self.span.is_some() { 0 } else { ticks };
            let before = self.ticks_by_pid.insert(pid, ticks).unwrap_or(at_first_sight);
            self.ticks_and_usage_by_role.entry(role.clone()).or_default().0 +=
                ticks.saturating_sub(before);
            let (count, memory_kib) = living.entry(role).or_default();
            *count += 1;
            *memory_kib += peak_kib;
        }
        for (role, (count, memory_kib)) in living {
            let (_, usage) = self.ticks_and_usage_by_role.entry(role).or_default();
            usage.processes = usage.processes.max(count);
            usage.peak_memory_mib = usage.peak_memory_mib.max(memory_kib >> 10);
        }
        let now = (Instant::now(), results);
        self.span.get_or_insert([now; 2])[1] = now;
        Ok(())
    }

    pub fn finish(self) -> BTreeMap<String, Usage> {
        let Some([(start, before), (end, after)]) = self.span.filter(|span| span[0].1 < span[1].1)
        else {
            return BTreeMap::new();
        };
        let roles = self.ticks_and_usage_by_role.into_iter().map(|(role, (ticks, usage))| {
            let cpu_us = ticks as f64 * TICK_US;
            let cores = cpu_us / (end - start).as_micros() as f64;
            (role, Usage { cores, cpu_us_per_event: cpu_us / (after - before) as f64, ..usage })
        });
        roles.collect()
    }

    fn processes(&self) -> Result<Vec<Process>> {
        let mut processes = vec![Process { role: "load".into(), pid: Some(std::process::id()) }];
        if let Some(path) = &self.cluster_file {
            let read = || anyhow::Ok(serde_json::from_slice::<Cluster>(&fs::read(path)?)?);
            let cluster = read().with_context(|| format!("cannot read {}", path.display()))?;
            processes.extend(cluster.processes);
        }
        Ok(processes)
    }
}

/// A living process's CPU ticks, and its peak resident size in KiB.
fn read_process(pid: u32) -> Option<(u64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let peak_kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((ticks, peak_kib))
}
