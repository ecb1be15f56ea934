//! What makes a ledger this ledger. It is written last of all when the ledger is created, and anew
//! for each *configuration*: a stretch of epochs with one layout, one set of nodes and one version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::SqlSource;
use ledgerline_protocol::{Epoch, Layout, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Config, NodeConfig};

/// A binary holds a version with the ledger's number, but not with its tables and streams.
#[derive(Debug, thiserror::Error)]
#[error(
    "the ledger needs version {needed} of `{name}`, but this binary's version of that number has other \
     tables or streams (compare their columns' types, enum variants, lifetimes and placements); run a \
     binary that holds the ledger's version"
)]
pub struct OtherTables {
    name: String,
    needed: u32,
}

/// An application in SQL, as a ledger, a backup or an export stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlFile {
    /// The application's name.
    pub name: String,
    /// One of its versions.
    #[serde(flatten)]
    pub source: SqlSource,
}

/// A ledger runs an application in SQL, and the command has another application.
#[derive(Debug, thiserror::Error)]
#[error(
    "the ledger runs the SQL application `{}`, whose text it stores, and this is another \
     application. Use the `ledgerline` binary, and name no file. To change the text, use `deploy`",
    .0.name
)]
pub struct OtherSql(pub Box<SqlFile>);

impl SqlFile {
    /// That of an application, if it is written in SQL.
    pub fn of(application: &Application) -> Option<SqlFile> {
        SqlFile::named(application.name(), application.sql())
    }

    /// That of an application with this name and perhaps a source.
    pub fn named(name: &str, source: Option<&SqlSource>) -> Option<SqlFile> {
        source.map(|source| SqlFile { name: name.into(), source: source.clone() })
    }

    /// Refuses an application that is no version of it.
    pub fn check(self, application: &Application) -> Result<(), OtherSql> {
        let is_related = application.sql().is_some_and(|own| own.is_related_to(&self.source));
        if is_related { Ok(()) } else { Err(OtherSql(self.into())) }
    }
}

/// The facts that every node, disk and peer must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random when the ledger is created.
    pub ledger: u64,
    /// The application's name.
    pub application: String,
    /// The application's fingerprint.
    pub fingerprint: u64,
    /// The ledger's shape.
    pub layout: Layout,
    /// `None` for a ledger that only takes posted events.
    pub kafka: Option<KafkaIdentity>,
    /// The configuration that all this holds for.
    pub configuration: Configuration,
}

/// What tells one configuration from another, beside the layout and the fingerprint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// It rises from 0, and skips the numbers of cancelled reconfigurations.
    pub number: u32,
    /// The application's version.
    pub version: u32,
    /// That version's [`Application::stored_forms`]. An older ledger keeps it in `forms/` instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_forms: Option<u64>,
    /// That version's source, if it is written in SQL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sql: Option<SqlSource>,
    /// The version before, and the checkpoint whose rows both were found to read alike, if any of
    /// their tables differ in type.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows_compared: Option<(u32, Epoch)>,
    /// Every node, in the order of their ids.
    pub members: Vec<Member>,
    /// Whether the ledger has ended with the configuration before this one. No event runs in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ended: bool,
    /// Where the ledger came from, if it was restored from a backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ancestry: Option<Ancestry>,
}

/// A restored ledger has an id of its own, so that no process, disk or backup of the original takes
/// it for that. Its epochs and offsets go on from the original's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The id of the ledger that was backed up.
    pub parent: u64,
    /// The last epoch that the two share.
    pub epoch: Epoch,
    /// The id of the first ledger in the line, by which Kafka clients know the topics.
    pub founder: u64,
    /// Whether it has replaced its parent, whose backup was fenced. Any other is only a copy.
    /// Ledgers that were restored before format 7 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_taken_over: Option<bool>,
}

/// One node of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its part in the layout.
    pub id: NodeId,
    /// Its name in the configuration file.
    pub name: String,
    /// Its zone, if the ledger has zones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its mesh address, for nodes whose configuration file does not list it.
    pub mesh: Option<String>,
    /// Its HTTP address, likewise.
    pub http: String,
    /// Its address for Kafka clients, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kafka: Option<String>,
    /// See [`Configuration::number_of`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u16>,
    /// Its folder, for when it starts with a file that no longer lists it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dir: Option<String>,
    /// The addresses that its name had before it last joined. A file that has one of them is old.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former: BTreeSet<String>,
}

