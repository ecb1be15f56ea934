//! Real brokers and a real S3 server for one test, with faults to inject.
//!
//! Every method blocks, and panics with the server's log if it fails. Broker `n` has id `n`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use ledgerline_security::TestFiles;

use crate::{Brakes, Resource, Slowness, TempDir, acls, bring_up, find};
use crate::{Jars, Lifetime, Ports, Process, Reaper, Server, Servers, Service, Size};

/// Long enough for many tests to share two cores.
const START_PATIENCE: Duration = Duration::from_secs(300);
/// Longer than any test.
const STEADY_SESSION: Duration = Duration::from_secs(3600);

/// Chooses what a [`TestCluster`] runs.
#[derive(Debug, Default)]
pub struct TestClusterBuilder {
    brokers: u16,
    session: Option<Duration>,
    version: Option<&'static str>,
    is_slowable: bool,
    has_acls: bool,
    s3: bool,
    secured: Option<TestFiles>,
    settings: Vec<String>,
    controller_settings: Vec<String>,
}

impl TestClusterBuilder {
    /// Runs this many brokers, with one controller.
    pub fn brokers(self, brokers: u16) -> Self {
        Self { brokers, ..self }
    }

    /// Runs one broker that is never fenced, for a test that does it no harm. The usual session is
    /// so short that a busy machine can end it. Once killed, this broker cannot come back.
    pub fn steady_broker(self) -> Self {
        self.brokers(1).session(STEADY_SESSION)
    }

    /// Has the controller fence a broker only once it has been silent for this long.
    pub fn session(self, session: Duration) -> Self {
        Self { session: Some(session), ..self }
    }

    /// Runs this version of Kafka, whatever `LEDGERLINE_KAFKA` says: `3.9`, `4.2` or `4.4`.
    /// With `-unmended` after it, the jars are as Apache publishes them.
    pub fn version(self, version: &'static str) -> Self {
        Self { version: Some(version), ..self }
    }

    /// Fits the brokers with [`Brakes`], which [`TestCluster::slow_broker`] needs.
    pub fn slowable(self) -> Self {
        Self { is_slowable: true, ..self }
    }

    /// Runs an S3 server.
    pub fn s3(self) -> Self {
        Self { s3: true, ..self }
    }

    /// Makes the brokers ask for TLS and a login, as [`KAFKA_USER`](crate::KAFKA_USER).
    pub fn secured(self, files: &TestFiles) -> Self {
        Self { secured: Some(files.clone()), ..self }
    }

    /// Like [`secured`](Self::secured), and with ACLs for [`LIMITED_USER`](crate::LIMITED_USER).
    pub fn secured_with_acls(self, files: &TestFiles) -> Self {
        Self { has_acls: true, ..self.secured(files) }
    }

    /// Overrides a setting on every broker.
    pub fn setting(mut self, name: &str, value: &str) -> Self {
        self.settings.push(format!("{name}={value}"));
        self
    }

    /// Gives the controller a further setting.
    pub fn controller_setting(mut self, name: &str, value: &str) -> Self {
        self.controller_settings.push(format!("{name}={value}"));
        self
    }

    /// Starts the servers, and returns when they serve.
    pub fn start(self) -> TestCluster {
        Jars::locate().and_then(|jars| jars.fetch()).expect("Java and the jars are needed");
        let ports = Ports::reserve(Servers::port_count(self.brokers)).expect("free ports");
        let dir = TempDir::new().expect("a temporary folder");
        let mut servers = Servers::new(dir.path(), self.brokers, ports.base(), Size::Small);
        servers.keep_controllers(usize::from(self.brokers > 0));
        for server in servers.brokers.iter_mut().chain(&mut servers.controllers) {
            server.version = self.version;
        }
        for broker in &mut servers.brokers {
            broker.settings.clone_from(&self.settings);
        }
        for controller in &mut servers.controllers {
            controller.settings.extend(self.controller_settings.clone());
            controller.settings.extend(
                self.session.map(|it| format!("broker.session.timeout.ms={}", it.as_millis())),
            );
        }
        self.secured.as_ref().inspect(|files| servers.secure(files));
        if let Some(files) = self.secured.as_ref().filter(|_| self.has_acls) {
            acls::enforce(&mut servers, files).expect("the password can be read");
        }
        let fit = || Brakes::fit(&mut servers.brokers, dir.path()).expect("brakes");
        let brakes = self.is_slowable.then(fit);
        let reaper = Reaper::start().expect("a reaper");
        let cluster = TestCluster { servers, has_s3: self.s3, brakes, reaper, dir, _ports: ports };
        cluster.restart();
        cluster
    }
}

