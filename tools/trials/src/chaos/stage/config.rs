//! The configuration files: one for clients, and one for each process, which names its links.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ledgerline_local::BUCKET;

use super::network::Link;
use super::{Process, Stage, loopback};

/// Frequent checkpoints put more of them in the way of faults.
const USUAL_TUNING: [&str; 3] = ["checkpoint_interval_ms = 2000", "memory_mib = 1024", "cores = 2"];

impl Stage {
    /// The file of clients and commands.
    pub fn config_file(&self) -> PathBuf {
        self.trial.dir.join("ledgerline.toml")
    }

    /// Gives every process the links that it lacks, and each new one its file.
    pub fn connect_new_processes(&mut self) -> Result<()> {
        self.may_bypass_relays = true;
        let mut targets: Vec<_> = self.processes().map(|process| process.mesh_port).collect();
        targets.push(self.servers.s3.port);
        let brokers: Vec<_> = self.servers.brokers.iter().map(|broker| broker.port).collect();
        for process in self.nodes.iter_mut().chain(&mut self.log_servers) {
            if process.links.is_empty() {
                let links = Link::open_to_brokers(&brokers, &self.runtime)?;
                process.links.extend(brokers.iter().copied().zip(links));
            }
            for &port in &targets {
                if let Entry::Vacant(entry) = process.links.entry(port) {
                    entry.insert(Link::open(port, &self.runtime)?);
                }
            }
        }
        let mut new = self.processes().filter(|process| !process.config_file().exists());
        new.try_for_each(|it| replace(&it.config_file(), self.config(Some((it, it)))))
    }

    /// Gives every process, and the clients, a file that lists the present nodes and log servers.
    pub fn hand_out_configs(&self) -> Result<()> {
        self.hand_out_clients_config()?;
        self.processes().try_for_each(|it| replace(&it.config_file(), self.config(Some((it, it)))))
    }

    /// Does so for the clients alone, which leaves the processes with stale files.
    pub fn hand_out_clients_config(&self) -> Result<()> {
        replace(&self.config_file(), self.config(None))
    }

    /// The configuration of clients, or else of a process that runs in the place of another. That
    /// other is the process itself, unless it is a twin.
    pub(super) fn config(&self, own: Option<(&Process, &Process)>) -> String {
        let dialled = |port: u16| loopback(own.map_or(port, |(_, place)| place.links[&port].port));
        let store = dialled(self.servers.s3.port);
        let mut text = format!(
            "[checkpoints]\nurl = 's3://{BUCKET}/ledger'\nendpoint = 'http://{store}'\nanonymous = true\n\
             [tuning]\n{}\n[order_log]\nlanes = {}\nreplication = {}\n",
            self.tuning().join("\n"),
            self.lanes[self.lanes.len() - 1],
            self.log_servers.len(),
        );
        if self.shape.brokers > 0 {
            _ = writeln!(
                text,
                "[kafka]\nbrokers = {:?}\nreplication = {}\nallow_event_loss_on_power_cut = {}",
                Vec::from_iter(self.servers.brokers.iter().map(|broker| dialled(broker.port))),
                self.shape.brokers.min(3),
                self.shape.unsynced_sources,
            );
        }
        for listed in self.processes() {
            let (process, address) = match own {
                Some((own, _)) if own.name() == listed.name() => (own, loopback(own.mesh_port)),
                _ => (listed, dialled(listed.mesh_port)),
            };
            _ = match listed.shard {
                Some(shard) => writeln!(text, "[[nodes]]\nshard = {shard}\nmesh = '{address}'"),
                None => writeln!(text, "[[log_servers]]\naddress = '{address}'"),
            };
            let (name, dir) = (process.name(), process.dir.file_name().unwrap_or_default());
            let http = loopback(process.http_port);
            _ = writeln!(text, "name = '{name}'\ndir = {dir:?}\nhttp = '{http}'");
            if self.shape.serves_topics && listed.shard.is_some() {
                _ = writeln!(text, "kafka = '{}'", loopback(process.kafka_port));
            }
            text.extend(self.zone_of(listed).map(|zone| format!("zone = 'zone-{zone}'\n")));
        }
        text
    }

    /// Of the lines that set one name, the last counts.
    fn tuning(&self) -> Vec<&str> {
        let name = |line: &str| line.split('=').next().map(|name| name.trim().to_owned());
        let lines = USUAL_TUNING.into_iter().chain(self.shape.tuning.iter().map(String::as_str));
        BTreeMap::from_iter(lines.map(|line| (name(line), line))).into_values().collect()
    }
}

/// A command may be reading the file at any moment.
fn replace(file: &Path, text: String) -> Result<()> {
    let draft = file.with_extension("draft");
    fs::write(&draft, text)?;
    Ok(fs::rename(draft, file)?)
}