impl Member {
    /// Brings a file's entry up to date. An address that the ledger never had stays, since the file
    /// may be newer than the ledger, or may name a proxy.
    fn update(&self, listed: &NodeConfig) -> NodeConfig {
        let mut node = listed.clone();
        if node.mesh.as_ref().is_some_and(|mesh| self.former.contains(mesh)) {
            node.mesh.clone_from(&self.mesh);
        }
        if self.former.contains(&node.http) {
            node.http.clone_from(&self.http);
        }
        if node.kafka.as_ref().is_some_and(|kafka| self.former.contains(kafka)) {
            node.kafka.clone_from(&self.kafka);
        }
        node
    }

    fn addresses(&self) -> impl Iterator<Item = &String> {
        self.mesh.iter().chain([&self.http]).chain(&self.kafka)
    }
}

impl Configuration {
    /// This configuration, with a version of the application.
    pub fn with_version(&self, application: &Application) -> Configuration {
        let (version, stored_forms) = (application.version(), Some(application.stored_forms()));
        let sql = application.sql().cloned();
        Configuration { version, stored_forms, sql, ..self.clone() }
    }

    /// This configuration, with the nodes that a file lists. One that stays in its shard keeps its
    /// id if it can, since replies to its clients are addressed to that. One that the file gives no
    /// zone keeps the zone that it has.
    pub fn with_members(&self, config: &Config) -> Configuration {
        let mut free: Vec<NodeId> = config.members().map(|(id, _)| id).collect();
        let mut take = |wanted: &dyn Fn(NodeId) -> bool| {
            Some(free.remove(free.iter().position(|&id| wanted(id))?))
        };
        let kept = config
            .nodes
            .iter()
            .map(|node| take(&|id| id.shard.0 == node.shard && self.id_of(&node.name) == Some(id)));
        let kept: Vec<_> = kept.collect();
        let taken = BTreeSet::from_iter(self.members.iter().map(|it| self.number_of(&it.name)));
        let mut free_numbers = (0..=u16::MAX).filter(|&number| !taken.contains(&Some(number)));
        let members = config.nodes.iter().zip(kept).map(|(node, kept)| {
            let id = kept.or_else(|| take(&|id| id.shard.0 == node.shard));
            let id = id.expect("a shard has an id for each of its nodes");
            let known = self.member(&node.name);
            let NodeConfig { name, dir, mesh, http, kafka, .. } =
                known.map_or_else(|| node.clone(), |known| known.update(node));
            let dir = dir.to_str().filter(|_| config.is_cluster()).map(str::to_owned);
            let former = known.map(|known| known.former.clone()).unwrap_or_default();
            let zone = node.zone.clone().or_else(|| known?.zone.clone());
            let number = self.number_of(&name).or_else(|| free_numbers.next());
            Member { id, name, zone, mesh, http, kafka, number, dir, former }
        });
        let mut members: Vec<_> = members.collect();
        members.sort_by_key(|member| member.id);
        let mut next = Configuration { members, sql: self.sql.clone(), ..*self };
        if !next.has_members_of(self) && next.members.iter().all(|member| member.zone.is_some()) {
            next.align_with_zones(self);
        }
        next
    }

    /// Large payloads travel between replicas of equal number, so every shard numbers its replicas by
    /// one order of the zones. That order follows the numbers `before`, so that few nodes change theirs.
    fn align_with_zones(&mut self, before: &Configuration) {
        let mut numbers = BTreeMap::<Option<String>, (u64, u64)>::new();
        let is_old_zone = |zone| {
            self.members.iter().any(|it| it.zone == zone && before.member(&it.name).is_some())
        };
        for member in &self.members {
            let (sum, count) = numbers.entry(member.zone.clone()).or_default();
            // A new zone takes the numbers that the one which it replaces has left free.
            let inherits = !before.members.is_empty() && !is_old_zone(member.zone.clone());
            if inherits || before.id_of(&member.name) == Some(member.id) {
                (*sum, *count) = (*sum + u64::from(member.id.replica), *count + 1);
            }
        }
        let mean = |(sum, count): (u64, u64)| (sum << 16).checked_div(count);
        self.members.sort_by_key(|it| (it.id.shard, mean(numbers[&it.zone]), it.zone.clone()));
        for shard in self.members.chunk_by_mut(|a, b| a.id.shard == b.id.shard) {
            (0..).zip(shard).for_each(|(replica, member)| member.id.replica = replica);
        }
    }

