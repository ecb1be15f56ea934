//! How Kafka, S3Proxy and their Java machines are tuned, and why.

use std::fmt::Write;

use anyhow::Result;

use crate::secured;
use crate::server::{Role, Server, Size};

/// Controllers are numbered from here, so that broker `n` can have id `n`.
const FIRST_CONTROLLER_ID: u32 = 1000;

/// A machine with this many cores can spend some of them on latency.
pub const MANY_CORES: usize = 16;

const EVERY_TUNED_SERVER: &str = "\
auto.create.topics.enable=false
unclean.leader.election.enable=false

# Kafka has lost acknowledged records when leaders and in-sync replicas changed in quick succession. So a
# busy moment must change neither, though a broker that is really dead then stalls its partitions for longer.
broker.heartbeat.interval.ms=300
broker.session.timeout.ms=3000
replica.lag.time.max.ms=2000
replica.fetch.wait.max.ms=50
replica.fetch.backoff.ms=20
controller.quorum.fetch.timeout.ms=1000
controller.quorum.request.timeout.ms=1000
controller.quorum.append.linger.ms=2
controller.quorum.election.backoff.max.ms=500
initial.broker.registration.timeout.ms=300000

# Kafka's fixed socket buffers cause 200 ms stalls in TCP; the kernel sizes them better.
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1

# Results rely on the broker remembering one producer for good.
producer.id.expiration.ms=2147483647
producer.id.expiration.check.interval.ms=2147483647

# Retired records leave the disk within seconds.
log.segment.bytes=134217728
log.initial.task.delay.ms=1000
log.retention.check.interval.ms=2000
log.segment.delete.delay.ms=1000

# An index is mapped into memory, and the first entry makes the kernel read ahead, and so zero, up to
# all of it. At Kafka's 10 MiB that is gigabytes at the first events, and whenever segments roll.
log.index.size.max.bytes=262144

# Kafka's own topics see little use here.
offsets.topic.num.partitions=4
transaction.state.log.num.partitions=4
group.initial.rebalance.delay.ms=0
log.cleaner.dedupe.buffer.size=8388608
";

const FOR_TESTS: &str = "\
# Tests wait for many failures to be noticed and undone, and rely on the mend instead.
broker.heartbeat.interval.ms=100
broker.session.timeout.ms=1000
leader.imbalance.check.interval.seconds=30
";

const FULL_SIZE_BROKER: &str = "\
# A fetcher fsyncs its partitions one after another. Kafka deals them to fetchers by their numbers, and a
# lane has every fourth or eighth, so the count must have no factor in common with that of the lanes.
num.replica.fetchers=13
num.io.threads=16
num.network.threads=3
num.recovery.threads.per.data.dir=8

# Left to the kernel, gigabytes of sources and results go to the disk at once, and all
# fsyncs wait behind them for seconds. A broker writes them out one partition at a time.
log.flush.interval.ms=4000
log.flush.scheduler.interval.ms=100
# Retired segments are deleted in turn too, so that fsyncs get in between.
background.threads=2
";

const BROKER_WITH_MANY_CORES: &str = "\
# librdkafka sends a request for each partition, and each waits until the one before is copied.
num.network.threads=8
";

const SMALL_SERVER: &str = "\
num.io.threads=4
num.network.threads=2
background.threads=4
";

/// Those of `kafka-server-start.sh`.
const KAFKAS_OWN_JAVA_OPTIONS: &str = "-Xms1G -Xmx1G -XX:+UseG1GC -XX:MaxGCPauseMillis=20 \
-XX:InitiatingHeapOccupancyPercent=35 -XX:+ExplicitGCInvokesConcurrent -XX:MaxInlineLevel=15";

/// Warnings only, and none of those that repeat for as long as a peer is down.
pub(crate) const KAFKA_LOGGING: &str = "\
appender.console.type=Console
appender.console.name=console
appender.console.layout.type=PatternLayout
appender.console.layout.pattern=%d{ISO8601} %p %c{1} %m%n
rootLogger.level=WARN
rootLogger.appenderRef.console.ref=console
logger.network.name=org.apache.kafka.clients.NetworkClient
logger.network.level=ERROR
logger.fetcher.name=kafka.server.ReplicaFetcherThread
logger.fetcher.level=ERROR
logger.denials.name=kafka.authorizer.logger
logger.denials.level=INFO
";

pub(crate) const S3PROXY_LOGGING: &str = r#"<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{ISO8601} %p %c{0} %m%n</pattern></encoder>
  </appender>
  <root level="WARN"><appender-ref ref="console"/></root>