/// Servers that live as long as this value does, and never outlive the test's process.
///
/// ```no_run
/// let kafka = ledgerline_local::TestCluster::kafka(3);
/// println!("connect to {}", kafka.bootstrap());
/// kafka.wipe_broker(1);
/// kafka.restart();
/// ```
#[derive(Debug)]
pub struct TestCluster {
    servers: Servers,
    pub(crate) has_s3: bool,
    brakes: Option<Brakes>,
    reaper: Reaper,
    dir: TempDir,
    _ports: Ports,
}

impl TestCluster {
    /// A cluster of nothing, to add to.
    pub fn builder() -> TestClusterBuilder {
        TestClusterBuilder::default()
    }

    /// Starts brokers only.
    pub fn kafka(brokers: u16) -> Self {
        Self::builder().brokers(brokers).start()
    }

    /// Starts one [steady broker](TestClusterBuilder::steady_broker) only.
    pub fn steady_broker() -> Self {
        Self::builder().steady_broker().start()
    }

    /// Starts an S3 server only.
    pub fn s3() -> Self {
        Self::builder().s3().start()
    }

    /// The brokers' addresses: `host:port,host:port`.
    pub fn bootstrap(&self) -> String {
        self.servers.bootstrap()
    }

    /// The S3 server's URL. It has the bucket [`crate::BUCKET`], and takes any credentials.
    pub fn s3_endpoint(&self) -> String {
        self.servers.s3_endpoint()
    }

    /// A folder that is deleted with the cluster. A test may keep its own files there.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Adopts a test's own processes, so that they end with the cluster.
    pub fn reaper(&self) -> &Reaper {
        &self.reaper
    }

    /// A broker's description, for its address or its data folder.
    pub fn broker(&self, id: usize) -> &Server {
        &self.servers.brokers[id]
    }

    /// Ends a broker as a crash would.
    pub fn kill_broker(&self, id: usize) {
        running(self.broker(id)).kill();
    }

    /// Ends every broker and controller as a crash would, and returns their folders.
    pub fn kill_kafka(&self) -> Vec<&Path> {
        let kafka = self.servers.controllers.iter().chain(&self.servers.brokers);
        kafka.inspect(|server| running(server).kill()).map(|server| server.dir.as_path()).collect()
    }

    /// Freezes a broker.
    pub fn pause_broker(&self, id: usize) {
        running(self.broker(id)).pause_and_wait();
    }

    /// Lets a paused broker go on.
    pub fn resume_broker(&self, id: usize) {
        running(self.broker(id)).resume();
    }

    /// Slows a broker of a [slowable](TestClusterBuilder::slowable) cluster.
    pub fn slow_broker(&self, id: usize, slowness: Slowness) {
        self.brakes().apply(id, slowness).expect("the broker can be slowed");
    }

    /// Lets a slowed broker run at full speed.
    pub fn release_broker(&self, id: usize) {
        self.brakes().release(id).expect("the broker can be released");
    }

    fn brakes(&self) -> &Brakes {
        self.brakes.as_ref().expect("the cluster was built with `slowable`")
    }

    /// Lets [`LIMITED_USER`](crate::LIMITED_USER) do an operation, such as `Read`.
    pub fn grant(&self, on: Resource, operation: &str) {
        acls::set(&self.servers.brokers, on, operation, true).expect("the ACL can be created");
    }

    /// Undoes [`grant`](Self::grant).
    pub fn revoke(&self, on: Resource, operation: &str) {
        acls::set(&self.servers.brokers, on, operation, false).expect("the ACL can be deleted");
    }

    /// A running broker's process id.
    pub fn broker_pid(&self, id: usize) -> u32 {
        running(self.broker(id)).pid()
    }

    /// Kills a broker if it runs, and deletes its folder.
    pub fn wipe_broker(&self, id: usize) {
        find(self.broker(id)).inspect(|process| process.kill());
        fs::remove_dir_all(&self.broker(id).dir).expect("the broker's folder can be deleted");
    }

    /// The S3 server's process, to kill, pause or resume.
    pub fn s3_process(&self) -> Process {
        running(&self.servers.s3)
    }

    /// Starts whatever is down, resumes whatever is paused, and waits until everything serves.
    pub fn restart(&self) {
        let mut servers = [&self.servers.brokers[..], &self.servers.controllers].concat();
        servers.extend(self.has_s3.then(|| self.servers.s3.clone()));
        if let Err(error) = bring_up(&servers, Lifetime::TiedTo(&self.reaper), START_PATIENCE) {
            panic!("{error:#}");
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let kafka = self.servers.brokers.iter().chain(&self.servers.controllers);
            kafka.for_each(|server| eprintln!("{}", crate::log_tail(server)));
        }
        // The reaper would kill them too, but they must be gone before their folders can be.
        for process in self.servers.all().iter().filter_map(find) {
            process.kill();
        }
    }
}

fn running(server: &Server) -> Process {
    find(server).unwrap_or_else(|| panic!("{} is down. {}", server.name(), crate::log_tail(server)))
}
