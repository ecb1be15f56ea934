//! Keeps the metadata that clients get, and the listener's being open, in step with the ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LedgerSettings, NodeConfig};
use ledgerline_kafka_server::{Broker, Cluster, Ledger, Marks, Node, Openness, Topic};
use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{LaneId, NodeId, Partition, StreamTopic};
use ledgerline_release::Format;
use ledgerline_support::Beat;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::idempotence;
use super::ledger::NodeLedger;
use super::presence::{Presence, Sight, tick};
use crate::gateway::{Gateway, Standing};

/// A node that stops says so for this many ticks before it closes. Its clients then ask a peer where
/// to go, and an answer that still named this node would cost some of them 5 s.
const FAREWELL_TICKS: u32 = 5;

pub(super) struct View {
    pub config: Config,
    pub name: String,
    pub gateway: Arc<Gateway>,
    pub ledger: Arc<NodeLedger>,
    pub broker: Arc<Broker>,
    pub stopping: CancellationToken,
}

#[derive(PartialEq)]
struct Facts {
    settings: LedgerSettings,
    format: Format,
    configuration: u32,
    history: u32,
    /// For each node, in the order of their ids.
    are_up: Vec<bool>,
    may_owe_answers: Vec<bool>,
    are_unsettled: Vec<bool>,
    may_be_missed: bool,
    /// Whether those that seem to be down are listed too.
    lists_all: bool,
    /// The approved configuration that follows, if this node has no part in it.
    successor: Option<u32>,
}

impl View {
    pub async fn keep(self) {
        let (mut presence, mut reads) = (Presence::default(), JoinSet::new());
        let (mut shown, mut stopping_ticks) = (None, 0);
        loop {
            stopping_ticks += u32::from(self.stopping.is_cancelled());
            if let Some(Ok(true)) = reads.try_join_next() {
                presence.handle_answer();
            }
            let standing = self.gateway.standing();
            presence.handle_tick(standing.as_ref().map(|standing| self.sight(standing)));
            if presence.wants_answer() && reads.is_empty() {
                let gateway = self.gateway.clone();
                reads.spawn(async move { gateway.reaches_ledger().await });
            }
            let is_open = presence.is_open() && stopping_ticks <= FAREWELL_TICKS;
            if let Some(standing) = &standing {
                let beat = presence.beat();
                let is_fit = beat.is_fit && stopping_ticks == 0;
                standing.bulletins.send_beat(Beat { is_fit, ..beat });
                self.show(standing, &presence, is_open, &mut shown);
            }
            if is_open != self.broker.usage().is_open {
                tracing::info!("the Kafka port is {}", if is_open { "open" } else { "closed" });
            }
            // A node that stops owes its verdicts too. The shutdown bounds the wait for them.
            self.broker.set_openness(match is_open {
                true => Openness::Open,
                false if stopping_ticks == 0 && presence.may_be_a_stall() => Openness::Doubtful,
                false if presence.is_cut_off() => Openness::Closed,
                false => Openness::Behind,
            });
            let tick = tick(self.ledger.cluster().nodes.len());
            let next_tick = Instant::now() + tick;
            while let Some(standing) = &standing
                && let Ok(peers) = timeout_at(next_tick, standing.bulletins.take_hang_ups()).await
            {
                peers.into_iter().for_each(|peer| presence.handle_hang_up(peer));
                self.show(standing, &presence, is_open, &mut shown);
            }
            sleep_until(next_tick).await;
            presence.handle_delay(next_tick.elapsed().div_duration_f32(tick) as u32);
        }
    }

    /// Gives clients new metadata, if what it follows from has changed.
    fn show(
        &self,
        standing: &Standing,
        presence: &Presence,
        is_open: bool,
        shown: &mut Option<Facts>,
    ) {
        let configuration = &standing.identity.configuration;
        let names_itself = is_open && !presence.is_on_probation();
        let is_up = |id| presence.is_up(id) || (id == standing.bulletins.own && names_itself);
        let ids = || configuration.members.iter().map(|member| member.id);
        let served = BTreeSet::from_iter(ids().filter(|&id| is_up(id)).map(|id| id.shard));
        let is_named = |id: NodeId| {
            is_up(id)
                || presence.is_reconfiguring(id)
                || !served.contains(&id.shard) && presence.last_up_of(id.shard) == Some(id)
        };
        let may_owe = |id| presence.lingers(id) || id == standing.bulletins.own;
        let others = || configuration.members.iter().filter(|member| member.name != self.name);
        let is_last = (self.stopping.is_cancelled() || !names_itself)
            && !others().any(|member| presence.is_up(member.id));
        let settings = self.gateway.settings.lock().clone();
        let settings = settings.unwrap_or_else(|| self.config.ledger_settings());
        let facts = Facts {
            settings,
            format: standing.format,
            may_be_missed: presence.may_be_missed(),
            lists_all: is_last || presence.may_be_cut_off(),
            successor: self.successor(standing).map(|next| next.configuration.number),
            configuration: configuration.number,
            history: self.ledger.records.history(),
            are_unsettled: ids().map(|id| presence.is_unsettled(id)).collect(),
            are_up: ids().map(is_named).collect(),
            may_owe_answers: configuration
                .members
                .iter()
                .map(|member| may_owe(member.id))
                .collect(),
        };
        if shown.as_ref() != Some(&facts) {
            self.ledger.show(self.cluster(standing, shown.insert(facts)));
        }
    }