</configuration>
"#;

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The server's properties file. Of two lines with one name, the later wins.
pub(crate) fn properties(server: &Server) -> Result<String> {
    let mut text = match &server.role {
        Role::Controller { id, controllers } => {
            let id = FIRST_CONTROLLER_ID + id;
            kafka(server, "controller", "CONTROLLER", id, controllers) + &tuning(server).concat()
        }
        Role::Broker { id, controllers, brokers } => {
            let (listener, security) = match &server.secured {
                Some(files) => ("SASL_SSL", secured::broker_properties(files)?),
                None => ("PLAINTEXT", String::new()),
            };
            kafka(server, "broker", listener, *id, controllers)
                + &tuning(server).concat()
                + &copies(*brokers)
                + &security
        }
        Role::S3 => format!(
            "s3proxy.endpoint=http://{}:{}\n\
             s3proxy.authorization=none\n\
             s3proxy.ignore-unknown-headers=true\n\
             jclouds.filesystem.basedir={}\n",
            server.listen_host(),
            server.port,
            data_dir(server)
        ),
    };
    for setting in &server.settings {
        text += setting;
        text.push('\n');
    }
    Ok(text)
}

/// What a Kafka server is told beside who and where it is.
fn tuning(server: &Server) -> Vec<&'static str> {
    match (&server.role, server.size) {
        (_, Size::Untuned) => vec![],
        (_, Size::Small) => vec![EVERY_TUNED_SERVER, SMALL_SERVER, FOR_TESTS],
        (Role::Broker { .. }, Size::Full) => {
            let mut parts = vec![EVERY_TUNED_SERVER, FULL_SIZE_BROKER];
            parts.extend((cores() >= MANY_CORES).then_some(BROKER_WITH_MANY_CORES));
            parts
        }
        (_, Size::Full) => vec![EVERY_TUNED_SERVER, SMALL_SERVER],
    }
}

fn kafka(server: &Server, role: &str, listener: &str, id: u32, controllers: &[String]) -> String {
    let voters: Vec<String> = (FIRST_CONTROLLER_ID..)
        .zip(controllers)
        .map(|(id, address)| format!("{id}@{address}"))
        .collect();
    format!(
        "process.roles={role}\n\
         node.id={id}\n\
         listeners={listener}://{}:{}\n\
         advertised.listeners={listener}://{}\n\
         controller.quorum.voters={}\n\
         log.dirs={}\n\
         controller.listener.names=CONTROLLER\n\
         listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL\n",
        server.listen_host(),
        server.listen_port(),
        server.address(),
        voters.join(","),
        data_dir(server)
    )
}

/// Kafka's own topics get three copies, or as many as there are brokers.
fn copies(brokers: u32) -> String {
    let copies = brokers.min(3);
    let in_sync = if copies == 3 { 2 } else { 1 };
    format!(
        "offsets.topic.replication.factor={copies}\n\
         transaction.state.log.replication.factor={copies}\n\
         transaction.state.log.min.isr={in_sync}\n"
    )
}

/// The data folder as a properties value. Java reads those as Latin-1 with escapes.
fn data_dir(server: &Server) -> String {
    let mut escaped = String::new();
    for unit in server.data_dir().to_string_lossy().encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii_graphic() && byte != b'\\' => escaped.push(byte.into()),
            _ => _ = write!(escaped, "\\u{unit:04x}"),
        }
    }
    escaped
}

/// Options for the Java machine.
pub(crate) fn java_options(server: &Server) -> Vec<&'static str> {
    // Java's statistics file is mapped to disk, where a write can stall a collection.
    let mut options = vec!["-XX:+PerfDisableSharedMem", "-XX:+ExitOnOutOfMemoryError"];
    let short_pauses = ["-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", "-XX:ParallelGCThreads=4"];
    // The second compiler costs more CPU than a lightly used server ever gets back.
    let quick_start = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms64m", "-Xmx512m"];
    match (&server.role, server.size) {
        (_, Size::Untuned) => return KAFKAS_OWN_JAVA_OPTIONS.split(' ').collect(),
        // An append waits for every replica, and so for each pause of each of them.
        (Role::Broker { .. }, Size::Full) if cores() >= MANY_CORES => {
            options.extend(["-XX:+UseZGC", "-Xms1536m", "-Xmx1536m", "-XX:+AlwaysPreTouch"]);
        }
        (Role::Broker { .. }, Size::Full) => {
            options.extend(short_pauses);
            options.extend(["-Xms1g", "-Xmx1g", "-XX:G1HeapRegionSize=16m"]);
            options.extend(cfg!(target_os = "linux").then_some("-XX:+UseTransparentHugePages"));
        }
        (Role::S3, Size::Full) => {
            options.extend(short_pauses);
            options.extend(["-Xms128m", "-Xmx1g"]);
        }
        (Role::Controller { .. }, _) | (_, Size::Small) => options.extend(quick_start),
    }
    options
}
