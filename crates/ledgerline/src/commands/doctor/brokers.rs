//! Kafka: its settings and rights, and each broker's times, taken on a scratch topic.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{
    Acks, Appended, BatchWriter, BrokerId, Client, Compression, Operation, Settings, TopicPartition,
};
use ledgerline_kafka_connector::{Checkup, TopicNames, create_scratch_topic};
use tokio::time::{sleep, timeout};

use super::report::{Kind, Server, Severity, Timing};
use super::{Exam, PATIENCE, SAMPLING_PAUSE, SAMPLING_TIME, Sample, patiently, sample};
use crate::Application;

/// As many as examples/clients/README.md advises, each with one request in flight.
const PRODUCERS: usize = 4;
const BATCH_BYTES: usize = 4 << 10;
const MOST_PARTITIONS: u32 = 128;
const CREATION_TIME: Duration = Duration::from_secs(10);
/// With less, a busy moment changes leaders or in-sync replicas, and Kafka has lost records over that.
const LEAST_TIMEOUTS_MS: [(&str, u64); 2] =
    [("replica.lag.time.max.ms", 2000), ("broker.session.timeout.ms", 3000)];
const NO_ELIGIBLE_LEADERS: &str = "\
    Kafka's eligible leader replicas are off, so one empty or damaged disk can erase a partition, even on \
    mended brokers. Fix: on Kafka 4, run `kafka-features.sh upgrade --feature eligible.leader.replicas.version=1`";

/// `identity` is `None` if the checkpoint store did not say whether there is a ledger.
pub(super) async fn check(
    exam: &Exam,
    config: &KafkaConfig,
    application: &Arc<Application>,
    identity: Option<&Option<Identity>>,
) -> Result<()> {
    let ledger = identity.and_then(Option::as_ref);
    let application = ledger.and_then(|it| it.version_in(application).ok()).unwrap_or(application);
    let layout = ledger.map_or_else(|| exam.config.layout(application), |it| it.layout.clone());
    let (client, names) = (config.client()?, TopicNames::new(config, application, &layout));
    let metadata = client.describe(&[""; 0]).await;
    let metadata =
        metadata.context("start the brokers, or correct [kafka] in the configuration")?;
    let brokers: Vec<_> = metadata.brokers().map(|(id, _)| id).collect();
    check_count(exam, config, brokers.len(), ledger.is_some());

    let checks = async {
        let (mut checkup, ids) = (Checkup::default(), ledger.and_then(|it| it.kafka.as_ref()));
        let outcome = async {
            // Without knowing of the ledger, its own topics would pass for another ledger's.
            if identity.is_some() {
                checkup.rights(&client, config, &names, ids).await?;
                checkup.topics(&client, config, &names, ids).await?;
            }
            anyhow::Ok(())
        };
        let outcome = outcome.await;
        note(exam, checkup);
        outcome
    };
    let times = async {
        let pings = join_all(brokers.iter().map(|&id| check_broker(exam, config, &client, id)));
        let live: Vec<_> = pings.await.into_iter().flatten().collect();
        let mut unmended = exam.report().unmended_brokers.clone();
        if !unmended.is_empty() {
            unmended.sort_unstable();
            exam.find(Severity::Problem, ledgerline_kafka_connector::describe_unmended(&unmended));
        }
        let sources: u32 = application.streams().iter().map(|it| it.partitions).sum();
        let partitions = sources.min(MOST_PARTITIONS).max(2 * live.len() as u32);
        let prefix = format!("{}.doctor-", names.group());
        if let Err(error) = time_writes(exam, config, &client, (&prefix, partitions), &live).await {
            exam.find(
                Severity::Warning,
                format!("the brokers' writes were not all timed: {error:#}"),
            );
        }
    };
    tokio::join!(checks, times, check_listed(exam, config)).0
}

fn note(exam: &Exam, Checkup { problems, warnings }: Checkup) {
    problems.into_iter().for_each(|it| exam.find(Severity::Problem, it));
    warnings.into_iter().for_each(|it| exam.find(Severity::Warning, it));
}

