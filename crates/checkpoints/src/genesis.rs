//! Creating a ledger. Everything is first written under names that nothing refers to, and
//! then one conditional write of the identity makes it the ledger. So a creator that fails, dies
//! or loses a race leaves no half-made ledger, and harms no finished one.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, TableSchema};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::topics::Histories;
use ledgerline_protocol::{Checkpoint, Epoch, Layout};
use ledgerline_release::Formats;
use serde::{Deserialize, Serialize};

use super::answers::{RERUNS, with_next_history};
use super::configurations::{proposal_path, verdict_path};
use super::layer::LayerName;
use super::manifest::manifest_path;
use super::objects::REQUESTS_AT_ONCE;
use super::row_file::RowFile;
use super::{
    CheckpointStore, CheckpointStoreError, Contents, Documents, GENESIS, IDENTITY, Manifest, PARTS,
    Piece, Proposal, Result, StagedTable, Verdict, document,
};

/// Epoch 0's bases: written to the checkpoint store, and waiting for
/// [`CheckpointStore::create_ledger`].
#[derive(Debug)]
pub struct StartingTables {
    /// Says what they were loaded from, so that a later command can tell whether it is given the
    /// same. It is [`StartingTables::NOTHING_LOADED`] at first.
    pub digest: u64,
    layout: Layout,
    tables: Vec<String>,
    expiring: Vec<TableId>,
    /// The ledger time at which the new ledger starts. The rows' expiry deadlines are on that
    /// clock.
    time: LedgerTime,
    attempt: u64,
    bases: Vec<(LayerName, Vec<RowFile>)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Root {
    identity: Identity,
    attempt: u64,
    locations: usize,
    /// The starting tables' digest. A ledger in the older format has none.
    #[serde(default)]
    loaded: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_lease: bool,
}

#[derive(Serialize, Deserialize)]
struct Genesis {
    manifest: Manifest,
    bases: Vec<(LayerName, Vec<RowFile>)>,
    /// What else a ledger that is restored from a backup begins with.
    #[serde(default, skip_serializing_if = "Documents::is_empty")]
    documents: Documents,
    /// Segments that an interrupted restore of a later moment has left. Retention would go by their age,
    /// so whoever finishes the creation deletes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    strays: Vec<String>,
}

fn genesis_path(attempt: u64) -> String {
    format!("{GENESIS}/{attempt:016x}.json")
}

impl StartingTables {
    /// The digest of tables that came from nowhere.
    pub const NOTHING_LOADED: u64 = 0;

    /// Tables of these names, with no rows.
    pub fn empty(tables: impl IntoIterator<Item = impl Into<String>>, layout: &Layout) -> Self {
        let tables: Vec<String> = tables.into_iter().map(Into::into).collect();
        let attempt = rand::random();
        let mut bases = Vec::new();
        for table in (0..=u8::MAX).take(tables.len()).map(Some) {
            for slots in layout.all_shards().map(|shard| layout.slots_of(shard)) {
                let name = LayerName { from: None, to: Epoch(0), slots, table, attempt };
                bases.push((name, Vec::new()));
            }
        }
        let (expiring, time) = Default::default();
        let digest = Self::NOTHING_LOADED;
        Self { digest, layout: layout.clone(), tables, expiring, time, attempt, bases }
    }

    /// An application's tables, with no rows, as of this time.
    pub fn of(application: &Application, layout: &Layout, time: LedgerTime) -> Self {
        let empty = Self::empty(application.tables().iter().map(TableSchema::name), layout);
        Self { expiring: application.expiring_tables().collect(), time, ..empty }
    }

    /// Makes staged rows their table's. `ranges` cover all slots in order, and are all written.
    pub fn add(&mut self, staged: &StagedTable, ranges: &[Range<u16>]) -> Result<()> {
        for (name, _) in self.bases.iter_mut().filter(|(name, _)| name.holds(staged.table)) {
            name.attempt = staged.attempt;
        }
        for file in staged.files(ranges)? {
            let base = self.base_of(staged.table, file.slots.start);
            self.bases[base].1.push(file);
        }
        Ok(())
    }

