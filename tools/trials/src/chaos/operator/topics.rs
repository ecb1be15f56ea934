//! What careless hands do to topics, and the runbooks for it.
//!
//! Whatever is about to be deleted is read first, so that the judge still has all of it. The judge
//! excuses only the offsets that a command has named.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_kafka::{BatchWriter, Client, Compression, OffsetOf, TopicPartition};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use serde_json::Value;

use super::{Act, Operator, alerts, names};
use crate::Stream;
use crate::chaos::{Partition, topics};
use crate::verify::Promise;

/// A replaced topic must get at least the results that are younger than this.
const RESULTS_KEPT_FOR: Duration = Duration::from_secs(12 * 60);
const UNSAFE_SETTING: (&str, &str) = ("unclean.leader.election.enable", "true");

impl Operator<'_> {
    pub(super) fn fix_topics(&mut self) -> Result<String> {
        let (stream, (name, value)) = (self.any_stream(), UNSAFE_SETTING);
        let topics = [stream.name(), stream.results_topic(), stream.posted_topic()];
        let topic = topics[self.random.random_range(..topics.len())];
        let settings = [(name.into(), value.into())];
        self.with_kafka(async |kafka| kafka.alter_topic(topic, &settings).await)?;
        self.await_alert(topic, |it| it["kind"] == "unsafe_topic" && it["subject"] == topic)?;
        self.expect_service("while a topic had an unsafe setting")?;
        self.stage.command(&["init", "--fix-topics"])?;
        self.stage.wait_while(|stage| {
            let alert = alerts(stage)?.into_iter().find(|it| it["kind"] == "unsafe_topic");
            Ok(alert.map(|alert| format!("`status` still has {alert}")))
        })?;
        Ok(format!("{name}={value} on {topic}"))
    }

    pub(super) fn skip_input(&mut self) -> Result<String> {
        let stream = self.any_stream();
        let name = (stream, self.random.random_range(0..stream.partitions()));
        let source = TopicPartition::new(stream.name(), name.1 as i32);
        self.stage.act(Act::Kill, &names(&self.stage.nodes))?;
        let end = async |kafka: &Client| kafka.offset(&source, OffsetOf::End).await;
        let unread_from = self.with_kafka(end)?;
        self.clients()?.send_probes(|partition| partition == name);
        let (runtime, kafka) = (self.stage.runtime.clone(), self.kafka());
        self.stage.wait_while(|_| {
            let has_grown = runtime.block_on(end(&kafka))? > unread_from;
            Ok((!has_grown).then(|| format!("{source} has taken no event")))
        })?;
        let inputs = topics::read_inputs(&self.stage.ledger()?, &self.stage.trial, name)?;
        let end = inputs.last().map_or(0, |(offset, _)| offset + 1);
        self.with_kafka(async |kafka| kafka.delete_records(&source, end as i64).await)?;
        self.stage.repair()?;

        let partition = format!("{}-{}", source.topic, source.index);
        let advice = format!("--partition {partition} --offsets");
        let has_advice = |text: &str| text.contains(&advice);
        let alert =
            self.await_alert(&partition, |it| it["message"].as_str().is_some_and(has_advice))?;
        let offsets = range_after(&alert, &advice).context("the alert names no offsets")?;
        if offsets.end > end {
            let problem = format!("only the records before {end} were deleted, and: {alert}");
            return Promise::NothingLost.broken(problem);
        }
        self.expect_service_where("while one partition was held", |other| other != name)?;
        let range = format!("{offsets:?}");
        self.stage.command(&["skip-input", "--partition", &partition, "--offsets", &range])?;
        let (skipped, kept): (Vec<_>, _) =
            inputs.into_iter().partition(|it| offsets.contains(&it.0));
        let mut record = self.clients()?.record();
        record.skipped.extend(skipped.into_iter().map(|input| (name, input)));
        record.deleted.push(Partition { name, inputs: kept, results: Vec::new() });
        Ok(format!("gave up {range} of {partition}"))
    }

    /// The count is that of a consumer who had read everything, so no result may be lost or doubled.
    pub(super) fn release_results(&mut self) -> Result<String> {
        let stream = self.any_stream();
        let name = (stream, self.random.random_range(0..stream.partitions()));
        let place = TopicPartition::new(stream.results_topic(), name.1 as i32);
        self.expect_service("before")?;
        self.stage.act(Act::Kill, &names(&self.stage.nodes))?;
        let results = topics::read_results(&self.stage.ledger()?, &self.stage.trial, name)?;
        // Behind a foreign record, not even the broker can say how many results there were.
        self.with_kafka(async |kafka| {
            let mut batch = BatchWriter::default();
            batch.push(Some(b"stranger"), Some(b"no result"), &[]);
            kafka.topic(&place.topic).await?;
            let leader = kafka.connect_to_leader(&place).await?;
            leader.produce_one(&place, batch.finish(None, Compression::None)).await?;
            kafka.delete_records(&place, kafka.offset(&place, OffsetOf::End).await?).await
        })?;
        let clients = self.clients()?;
        clients.record().deleted.push(Partition { name, inputs: Vec::new(), results });
        clients.record().moved.insert(name);
        let count = clients.record().results_deleted(name).to_string();
        clients.read_again("")?;
        self.stage.repair()?;
        self.expect_service_where("beside a results partition in doubt", |other| other != name)?;

        // If the nodes had just saved their count, they have their proof, and hold nothing.
        let partition = format!("{}-{}", place.topic, place.index);
        let (runtime, kafka, mut is_held) = (self.stage.runtime.clone(), self.kafka(), false);
        self.clients()?.send_probes(|other| other == name);
        self.stage.wait_while(|stage| {
            let is_it = |it: &Value| it["kind"] == "results_held" && it["subject"] == *partition;
            is_held = alerts(stage)?.iter().any(is_it);
            let offset = |which| runtime.block_on(kafka.offset(&place, which));
            let is_silent = !is_held && offset(OffsetOf::Start)? == offset(OffsetOf::End)?;
            Ok(is_silent.then(|| format!("{partition} has neither results nor an alert")))
        })?;
        if !is_held {
            return Ok(format!("{partition} was not held"));
        }
        self.stage.command(&[
            "results",
            "release",
            "--partition",
            &partition,
            "--count",
            &count,
        ])?;
        Ok(format!("{partition} at {count}"))
    }

    /// Deletes a topic, perhaps creates it again as a helpful colleague would, and replaces it.
    pub(super) fn delete_topic(&mut self, topic_of: fn(Stream) -> &'static str) -> Result<String> {
        let stream = self.any_stream();
        let (topic, is_recreated) = (topic_of(stream), self.random.random::<bool>());
        let is_source = topic == stream.name();
        // Nobody could say afterwards what the source had taken since it was read.
        self.clients()?.hold(is_source.then_some(stream))?;
        let mut copy = topics::read_topic(&self.stage.ledger()?, &self.stage.trial, stream, topic)?;
        self.delete(topic, is_recreated.then_some(stream.partitions()))?;
        self.await_alert(topic, |it| it["kind"] == "topic_lost" && it["subject"] == topic)?;
        let needs_it = |(other, _)| other == stream && topic != stream.posted_topic();
        self.expect_service_where(&format!("without {topic}"), |partition| !needs_it(partition))?;
        let said = self.stage.command(&["topics", "replace", "--topic", topic])?;

        let firsts = self.with_kafka(async |kafka| kafka.offsets(topic, OffsetOf::Start).await)?;
        let mut given_up = 0;
        for partition in copy.iter_mut().filter(|_| !is_source) {
            let index = partition.name.1 % Partition::POSTED;
            let lost = range_after(&said, &format!("{topic}-{index}")).unwrap_or(0..0);
            ensure!(lost.start == 0, "`topics replace` gave up more than a first part: {said}");
            if !lost.is_empty() && self.clients()?.elapsed() < RESULTS_KEPT_FOR {
                let problem = format!("no result is {RESULTS_KEPT_FOR:?} old yet, and: {said}");
                return Promise::Durable.broken(problem);
            }
            // What the command names is counted from the partition's very first result.
            let mut record = self.clients()?.record();
            // The command deletes a batch that was under way, and so reached the new topic too soon.
            if firsts.get(index as usize).is_some_and(|first| *first > 0) {
                record.moved.insert(partition.name);
            }
            let is_earlier =
                |it: &mut Partition| it.name == partition.name && !it.results.is_empty();
            let earlier: Vec<_> = record.deleted.extract_if(.., is_earlier).collect();
            for earlier in earlier.into_iter().rev() {
                record.moved.insert(partition.name);
                partition.prepend(earlier);
            }
            partition.results.truncate(lost.end as usize);
            partition.inputs.truncate(lost.end as usize);
            given_up += lost.end;
        }
        let clients = self.clients()?;
        clients.record().deleted.extend(copy);
        clients.read_again(topic)?;
        clients.hold(None)?;
        let how = if is_recreated { "recreated" } else { "missing" };
        Ok(format!("{topic}, {how}; {given_up} results were not published again"))
    }

    fn delete(&mut self, topic: &str, new_partitions: Option<u32>) -> Result<()> {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", self.stage.servers.bootstrap());
        let admin: AdminClient<DefaultClientContext> = config.create()?;
        let patience = Some(self.stage.trial.patience);
        let options = AdminOptions::new().request_timeout(patience).operation_timeout(patience);
        self.stage.runtime.block_on(async {
            let mut answers = admin.delete_topics(&[topic], &options).await?;
            if let Some(count) = new_partitions {
                let copies = TopicReplication::Fixed(self.stage.shape.brokers.min(3).into());
                let new = NewTopic::new(topic, count as i32, copies);
                answers.extend(admin.create_topics([&new], &options).await?);
            }
            match answers.into_iter().find_map(Result::err) {
                Some((_, error)) => bail!("Kafka does not delete or create {topic}: {error}"),
                None => Ok(()),
            }
        })
    }

    fn any_stream(&mut self) -> Stream {
        *Stream::ALL.choose(self.random).expect("there are streams")
    }

    fn kafka(&self) -> Client {
        let _inside = self.stage.runtime.enter();
        Client::new([self.stage.servers.bootstrap()])
    }

    /// What it asks must be safe to repeat.
    fn with_kafka<T>(
        &self,
        ask: impl AsyncFn(&Client) -> ledgerline_kafka::Result<T>,
    ) -> Result<T> {
        self.stage.trial.patiently(|| Ok(self.stage.runtime.block_on(ask(&self.kafka()))?))
    }
}

/// The first `A..B` that follows `name`, on the same line.
fn range_after(text: &str, name: &str) -> Option<Range<u64>> {
    let rests = text.lines().filter_map(|line| Some(line.split_once(name)?.1));
    let mut rests = rests.filter(|rest| !rest.starts_with(|next: char| next.is_ascii_digit()));
    rests.next()?.split(|it: char| !it.is_ascii_digit() && it != '.').find_map(|word| {
        let (start, end) = word.trim_end_matches('.').split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    })
}
