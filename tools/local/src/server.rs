//! Kafka's brokers and controllers, and S3Proxy, as [`Service`]s.
//!
//! A server's folder holds only what can be made again: every start rewrites its settings, and
//! formats its data folder if that is empty. So a wiped broker rejoins. The mend keeps Kafka from
//! electing it over a replica that has more.

use std::ffi::OsString;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_security::{Blocking, TestFiles};

use crate::child::Child;
use crate::jars::{self, Jars, S3PROXY};
use crate::service::Service;
use crate::{secured, settings};

/// The bucket that an S3 server starts with. Any credentials open it.
pub const BUCKET: &str = "ledgerline";

/// "ledgerline-local" in base 64. It is fixed, so that separate machines need not agree on one.
const KAFKA_CLUSTER_ID: &str = "bGVkZ2VybGluZS1sb2NhbA";
/// Java compiles this as it starts, so a machine needs nothing beside Java and the jars.
const S3_LAUNCHER: &str = "SyncedS3Proxy.java";
/// In the server's folder, while Kafka formats its data folder.
const FORMAT_ARGUMENTS: &str = "format.arguments";
/// In the data folder, beside Kafka's own files. It names the version that formatted the folder.
const VERSION_FILE: &str = "ledgerline-kafka-version";
pub(crate) const LOOPBACK: &str = "127.0.0.1";
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a server does.
#[derive(Clone, Debug)]
pub enum Role {
    /// A Kafka controller.
    Controller {
        /// Its place in `controllers`.
        id: u32,
        /// Every controller's `host:port`, in the same order on every server.
        controllers: Vec<String>,
    },
    /// A Kafka broker.
    Broker {
        /// Its number, from 0, which is also its id in Kafka.
        id: u32,
        /// Every controller's `host:port`, in the same order on every server.
        controllers: Vec<String>,
        /// How many brokers there are. A broker serves once it sees them all.
        brokers: u32,
    },
    /// S3Proxy, keeping its objects as files, which are synced before it answers.
    S3,
}

/// How much of the machine a server takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// Tuned for throughput and short pauses.
    Full,
    /// Few threads, a small heap and a quick start, for tests.
    Small,
    /// Kafka's own defaults, and the Java options of its start script, for comparison.
    Untuned,
}

/// One Java server on this machine.
#[derive(Clone, Debug)]
pub struct Server {
    /// What it does.
    pub role: Role,
    /// The name by which others reach it. Unless that is loopback, it listens on every interface.
    pub host: String,
    /// The port at which others reach it.
    pub port: u16,
    /// The port that a broker listens on, if a relay has the other.
    pub port_behind_relay: Option<u16>,
    /// How many of the other brokers a broker may serve without.
    pub absent_brokers: u32,
    /// Further variables for its process.
    pub environment: Vec<(&'static str, PathBuf)>,
    /// Its folder, as an absolute path.
    pub dir: PathBuf,
    /// How much of the machine it takes.
    pub size: Size,
    /// A version of Kafka, such as `4.4`, in place of the one that `LEDGERLINE_KAFKA` chooses.
    pub version: Option<&'static str>,
    /// Further `name=value` settings, which override ours.
    pub settings: Vec<String>,
    /// Makes a broker ask for TLS and a login. Its controllers need the same files.
    pub secured: Option<TestFiles>,
}

impl Server {
    /// Its `host:port`.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// The folder for its logs of records, or its buckets.
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Whether a Kafka server has never run on its data folder.
    pub fn is_empty(&self) -> bool {
        let entries = fs::read_dir(self.data_dir()).into_iter().flatten().flatten();
        let mut logs = entries.filter(|it| it.path().is_dir() && it.file_name() != "lost+found");
        !self.data_dir().join("meta.properties").exists() || logs.next().is_none()
    }

    /// The version that a Kafka server must stay with, since an older one cannot read its metadata.
    pub fn version_needed(&self) -> Option<&'static str> {
        // A folder without the file is from a release of ours that ran 4.4.
        let version = fs::read_to_string(self.data_dir().join(VERSION_FILE));
        let is_newer = !self.is_empty() && version.map_or(true, |it| it.starts_with("4.4"));
        (is_newer && jars::chosen_kafka().is_none()).then_some("4.4")
    }