    /// A table's rows, if it has any.
    pub fn pieces(&self, table: TableId) -> Vec<Piece> {
        let bases =
            self.bases.iter().filter(|(name, files)| name.holds(table) && !files.is_empty());
        let piece = |(name, files): &(LayerName, Vec<_>)| {
            Piece::new(table, None, name.slots.clone(), true, [&files[..]].into_iter())
        };
        bases.map(piece).collect()
    }

    fn base_of(&self, table: TableId, slot: u16) -> usize {
        let shard = self.layout.owner_of_slot(slot);
        usize::from(table.0) * usize::from(self.layout.shards) + usize::from(shard.0)
    }
}

impl CheckpointStore {
    /// The ledger's identity in its first configuration, or `None` if the checkpoint store holds no
    /// ledger.
    pub async fn identity(&self) -> Result<Option<Identity>> {
        let root: Option<Root> = self.find_identity(0, IDENTITY).await?;
        if root.is_none() && !self.checkpoints().await?.is_empty() {
            return Ok(Some(self.objects.read::<Root>(IDENTITY).await?.identity));
        }
        if let Some(root) = &root {
            self.objects.check_locations(root.attempt, root.locations).await?;
        }
        Ok(root.map(|root| root.identity))
    }

    /// The [digest](StartingTables::digest) of the tables that the ledger began with, if it is known.
    pub async fn starting_digest(&self) -> Result<Option<u64>> {
        Ok(self.objects.read::<Root>(IDENTITY).await?.loaded)
    }

    /// Whether a backup's lease has ever bound the ledger.
    pub async fn has_had_lease(&self) -> Result<bool> {
        Ok(self.objects.read::<Root>(IDENTITY).await?.had_lease)
    }

    /// Makes the starting tables epoch 0 of a new ledger. Refuses if the checkpoint store holds one
    /// already. Whoever wrote the tables must have [claimed](Self::claim) it.
    pub async fn create_ledger(
        &self,
        identity: &Identity,
        checkpoint: &Checkpoint,
        tables: &StartingTables,
    ) -> Result<()> {
        assert!(checkpoint.epoch == Epoch(0) && identity.layout == tables.layout);
        let StartingTables { digest, layout, tables, expiring, time, attempt, bases } = tables;
        let mut checkpoint = checkpoint.clone();
        checkpoint.lanes[0].time = *time;
        let manifest = Manifest {
            lineage: Default::default(),
            topics: Vec::new(),
            indexed: Vec::new(),
            checkpoint,
            configuration: 0,
            layout: layout.clone(),
            tables: tables.clone(),
            expiring: expiring.clone(),
        };
        let (documents, strays) = Default::default();
        let genesis = Genesis { manifest, bases: bases.clone(), documents, strays };
        self.create(identity, (*attempt, *digest), genesis).await
    }

    /// As [`Self::create_ledger`], from a checkpoint whose files have been copied here. That begins
    /// configuration 1, which `identity` describes, as its parts were written under other layouts.
    /// It also begins a history, after those of the `past`. Its offsets leap, unless the checkpoint
    /// `is_last` of its ledger, which has then given out no later ones.
    pub async fn create_restored_ledger(
        &self,
        identity: &Identity,
        mut contents: Contents,
        past: Histories,
        is_last: bool,
    ) -> Result<()> {
        contents.strike_unneeded_results(&self.files())?;
        let Manifest { tables, expiring, layout, configuration, .. } = contents.manifest.clone();
        assert!(
            (configuration, identity.configuration.number) == (1, 1) && identity.layout == layout
        );
        let (starts, replacements, indexes) = Default::default();
        let proposal = Proposal {
            identity: identity.clone(),
            tables,
            expiring,
            starts,
            replacements,
            indexes,
            checked: None,
        };
        let takes_over = identity.configuration.ancestry.and_then(|past| past.has_taken_over);
        let mut histories = with_next_history(past, contents.manifest.epoch(), takes_over).await;
        // A copy leaps all the same, as another ledger may go on from there too.
        if !is_last || takes_over != Some(true) {
            histories.leap(&contents.manifest.checkpoint, rand::random());
        }
        let own = [
            (proposal_path(1), document::encode_identity(Formats::own().newest, &proposal)),
            (verdict_path(1), document::encode(&Verdict::Approved)),
            (RERUNS[0].into(), document::encode(&histories.reruns)),
            (RERUNS[1].into(), document::encode(&histories.reruns)),
        ];
        let own = own.map(|(path, bytes)| (path, String::from_utf8_lossy(&bytes).into_owned()));
        let documents = contents.documents().chain(own).collect();
        let mut first = identity.clone();
        first.configuration.number = 0;
        let (bases, strays) = Default::default();
        let genesis = Genesis { manifest: contents.manifest, bases, documents, strays };
        self.create(&first, (rand::random(), identity.ledger), genesis).await
    }