    fn sight(&self, standing: &Standing) -> Sight {
        let Standing { identity, bulletins, has_caught_up, done, successor, .. } = standing;
        Sight {
            own: bulletins.own,
            nodes: identity.configuration.members.len(),
            replicas: identity.layout.replicas.into(),
            has_caught_up: *has_caught_up,
            has_clients: self.broker.usage().connections > 0,
            will_reconfigure: successor.is_some() && self.successor(standing).is_none(),
            done: *done,
            beats: bulletins.take_beats(),
            heard: bulletins.take_signs_of_life(),
            lossy_links: bulletins.lossy_links(),
        }
    }

    fn successor<'a>(&self, standing: &'a Standing) -> Option<&'a Identity> {
        standing.successor.as_deref().filter(|next| next.configuration.id_of(&self.name).is_none())
    }

    fn cluster(&self, standing @ Standing { identity, .. }: &Standing, facts: &Facts) -> Cluster {
        let number_of =
            |name: &str| identity.configuration.number_of(name).expect("it is a member");
        let config = identity.configure(&self.config);
        let members = &config.nodes;
        let nodes = members.iter().zip(&facts.are_up);
        let nodes =
            Vec::from_iter(nodes.filter_map(|(member, &is_up)| node(identity, member, is_up)));
        let next = self.successor(standing).into_iter().flat_map(|next| {
            let members = next.configure(&self.config).nodes.into_iter();
            members.filter_map(move |member| node(next, &member, false))
        });
        let mut listed =
            BTreeSet::from_iter(nodes.iter().filter(|node| node.is_up).map(|node| node.number));
        let fallbacks = next.chain(nodes.iter().filter(|_| facts.lists_all).cloned());
        let fallbacks = fallbacks.filter(|node| listed.insert(node.number)).collect();
        let numbers = Vec::from_iter(members.iter().map(|member| number_of(&member.name)));
        let unlisted = |are_chosen: &[bool]| {
            let chosen = numbers.iter().zip(are_chosen).filter(|(_, is_chosen)| **is_chosen);
            chosen.map(|(number, _)| *number).filter(|number| !listed.contains(number)).collect()
        };
        Cluster {
            ledger: identity.founder(),
            marks: Marks::of(identity, &config),
            earlier_producers: self.ledger.records.earlier_producers(),
            own: number_of(&self.name),
            nodes,
            fallbacks,
            may_be_missed: facts.may_be_missed,
            lingering: unlisted(&facts.may_owe_answers),
            unsettled: unlisted(&facts.are_unsettled),
            topics: self.topics(standing, facts, &numbers),
            history: facts.history,
            retention: Duration::from_secs(facts.settings.retention_seconds),
        }
    }

    /// `numbers` has every node's, in the order of their ids.
    fn topics(
        &self,
        Standing { identity, application, .. }: &Standing,
        facts: &Facts,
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
                needs_sequence: idempotence::is_required(schema, &facts.settings, facts.format),
                uses_registry: layout.uses_registry(id),
                replicas: replicas(source, schema.partitions),
            };
            let output = |first, count| {
                let name = names.get(&StreamTopic::for_results_of(first))?.clone();
                let (number, replicas) =
                    (PartitionId::of_output(first)?.topic, replicas(first, count));
                Some(Topic {
                    number,
                    name,
                    stream: stream.clone(),
                    is_source: false,
                    needs_sequence: false,
                    uses_registry: false,
                    replicas,
                })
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
                needs_sequence: false,
                uses_registry: false,
                replicas: replicas(first, output.partitions),
            }));
        }
        topics
    }
}

fn node(identity: &Identity, member: &NodeConfig, is_up: bool) -> Option<Node> {
    let (host, port) = member.kafka.as_ref()?.rsplit_once(':')?;
    let (host, port) = (host.trim_matches(['[', ']']).into(), port.parse().ok()?);
    let number = identity.configuration.number_of(&member.name)?;
    Some(Node { number, host, port, zone: member.zone.clone(), is_up })
}