    /// Notes where the nodes that are not in `running` have been before, by the ledger's `history`.
    pub fn note_former_addresses(&mut self, running: &Configuration, history: &[Identity]) {
        for member in self.members.iter_mut().filter(|it| running.member(&it.name).is_none()) {
            let earlier = history.iter().filter_map(|it| it.configuration.member(&member.name));
            let is_left = |address: &&String| member.addresses().all(|own| own != *address);
            member.former = earlier.flat_map(Member::addresses).filter(is_left).cloned().collect();
        }
    }

    /// The node of this name, if it has a part.
    pub fn member(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.name == name)
    }

    /// The part that the node of this name has, if any.
    pub fn id_of(&self, name: &str) -> Option<NodeId> {
        self.member(name).map(|member| member.id)
    }

    /// The number by which Kafka clients know a node. They cache it, so a node keeps its own for as
    /// long as it stays, and a new one never gets that of a node which it replaces.
    pub fn number_of(&self, name: &str) -> Option<u16> {
        let (place, member) = (0..).zip(&self.members).find(|(_, member)| member.name == name)?;
        Some(member.number.unwrap_or(place))
    }

    /// Whether both have the same nodes in the same parts and zones, wherever they listen.
    pub fn has_members_of(&self, other: &Configuration) -> bool {
        let is_there = |own: &Member| {
            other.member(&own.name).is_some_and(|it| (it.id, &it.zone) == (own.id, &own.zone))
        };
        self.members.len() == other.members.len() && self.members.iter().all(is_there)
    }
}

/// The things in Kafka that belong to a ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KafkaIdentity {
    /// Each topic's id by its name, so that a recreated topic is noticed.
    pub topic_ids: BTreeMap<String, String>,
    /// The producer id that all publishers share.
    pub producer_id: i64,
    /// The source topics that this ledger created, and so may trim.
    pub created_sources: BTreeSet<String>,
}

impl Identity {
    /// The identity of a ledger that is about to be created.
    pub fn draw(
        application: &Application,
        config: &Config,
        kafka: Option<KafkaIdentity>,
    ) -> Identity {
        Identity {
            ledger: rand::random(),
            application: application.name().into(),
            fingerprint: application.fingerprint(),
            layout: config.layout(application),
            kafka,
            configuration: Configuration::default().with_version(application).with_members(config),
        }
    }

    /// The ledger's id, or that of the first ledger from which it descends through backups.
    pub fn founder(&self) -> u64 {
        self.configuration.ancestry.map_or(self.ledger, |it| it.founder)
    }

    /// Its application, if that is written in SQL.
    pub fn sql(&self) -> Option<SqlFile> {
        SqlFile::named(&self.application, self.configuration.sql.as_ref())
    }

    /// Whether the ledger is a cluster's, and not an embedded one.
    pub fn is_cluster(&self) -> bool {
        self.kafka.is_some()
            || self.configuration.members.iter().any(|member| member.mesh.is_some())
    }

    /// Refuses a binary or a configuration file that could not be this ledger's, whatever its
    /// layout and version.
    pub fn check(&self, application: &Application, config: &Config) -> Result<()> {
        match self.sql() {
            Some(sql) => sql.check(application)?,
            None => ensure!(
                application.sql().is_none(),
                "the ledger at {} runs an application in Rust; name no SQL file",
                config.checkpoints.url,
            ),
        }
        ensure!(
            self.application == application.name(),
            "the ledger at {} belongs to the application `{}`, but this binary holds `{}`; \
             run that application's binary, or name another [checkpoints]",
            config.checkpoints.url,
            self.application,
            application.name(),
        );
        ensure!(
            self.is_cluster() == config.is_cluster(),
            "an embedded ledger is run with `serve`, and a cluster's with `node` and \
             [[log_servers]]; the ledger at {} is of the other kind",
            config.checkpoints.url,
        );
        ensure!(
            self.kafka.is_some() == config.kafka.is_some(),
            "the ledger at {} was created {} a [kafka] section, and that cannot be changed",
            config.checkpoints.url,
            if self.kafka.is_some() { "with" } else { "without" },
        );
        Ok(())
    }