    /// Whether this is a broker that Kafka could elect with an empty disk, though it is mended.
    pub fn may_erase_its_peers(&self) -> bool {
        let has_peers = matches!(self.role, Role::Broker { brokers: 2.., .. });
        has_peers && self.kafka_version() == "3.9" && self.is_empty()
    }

    /// Whether Kafka was asked for as Apache publishes it, so that a ledger on it must accept the risk.
    pub fn is_unmended(&self) -> bool {
        self.kafka_version().ends_with("-unmended")
    }

    fn kafka_version(&self) -> String {
        let fixed = self.version.or_else(|| self.version_needed()).map(String::from);
        fixed.or_else(jars::chosen_kafka).unwrap_or_else(|| jars::DEFAULT_KAFKA.into())
    }

    pub(crate) fn listen_host(&self) -> &'static str {
        if [LOOPBACK, "localhost"].contains(&self.host.as_str()) { LOOPBACK } else { "0.0.0.0" }
    }

    pub(crate) fn listen_port(&self) -> u16 {
        self.port_behind_relay.unwrap_or(self.port)
    }

    fn properties_file(&self) -> PathBuf {
        self.dir.join("server.properties")
    }

    fn java(&self) -> Result<Command> {
        let jars = Jars::locate()?;
        let (mut command, property, file, logging) = match self.role {
            Role::S3 => (jars.java(&S3PROXY)?, "logback", "logback.xml", settings::S3PROXY_LOGGING),
            _ => {
                let java = jars.java_with_kafka_of(&self.kafka_version())?;
                (java, "log4j2", "log4j2.properties", settings::KAFKA_LOGGING)
            }
        };
        fs::write(self.dir.join(file), logging)?;
        command.current_dir(&self.dir).arg(format!("-D{property}.configurationFile={file}"));
        Ok(command)
    }

    /// Kafka does not sync all that it writes here, and cannot start if a power cut tears any of it.
    fn format(&self) -> Result<()> {
        let data = self.data_dir();
        fs::create_dir_all(&data).with_context(|| format!("can't create {}", data.display()))?;
        for remnant in ["meta.properties", "bootstrap.checkpoint"].map(|name| data.join(name)) {
            if remnant.exists() {
                fs::remove_file(remnant)?;
            }
        }
        fs::write(data.join(VERSION_FILE), self.kafka_version())?;
        let users = self.secured.as_ref().filter(|_| matches!(self.role, Role::Controller { .. }));
        let users = users.map(secured::format_arguments).transpose()?.unwrap_or_default();
        // Java expands such a file only up to the main class, so that has to be in it.
        let arguments = self.dir.join(FORMAT_ARGUMENTS);
        write_privately(&arguments, &format!("kafka.tools.StorageTool format\n{users}"))?;
        let mut command = self.java()?;
        command
            .args(["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", &format!("@{FORMAT_ARGUMENTS}")])
            .args(["--cluster-id", KAFKA_CLUSTER_ID, "--config"])
            .arg(self.properties_file())
            .stdin(Stdio::null());
        let output = Child::output(&mut command);
        fs::remove_file(arguments)?;
        let output = output.context("can't run `java`; Kafka needs Java 17 or newer")?;
        ensure!(
            output.status.success(),
            "Kafka could not format {}:\n{}{}",
            self.data_dir().display(),
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr)
        );
        jars::sync_folder(&data)?;
        Ok(fs::File::open(&self.dir)?.sync_all()?)
    }

    /// Sends `request`, and returns the first `N` bytes of the answer.
    fn probe<const N: usize>(&self, request: &[u8]) -> Result<[u8; N]> {
        let mut socket = self.connect()?;
        socket.write_all(request)?;
        let mut answer = [0; N];
        socket.read_exact(&mut answer)?;
        Ok(answer)
    }

    fn connect(&self) -> Result<Box<dyn Blocking>> {
        const SASL_HANDSHAKE: i16 = 17;
        const SASL_AUTHENTICATE: i16 = 36;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.listen_port()));
        let socket = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
        socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
        let (Some(files), Role::Broker { .. }) = (&self.secured, &self.role) else {
            return Ok(Box::new(socket));
        };
        let mut socket = files.client().connector()?.secure_blocking(socket, &self.address())?;
        let keys = [SASL_HANDSHAKE, SASL_AUTHENTICATE];
        for (api_key, body) in keys.into_iter().zip(secured::login_bodies(files)?) {
            exchange(&mut socket, &kafka_request(api_key, 1, &body))?;
        }
        Ok(socket)
    }

    /// Sends a broker a request that is safe to repeat, until it answers.
    #[cfg(feature = "harness")]
    pub(crate) fn ask(&self, api_key: i16, version: i16, body: &[u8]) -> Result<Vec<u8>> {
        let ask = || exchange(&mut self.connect()?, &kafka_request(api_key, version, body));
        (0..60).find_map(|_| ask().ok()).map_or_else(ask, Ok)
    }
}