    /// Makes an identity that was copied from another store fit this one, which has one location.
    pub(super) async fn forget_other_locations(&self) -> Result<()> {
        let root = Root { locations: 1, ..self.objects.read(IDENTITY).await? };
        self.objects.put(IDENTITY, self.encode_identity(&root)).await
    }

    async fn create(
        &self,
        identity: &Identity,
        (attempt, digest): (u64, u64),
        mut genesis: Genesis,
    ) -> Result<()> {
        let locations = self.objects.apart().len();
        if locations > 1 {
            self.claim().await?;
            self.objects.mark_locations(attempt).await?;
        }
        // They are listed while no node can write.
        genesis.strays = self.topics_shelf(0).paths_after(genesis.manifest.epoch()).await?;
        self.objects.put(&genesis_path(attempt), document::encode(&genesis)).await?;
        let root = Root {
            identity: identity.clone(),
            attempt,
            locations,
            loaded: Some(digest),
            had_lease: false,
        };
        let root = document::encode_identity(Formats::own().newest, &root);
        if self.objects.create(IDENTITY, root.clone()).await? != root {
            self.objects.delete(vec![genesis_path(attempt)]).await?;
            return Err(self.already_holds_a_ledger());
        }
        self.newest_manifest().await?;
        self.forget_staged().await
    }

    /// The error for an attempt to create a second ledger here.
    pub fn already_holds_a_ledger(&self) -> CheckpointStoreError {
        let url = self.url();
        CheckpointStoreError::Refused(format!(
            "{url} already holds a ledger; name an empty checkpoint store"
        ))
    }

    pub(super) fn holds_no_ledger(&self) -> CheckpointStoreError {
        CheckpointStoreError::Refused(format!("{} holds no ledger; run `init` first", self.url()))
    }

    /// The manifest of epoch 0, as the ledger's creator described it.
    pub(super) async fn first_manifest(&self) -> Result<Manifest> {
        let Root { attempt, .. } = self.objects.read(IDENTITY).await?;
        Ok(self.objects.read::<Genesis>(&genesis_path(attempt)).await?.manifest)
    }

    /// Writes epoch 0's indexes and manifest. They are determined by the identity, so any process
    /// may finish a creation that was interrupted.
    pub(super) async fn finish_creating(&self) -> Result<Manifest> {
        let Some(Root { attempt, identity, .. }) = self.objects.find(IDENTITY).await? else {
            return Err(self.holds_no_ledger());
        };
        let restored_at = identity.configuration.ancestry.map(|it| it.epoch);
        let is_inherited =
            |stem| LayerName::parse(stem).is_some_and(|it| Some(it.to) <= restored_at);
        if !self.objects.list(PARTS).await?.iter().all(|part| is_inherited(part.stem())) {
            // The ledger has run, so starting from epoch 0 could forget what it did.
            let newest = self.checkpoints().await?.pop();
            let newest = newest.ok_or_else(|| self.objects.missing("manifests/*.json"))?;
            return self.manifest(newest).await;
        }
        let Genesis { manifest, bases, documents, strays } =
            self.objects.read(&genesis_path(attempt)).await?;
        self.release_claims().await?;
        self.objects.once().delete(strays).await?;
        let indexes = stream::iter(bases).map(|(name, files)| async move {
            self.objects.put(&name.index_path(), document::encode(&files)).await
        });
        indexes.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        self.put_documents(documents).await?;
        self.objects
            .once()
            .put(&manifest_path(manifest.epoch()), self.objects.encode(&manifest))
            .await?;
        Ok(manifest)
    }
}
