//! Keeps the metadata that clients get, and the listener's being open, in step with the ledger.

use std::sync::Arc;

use ledgerline_api::erased::StreamId;
use ledgerline_config::Config;
use ledgerline_kafka_server::{Broker, Cluster, Ledger, Node, Topic};
use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{LaneId, Partition, StreamTopic};
use ledgerline_support::Beat;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::ledger::NodeLedger;
use super::presence::{Presence, Sight, tick};
use crate::gateway::{Gateway, Standing};

/// A node that stops says so for this many ticks before it closes. Its clients then ask a peer where
/// to go, and an answer that still named this node would cost some of them 5 s.
const FAREWELL_TICKS: u32 = 3;

pub(super) struct View {
    pub config: Config,
    pub name: String,
    pub gateway: Arc<Gateway>,
    pub ledger: Arc<NodeLedger>,
    pub broker: Arc<Broker>,
}

impl View {
    pub async fn keep(self, stopping: CancellationToken) {
        let (mut presence, mut reads) = (Presence::default(), JoinSet::new());
        let (mut shown, mut stopping_ticks) = (None, 0);
        loop {
            stopping_ticks += u32::from(stopping.is_cancelled());
            if let Some(Ok(true)) = reads.try_join_next() {
                presence.handle_answer();
            }
            let standing = self.gateway.standing();
            presence.handle_tick(standing.as_ref().map(sight));
            if presence.wants_answer() && reads.is_empty() {
                let gateway = self.gateway.clone();
                reads.spawn(async move { gateway.read(&[]).await.is_ok() });
            }
            let is_open = presence.is_open() && stopping_ticks <= FAREWELL_TICKS;
            if let Some(standing @ Standing { identity, bulletins, .. }) = &standing {
                let beat = presence.beat();
                bulletins.send_beat(Beat { is_fit: beat.is_fit && stopping_ticks == 0, ..beat });
                let is_up = |id| presence.is_up(id) || (id == bulletins.own && is_open);
                let are_up = identity.configuration.members.iter().map(|member| is_up(member.id));
                let history = self.ledger.records.history();
                let facts = (identity.configuration.number, history, Vec::from_iter(are_up));
                if shown.as_ref() != Some(&facts) {
                    self.ledger.show(Cluster { history, ..self.cluster(standing, &facts.2) });
                    shown = Some(facts);
                }
            }
            if is_open != self.broker.usage().is_open {
                tracing::info!("the Kafka port is {}", if is_open { "open" } else { "closed" });
                self.broker.set_open(is_open);
            }
            sleep(tick(self.ledger.cluster().nodes.len())).await;
        }
    }

    fn cluster(&self, standing @ Standing { identity, .. }: &Standing, are_up: &[bool]) -> Cluster {
        let number_of =
            |name: &str| identity.configuration.number_of(name).expect("it is a member");
        let members = identity.configure(&self.config).nodes;
        let nodes = members.iter().zip(are_up).filter_map(|(member, &is_up)| {
            let (host, port) = member.kafka.as_ref()?.rsplit_once(':')?;
            let (host, port) = (host.trim_matches(['[', ']']).into(), port.parse().ok()?);
            Some(Node {
                number: number_of(&member.name),
                host,
                port,
                zone: member.zone.clone(),
                is_up,
            })
        });
        let numbers = Vec::from_iter(members.iter().map(|member| number_of(&member.name)));
        Cluster {
            ledger: identity.ledger,
            own: number_of(&self.name),
            nodes: nodes.collect(),
            topics: self.topics(standing, &numbers),
            history: 0,
            retention: self.config.topic_retention().0,
        }
    }

    /// `numbers` has every node's, in the order of their ids.
    fn topics(
        &self,
        Standing { identity, application, .. }: &Standing,
        numbers: &[u16],
    ) -> Vec<Topic> {
        let layout = &identity.layout;
        let shards = Vec::from_iter(numbers.chunks(layout.replicas.into()));
        // A shard's partitions take turns at its replicas, so that all of them carry clients.
        let replicas = |first: Partition, count: u32| {
            let mut turns = vec![usize::from(first.stream.0); shards.len()];
            Vec::from_iter((0..count).map(|index| {
                let shard = layout.sequencer_of(layout.lane_of(Partition { index, ..first }));
                let shard = usize::from(shard.0);
                let mut replicas = shards[shard].to_vec();
                replicas.rotate_left(turns[shard] % usize::from(layout.replicas));
                turns[shard] += 1;
                replicas
            }))
        };
        let (mut topics, names) = (Vec::new(), layout.topic_names(application));
        for (id, schema) in (0..).map(StreamId).zip(application.streams()) {
            let (source, posted) = (Partition::of_source(id, 0), Partition::posted(id, LaneId(0)));
            let stream = &schema.name;
            let events = Topic {
                number: PartitionId::of_events(source).topic,
                name: names[&StreamTopic::Source(id)].clone(),
                stream: stream.clone(),
                is_source: true,
                replicas: replicas(source, schema.partitions),
            };
            let output = |first, count| {
                let name = names.get(&StreamTopic::for_results_of(first))?.clone();
                let (number, replicas) =
                    (PartitionId::of_output(first)?.topic, replicas(first, count));
                Some(Topic { number, name, stream: stream.clone(), is_source: false, replicas })
            };
            topics.push(events);
            topics.extend(output(source, schema.partitions));
            topics.extend(output(posted, layout.lanes_ever().into()));
        }
        for output in &layout.outputs {
            let (first, name) = (output.id.partition(0), output.name.clone());
            topics.extend(PartitionId::of_output(first).map(|id| Topic {
                number: id.topic,
                // A token that is limited to some streams covers an output only by naming it.
                stream: name.clone(),
                name,
                is_source: false,
                replicas: replicas(first, output.partitions),
            }));
        }
        topics
    }
}

fn sight(Standing { identity, bulletins, has_caught_up, done, .. }: &Standing) -> Sight {
    Sight {
        own: bulletins.own,
        nodes: identity.configuration.members.len(),
        has_caught_up: *has_caught_up,
        done: *done,
        beats: bulletins.take_beats(),
    }
}
