//! A log server as a background process: this same executable, running `log-server`.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use ledgerline_config::LogServerConfig;
use ledgerline_local::Service;
use ledgerline_security::TestFiles;

use super::node::{answers_ok, this_executable};

/// A log server mostly waits for its disk, and more threads would only wake one another.
const IO_THREADS: usize = 2;

pub struct LogServer {
    pub name: String,
    pub zone: Option<String>,
    pub dir: PathBuf,
    pub config_file: PathBuf,
    pub http: SocketAddr,
    pub address: SocketAddr,
    pub secured: Option<TestFiles>,
}

impl LogServer {
    pub fn config(&self) -> LogServerConfig {
        LogServerConfig {
            name: self.name.clone(),
            zone: self.zone.clone(),
            dir: self.name.clone().into(),
            address: self.address.to_string(),
            http: self.http.to_string(),
        }
    }
}

impl Service for LogServer {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn dir(&self) -> &Path {
        &self.dir
    }

    fn ports(&self) -> Vec<u16> {
        vec![self.http.port(), self.address.port()]
    }

    fn signature(&self) -> Vec<OsString> {
        let (config_file, name) = (self.config_file.clone().into(), self.name().into());
        vec!["log-server".into(), "--config".into(), config_file, "--name".into(), name]
    }

    fn prepare(&self) -> Result<Command> {
        let mut command = this_executable()?;
        command.env("TOKIO_WORKER_THREADS", IO_THREADS.to_string());
        Ok(command)
    }

    /// Whether it counts in its lanes depends on the others, and is waited for once all run.
    fn is_serving(&self) -> bool {
        answers_ok(self.http, self.secured.as_ref(), "/healthz")
    }
}
