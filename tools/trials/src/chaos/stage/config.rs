//! The configuration files: one for clients, and one for each process, which names its links.

use std::fmt::Write;
use std::path::PathBuf;

use ledgerline_local::BUCKET;

use super::log_servers::LogServer;
use super::network::Link;
use super::node::{Node, Process};
use super::{LANES, Stage, loopback};

/// Frequent checkpoints put more of them in the way of faults.
const USUAL_TUNING: [&str; 3] = ["checkpoint_interval_ms = 2000", "memory_mib = 1024", "cores = 2"];

impl Stage {
    pub(super) fn config_file(&self) -> PathBuf {
        self.trial.dir.join("ledgerline.toml")
    }

    /// The configuration of a process that runs as the node of that index, or else that of clients.
    pub(super) fn config(&self, own: Option<(usize, &Process)>) -> String {
        let links = own.map(|(index, _)| &self.nodes[index].to_log_servers[..]);
        self.all_but_order_log(own) + &self.order_log_config(links, None)
    }

    pub(super) fn log_server_config(&self, index: usize) -> String {
        let links = &self.log_servers[index].to_peers;
        self.all_but_order_log(None) + &self.order_log_config(Some(links), Some(index))
    }

    fn order_log_config(&self, links: Option<&[Link]>, own: Option<usize>) -> String {
        let mut text = format!("[order_log]\nlanes = {LANES}\n");
        for (index, LogServer { process, .. }) in self.log_servers.iter().enumerate() {
            let link = links.filter(|_| own != Some(index)).map(|links| &links[index]);
            let address = loopback(link.map_or(process.mesh_port, |link| link.port));
            let (name, http) = (process.name(), loopback(process.http_port));
            _ = writeln!(text, "[[log_servers]]\nname = '{name}'\ndir = '{name}'");
            _ = writeln!(text, "address = '{address}'\nhttp = '{http}'");
        }
        text
    }

    fn all_but_order_log(&self, own: Option<(usize, &Process)>) -> String {
        let links = own.map(|(index, _)| &self.nodes[index]);
        let store = loopback(links.map_or(self.servers.s3.port, |node| node.to_store.port));
        let brokers = self.servers.brokers.iter().enumerate().map(|(index, broker)| {
            loopback(links.map_or(broker.port, |node| node.to_brokers[index].port))
        });
        let mut text = format!(
            "[checkpoints]\nurl = 's3://{BUCKET}/ledger'\nendpoint = 'http://{store}'\nanonymous = true\n\
             [kafka]\nbrokers = {:?}\nreplication = {}\nallow_event_loss_on_power_cut = {}\n\
             [tuning]\n{}\n",
            brokers.collect::<Vec<_>>(),
            self.shape.brokers.min(3),
            self.shape.unsynced_sources,
            self.tuning().join("\n"),
        );
        for (index, Node { shard, process, .. }) in self.nodes.iter().enumerate() {
            let (process, mesh_port) = match own {
                Some((own, process)) if own == index => (process, process.mesh_port),
                _ => (process, links.map_or(process.mesh_port, |node| node.to_peers[index].port)),
            };
            let (name, dir) = (process.name(), process.dir.file_name().unwrap_or_default());
            let (mesh, http) = (loopback(mesh_port), loopback(process.http_port));
            let shard = (shard + self.shard_shift) % self.shape.shards;
            _ = writeln!(text, "[[nodes]]\nname = '{name}'\nshard = {shard}\ndir = {dir:?}");
            _ = writeln!(text, "mesh = '{mesh}'\nhttp = '{http}'");
        }
        text
    }

    fn tuning(&self) -> Vec<&str> {
        let name = |line: &str| line.split('=').next().map(|name| name.trim().to_owned());
        let given = self.shape.tuning.iter().map(String::as_str);
        let usual = USUAL_TUNING.into_iter();
        let usual = usual.filter(|usual| given.clone().all(|line| name(line) != name(usual)));
        usual.chain(given.clone()).collect()
    }
}