/// The cluster does not list a broker that is down or paused, but the configuration may.
async fn check_listed(exam: &Exam, config: &KafkaConfig) {
    let check = async |address: &str| {
        let client =
            KafkaConfig { brokers: vec![address.into()], ..config.clone() }.client().ok()?;
        let error = client.describe(&[""; 0]).await.err()?;
        exam.find(
            Severity::Warning,
            format!("{error}. Fix: start that broker, or correct `brokers`"),
        );
        Some(())
    };
    join_all(config.brokers.iter().flat_map(|it| it.split(',')).map(check)).await;
}

fn check_count(exam: &Exam, config: &KafkaConfig, count: usize, is_placed: bool) {
    let copies = usize::from(config.replication);
    if count < copies {
        let message = format!("only {count} brokers are up, for {copies} copies. Fix: start more");
        exam.find(Severity::Problem, message);
    } else if !count.is_multiple_of(copies) && !is_placed && !config.let_kafka_place_partitions {
        let message = format!(
            "{count} brokers do not divide into groups of {copies}, so some carry more than others. \
             Fix: use a multiple of {copies}"
        );
        exam.find(Severity::Warning, message);
    }
}

/// Times a broker's round trip and checks its settings. Returns it with the median, if it answers.
async fn check_broker(
    exam: &Exam,
    config: &KafkaConfig,
    client: &Client,
    id: BrokerId,
) -> Option<(BrokerId, f64)> {
    let mut checkup = Checkup::default();
    let checked = async {
        let connection = client.connect(id)?;
        let pings = sample(async || Ok(connection.count_producers(&[]).await?)).await?;
        let settings = patiently(checkup.broker(client, id)).await?;
        settings.iter().for_each(|it| check_speed_settings(exam, config, it));
        if !config.allow_event_loss_by_unmended_brokers
            && !patiently(async { Ok(connection.is_mended().await?) }).await?
        {
            exam.report().unmended_brokers.push(id);
        }
        if config.replication > 1 {
            settings.iter().for_each(|it| check_timeouts(exam, it));
            if !patiently(async { Ok(connection.has_eligible_leaders().await?) }).await? {
                exam.find(Severity::Warning, NO_ELIGIBLE_LEADERS);
            }
        }
        Ok(Timing::of(pings.iter().map(|it| it.ms)))
    };
    let checked = checked.await.inspect_err(|error| exam.fail(&format!("broker {id}"), error));
    let round_trip = checked.ok().flatten();
    note(exam, checkup);
    exam.report().servers.push(Server { round_trip, ..Server::new(Kind::Broker, id) });
    Some((id, round_trip?.median_ms))
}

fn check_timeouts(exam: &Exam, settings: &Settings) {
    for (name, least) in LEAST_TIMEOUTS_MS {
        let ms = settings.get(name).and_then(|it| it.parse::<u64>().ok());
        if let Some(ms) = ms.filter(|ms| *ms < least) {
            let message = format!(
                "brokers have {name}={ms}, which invites two bugs by which Kafka loses acknowledged \
                 events. Fix: set it to {least}, and see docs/how-to/patch-kafka.md"
            );
            exam.find(Severity::Warning, message);
        }
    }
}

/// Only the settings whose defaults cost the most. The page that is named has all the values.
fn check_speed_settings(exam: &Exam, config: &KafkaConfig, settings: &Settings) {
    let number = |name| settings.get(name).and_then(|it| it.parse::<u64>().ok());
    let is_synced = !config.allow_event_loss_on_power_cut && config.replication > 1;
    if let Some(count) = number("num.replica.fetchers").filter(|count| is_synced && *count < 3) {
        let message = format!(
            "brokers have num.replica.fetchers={count}, so followers fsync many partitions in turn. \
             Fix: see \"Which brokers hold what\" in docs/how-to/outside-kafka.md"
        );
        exam.find(Severity::Slow, message);
    }
    if let Some(ms) = number("broker.heartbeat.interval.ms").filter(|ms| *ms >= 1000) {
        let message = format!(
            "brokers have broker.heartbeat.interval.ms={ms}, so one that fails stalls its partitions \
             for seconds. Fix: see \"When a broker fails\" in docs/how-to/outside-kafka.md"
        );
        exam.find(Severity::Warning, message);
    }
}