    /// Refuses a ledger that has ended.
    pub fn check_not_ended(&self) -> Result<()> {
        ensure!(
            !self.configuration.has_ended,
            "the ledger was ended by `snapshot export --final`, and never runs again. Follow \
             \"Starting over\" in docs/how-to/start-over.md to go on with a new one"
        );
        Ok(())
    }

    /// Refuses a configuration file that describes other shards, replicas or lanes than the ledger has.
    pub fn check_layout(&self, application: &Application, config: &Config) -> Result<()> {
        let shape = |Layout { shards, replicas, lanes, .. }: &Layout| {
            format!("{shards} shards and {replicas} replicas, with {lanes} lanes")
        };
        let (ours, theirs) = (shape(&config.layout(application)), shape(&self.layout));
        ensure!(
            ours == theirs,
            "the ledger's layout is {theirs}, but the configuration file describes {ours}; \
             use the ledger's own configuration file, or change its layout with `layout apply`",
        );
        Ok(())
    }

    /// Whether this configuration runs that very version.
    pub fn is_of(&self, version: &Application) -> bool {
        version.fingerprint() == self.fingerprint
            && self.configuration.stored_forms.is_none_or(|forms| version.has_forms(forms))
    }

    /// The version that this configuration runs, from among those that `application` holds. One in
    /// SQL is compiled if need be.
    pub fn version_in<'a>(
        &self,
        application: &'a Arc<Application>,
    ) -> Result<&'a Arc<Application>> {
        let partial = application.versions().filter_map(|version| version.with_partial_entries());
        let found = application.versions().chain(partial).find(|version| self.is_of(version));
        let compiled = || application.related_sql(self.configuration.sql.as_ref()?);
        let found = found.map(Ok).or_else(compiled).transpose().map_err(anyhow::Error::msg)?;
        found.filter(|version| self.is_of(version)).ok_or_else(|| {
            if let Some(Err(other)) = self.sql().map(|sql| sql.check(application)) {
                return other.into();
            }
            let (name, needed) = (self.application.clone(), self.configuration.version);
            let held: Vec<_> = application.versions().map(|version| version.version()).collect();
            match held.contains(&needed) {
                true => OtherTables { name, needed }.into(),
                false => anyhow::anyhow!(
                    "the ledger needs version {needed} of `{name}`, but this binary holds only the \
                     versions {held:?}; run a binary that holds the ledger's version"
                ),
            }
        })
    }

    /// The slots of the node of this name, if it has a part in this configuration.
    pub fn slots_of(&self, name: &str) -> Option<Range<u16>> {
        self.configuration.id_of(name).map(|id| self.layout.slots_of(id.shard))
    }

    /// `config` with this configuration's nodes in place of the file's, since the file may be older
    /// or newer than the ledger. The ledger decides which node holds which shard. The file gives
    /// the addresses of the nodes that it lists, unless a name has left those and come back.
    pub fn configure(&self, config: &Config) -> Config {
        let nodes = self.configuration.members.iter().map(|member| {
            let listed = config.nodes.iter().find(|node| node.name == member.name);
            let node = listed.map(|node| member.update(node)).unwrap_or_else(|| {
                let Member { name, mesh, http, kafka, dir, .. } = member.clone();
                let dir = dir.unwrap_or_default().into();
                NodeConfig { name, shard: 0, zone: None, dir, mesh, http, kafka }
            });
            NodeConfig { shard: member.id.shard.0, zone: member.zone.clone().or(node.zone), ..node }
        });
        Config { nodes: nodes.collect(), ..config.clone() }
    }
}
