//! The servers of one cluster on one machine, and which port and folder each gets.

use std::path::Path;

use ledgerline_security::TestFiles;

use crate::server::{LOOPBACK, Role, Server, Size};
use crate::service::Service;

/// Brokers, their controllers and an S3 server, on consecutive loopback ports in that order.
#[derive(Clone, Debug)]
pub struct Servers {
    /// The brokers, by id.
    pub brokers: Vec<Server>,
    /// Three controllers for three brokers or more, so that any one process can fail; else one.
    pub controllers: Vec<Server>,
    /// The S3 server.
    pub s3: Server,
}

impl Servers {
    /// How many ports [`Servers::new`] takes.
    pub fn port_count(brokers: u16) -> u16 {
        brokers + controller_count(brokers) + 1
    }

    /// Lays out the servers, each in a folder of its own name under the absolute path `dir`.
    pub fn new(dir: &Path, brokers: u16, port_base: u16, size: Size) -> Self {
        let server = |role, port| {
            let host = LOOPBACK.to_owned();
            let server = Server {
                role,
                host,
                port,
                dir: dir.into(),
                size,
                version: None,
                settings: Vec::new(),
                secured: None,
                port_behind_relay: None,
                absent_brokers: 0,
                environment: Vec::new(),
            };
            Server { dir: dir.join(server.name()), ..server }
        };
        let controller_ports = port_base + brokers..port_base + brokers + controller_count(brokers);
        let controllers: Vec<String> =
            controller_ports.clone().map(|port| format!("{LOOPBACK}:{port}")).collect();
        let broker =
            |id| Role::Broker { id, controllers: controllers.clone(), brokers: brokers.into() };
        let controller = |id| Role::Controller { id, controllers: controllers.clone() };
        Self {
            brokers: (0..brokers).map(|id| server(broker(id.into()), port_base + id)).collect(),
            s3: server(Role::S3, controller_ports.end),
            controllers: (0..)
                .zip(controller_ports)
                .map(|(id, port)| server(controller(id), port))
                .collect(),
        }
    }

    /// Keeps only the first `count` controllers.
    pub fn keep_controllers(&mut self, count: usize) {
        self.controllers.truncate(count);
        for server in self.brokers.iter_mut().chain(&mut self.controllers) {
            if let Role::Broker { controllers, .. } | Role::Controller { controllers, .. } =
                &mut server.role
            {
                controllers.truncate(count);
            }
        }
    }

    /// Makes the brokers ask for TLS and a login, as [`KAFKA_USER`](crate::KAFKA_USER).
    pub fn secure(&mut self, files: &TestFiles) {
        for server in self.brokers.iter_mut().chain(&mut self.controllers) {
            server.secured = Some(files.clone());
        }
    }

    /// Every server.
    pub fn all(&self) -> Vec<Server> {
        self.brokers.iter().chain(&self.controllers).chain([&self.s3]).cloned().collect()
    }

    /// The brokers' addresses, as Kafka clients take them: `host:port,host:port`.
    pub fn bootstrap(&self) -> String {
        self.brokers.iter().map(Server::address).collect::<Vec<_>>().join(",")
    }

    /// The S3 server's URL.
    pub fn s3_endpoint(&self) -> String {
        format!("http://{}", self.s3.address())
    }
}

fn controller_count(brokers: u16) -> u16 {
    if brokers >= 3 { 3 } else { brokers.min(1) }
}
