//! A node as a background process: this same executable, running `node`.

use std::ffi::OsString;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_config::NodeConfig;
use ledgerline_local::{Service, find};
use ledgerline_runtime::poison;
use ledgerline_security::TestFiles;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Node {
    pub name: String,
    pub shard: u16,
    pub zone: Option<String>,
    pub dir: PathBuf,
    pub config_file: PathBuf,
    pub http: SocketAddr,
    pub mesh: SocketAddr,
    pub kafka: Option<SocketAddr>,
    pub secured: Option<TestFiles>,
    /// The route that tells whether it serves.
    pub probe: &'static str,
    /// The size of its tokio runtime. By default each node would start a thread for every core of
    /// the machine.
    pub io_threads: usize,
}

pub fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// A command that runs this executable again, so that it has the same application.
pub fn this_executable() -> Result<Command> {
    Ok(Command::new(std::env::current_exe().context("can't find this program's own file")?))
}

impl Node {
    /// Whether it is known to run another file than this process, as after a rebuild.
    pub fn runs_another_file(&self) -> bool {
        let file_of = |pid| fs::metadata(format!("/proc/{pid}/exe")).map(|it| (it.dev(), it.ino()));
        let files = find(self).map(|it| (file_of(it.pid()), file_of(std::process::id())));
        matches!(files, Some((Ok(its), Ok(own))) if its != own)
    }

    pub fn config(&self) -> NodeConfig {
        NodeConfig {
            name: self.name.clone(),
            shard: self.shard,
            zone: self.zone.clone(),
            dir: self.name.clone().into(),
            mesh: Some(self.mesh.to_string()),
            http: self.http.to_string(),
            kafka: self.kafka.map(|address| address.to_string()),
        }
    }
}

/// Whether a `GET` of this route gets a 200.
pub fn answers_ok(http: SocketAddr, secured: Option<&TestFiles>, route: &str) -> bool {
    get(http, secured, route).is_ok_and(|answer| answer.split(' ').nth(1) == Some("200"))
}

/// The whole answer to a `GET`, from its status line on.
fn get(http: SocketAddr, secured: Option<&TestFiles>, route: &str) -> Result<String> {
    let socket = TcpStream::connect_timeout(&http, PROBE_TIMEOUT)?;
    socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
    let tls = secured.map(|files| files.client().connector()).transpose()?;
    let mut socket = tls.unwrap_or_default().secure_blocking(socket, &http.to_string())?;
    socket.write_all(format!("GET {route} HTTP/1.0\r\n\r\n").as_bytes())?;
    let mut answer = Vec::new();
    // What came before an error, such as an abrupt end of TLS, is still an answer.
    let _ = socket.read_to_end(&mut answer);
    Ok(String::from_utf8_lossy(&answer).into())
}

impl Service for Node {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn dir(&self) -> &Path {
        &self.dir
    }

    fn ports(&self) -> Vec<u16> {
        [self.http, self.mesh].iter().chain(&self.kafka).map(SocketAddr::port).collect()
    }

    fn signature(&self) -> Vec<OsString> {
        let config_file = self.config_file.clone().into();
        vec!["node".into(), "--config".into(), config_file, "--name".into(), self.name().into()]
    }

    fn prepare(&self) -> Result<Command> {
        let mut command = this_executable()?;
        command.env("TOKIO_WORKER_THREADS", self.io_threads.to_string());
        Ok(command)
    }

    fn is_serving(&self) -> bool {
        answers_ok(self.http, self.secured.as_ref(), self.probe)
    }

    fn obstacle(&self) -> Option<String> {
        let answer = get(self.http, self.secured.as_ref(), self.probe).ok()?;
        answer.contains(poison::UNREADY).then(|| poison::UNREADY.into())
    }
}