fn write_privately(path: &Path, text: &str) -> Result<()> {
    let mut private = fs::File::options();
    private.write(true).create(true).truncate(true).mode(0o600);
    Ok(private.open(path)?.write_all(text.as_bytes())?)
}

fn exchange(socket: &mut Box<dyn Blocking>, request: &[u8]) -> Result<Vec<u8>> {
    socket.write_all(request)?;
    let (mut length, mut answer) = ([0; 4], Vec::new());
    socket.read_exact(&mut length)?;
    socket.take(u32::from_be_bytes(length).into()).read_to_end(&mut answer)?;
    Ok(answer)
}

/// A Kafka request with correlation id 0 and no client id.
fn kafka_request(api_key: i16, version: i16, body: &[u8]) -> Vec<u8> {
    let header = [&api_key.to_be_bytes()[..], &version.to_be_bytes(), &[0; 4], &[0xff; 2]].concat();
    let length = (header.len() + body.len()) as u32;
    [&length.to_be_bytes()[..], &header, body].concat()
}

impl Service for Server {
    fn name(&self) -> String {
        match self.role {
            Role::Controller { id, .. } => format!("controller-{id}"),
            Role::Broker { id, .. } => format!("broker-{id}"),
            Role::S3 => "s3".to_owned(),
        }
    }

    fn dir(&self) -> &Path {
        &self.dir
    }

    fn ports(&self) -> Vec<u16> {
        vec![self.listen_port()]
    }

    fn signature(&self) -> Vec<OsString> {
        let main: &[&str] = match self.role {
            Role::S3 => &["--properties"],
            _ => &["kafka.Kafka"],
        };
        main.iter().map(OsString::from).chain([self.properties_file().into()]).collect()
    }

    fn prepare(&self) -> Result<Command> {
        write_privately(&self.properties_file(), &settings::properties(self)?)?;
        match self.role {
            Role::S3 => fs::create_dir_all(self.data_dir().join(BUCKET))?,
            _ if self.is_empty() => self.format()?,
            _ => {}
        }
        let mut command = self.java()?;
        command.args(settings::java_options(self)).envs(self.environment.clone());
        if matches!(self.role, Role::S3) {
            fs::write(self.dir.join(S3_LAUNCHER), include_str!("SyncedS3Proxy.java"))?;
            command.arg(S3_LAUNCHER);
        }
        Ok(command)
    }

    fn is_serving(&self) -> bool {
        const METADATA: i16 = 3;
        const API_VERSIONS: i16 = 18;
        match self.role {
            Role::Controller { .. } => {
                self.probe::<8>(&kafka_request(API_VERSIONS, 0, &[])).is_ok()
            }
            // Asked about no topics, it answers: length, correlation id, throttle, broker count.
            Role::Broker { brokers, .. } => (self
                .probe::<16>(&kafka_request(METADATA, 4, &[0; 5])))
            .is_ok_and(|[.., a, b, c, d]| {
                u32::from_be_bytes([a, b, c, d]) + self.absent_brokers >= brokers
            }),
            Role::S3 => self.probe(b"GET / HTTP/1.0\r\n\r\n").is_ok_and(|start| &start == b"HTTP/"),
        }
    }
}
