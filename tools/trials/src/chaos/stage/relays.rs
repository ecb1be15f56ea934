//! Keeping every connection between processes on a relay, without which a cut link cuts nothing.
//!
//! A process that hears of a new node or log server from the ledger calls it directly. So does the
//! node that created the lanes, once `order-log apply` has replaced the addresses of its relays.

use std::fs;

use anyhow::{Result, ensure};

use super::{Process, Stage};

impl Stage {
    /// Restarts every process with new relays, if the ledger's members have changed since the last
    /// time. It ends every fault first.
    pub fn return_to_relays(&mut self) -> Result<()> {
        if !self.may_bypass_relays {
            return Ok(());
        }
        self.repair()?;
        self.await_recovery()?;
        self.kill_at_once(&[], |_| true);
        for node in &mut self.nodes {
            let to_log = self.log_servers.iter().filter_map(|it| node.links.remove(&it.mesh_port));
            self.former_links.extend(to_log);
        }
        self.nodes.iter_mut().chain(&mut self.log_servers).for_each(|it| it.links.clear());
        self.connect_new_processes()?;
        self.hand_out_configs()?;
        self.may_bypass_relays = false;
        self.repair()?;
        self.await_recovery()
    }

    /// Fails if a process has a connection to another that no relay carries.
    pub(super) fn check_relays(&self) -> Result<()> {
        let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
        for process in self.processes() {
            let ports = called_ports(process, &table);
            for other in self.processes().filter(|it| it.name() != process.name()) {
                let (from, to) = (process.name(), other.name());
                ensure!(
                    !ports.contains(&other.mesh_port),
                    "{from} calls {to} directly, so `chaos` cannot break that link"
                );
            }
        }
        Ok(())
    }
}

/// The far ports of a process's sockets, by the kernel's table of all sockets.
fn called_ports(process: &Process, table: &str) -> Vec<u16> {
    let files = process.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
    let files = files.into_iter().flatten().flatten().flat_map(|it| fs::read_link(it.path()));
    let files: Vec<_> = files.map(|target| target.into_os_string()).collect();
    let port_of = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let port = u16::from_str_radix(columns.get(2)?.split_once(':')?.1, 16).ok()?;
        files.contains(&format!("socket:[{}]", columns.get(9)?).into()).then_some(port)
    };
    table.lines().filter_map(port_of).collect()
}