/// Times each leader's own fsync, and then acknowledgements while every partition is written to.
async fn time_writes(
    exam: &Exam,
    config: &KafkaConfig,
    client: &Client,
    (prefix, partitions): (&str, u32),
    live: &[(BrokerId, f64)],
) -> Result<()> {
    ensure!(!live.is_empty(), "no broker answers");
    let name = format!("{prefix}{:016x}", exam.id);
    let rights = client.topic_rights(&[&name]).await?[0];
    // Without `Delete`, the topic could be made and would have to stay.
    ensure!(
        rights.allow(Operation::Write) && rights.allow(Operation::Delete),
        "that needs `Create`, `Write` and `Delete` on the topics with the prefix `{prefix}`"
    );
    let is_scratch = |it: &String| it.starts_with(prefix) && it.len() == name.len();
    for topic in client.topic_names().await?.into_iter().filter(is_scratch).chain([name.clone()]) {
        let client = client.clone();
        exam.at_end(async move { Ok(client.delete_topic(&topic).await?) });
    }
    let brokers: Vec<_> = live.iter().map(|(id, _)| *id).collect();
    // A broker with a very slow disk takes minutes to make its logs. It is named below.
    let created = create_scratch_topic(client, config, (&name, partitions), &brokers);
    timeout(CREATION_TIME, created).await.unwrap_or(Ok(()))?;
    let described = async {
        loop {
            if let Ok(topic) = client.topic(&name).await {
                return Ok(topic);
            }
        }
    };
    let Ok(topic) = patiently(described).await else {
        exam.find(Severity::Problem, "Kafka creates no topic. Fix: check that its controllers run");
        return Ok(());
    };
    let led_by = |broker| -> Vec<_> {
        let led = topic.partitions.iter().zip(0..).filter(|(it, _)| it.leader == Some(broker));
        led.map(|(_, index)| TopicPartition::new(name.as_str(), index)).collect()
    };
    let leaders = live.iter().map(|&(id, ping_ms)| (id, ping_ms, led_by(id)));
    let leaders: Vec<_> = leaders.filter(|(_, _, led)| !led.is_empty()).collect();
    let fsyncs = leaders.iter().map(async |(id, ping_ms, led)| {
        let samples = append(client, *id, Acks::Leader, &led[..1]).await.inspect_err(|error| {
            exam.report().broker(*id).outlier = true;
            let message =
                format!("a small write failed {error:#}. Fix: look at that broker's disk");
            exam.find(Severity::Problem, message);
        })?;
        let fsync = Timing::of(samples.iter().map(|it| it.ms - ping_ms));
        let mut report = exam.report();
        let broker = report.broker(*id);
        broker.fsync = fsync.filter(|_| !config.allow_event_loss_on_power_cut);
        broker.clock_ms = samples.last().map(|it| it.clock_ms(it.answer.time_ms, 1));
        anyhow::Ok(())
    });
    let acks = async |(id, _, led): &(BrokerId, f64, Vec<TopicPartition>)| {
        let shares = led.chunks(led.len().div_ceil(PRODUCERS));
        let samples = try_join_all(shares.map(|it| append(client, *id, Acks::All, it))).await?;
        exam.report().broker(*id).ack = Timing::of(samples.iter().flatten().map(|it| it.ms));
        Ok(())
    };
    // The first round only lets the followers connect, and a new broker's JVM compile its code.
    _ = timeout(SAMPLING_TIME, join_all(leaders.iter().map(acks))).await;
    if join_all(fsyncs).await.iter().any(Result::is_err) {
        return Ok(());
    }
    join_all(leaders.iter().map(acks)).await.into_iter().collect()
}

/// Samples requests that each append a batch to all of these partitions.
async fn append(
    client: &Client,
    broker: BrokerId,
    acks: Acks,
    partitions: &[TopicPartition],
) -> Result<Vec<Sample<Appended>>> {
    let (connection, mut writer) = (client.connect(broker)?, BatchWriter::default());
    writer.push(None, Some(&[1; BATCH_BYTES]), &[]);
    let batch = writer.finish(None, Compression::None);
    let samples = sample(async || {
        loop {
            let batches = partitions.iter().map(|it| (it.clone(), batch.clone())).collect();
            let answers = connection.append_within(PATIENCE, acks, batches).await?;
            match answers.into_iter().collect::<Result<Vec<_>, _>>() {
                // A producer would try again, and its wait would count.
                Err(error) if error.is_retriable() => sleep(SAMPLING_PAUSE).await,
                appended => return Ok(appended?[0]),
            }
        }
    });
    samples.await.with_context(|| format!("at broker {broker}"))
}
