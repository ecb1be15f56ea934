//! Fewer round trips to the store while events wait for them, as they do in a reconfiguration.
//!
//! For as long as a [`Haste`] is held, this process asks for an object and its copy at once, and waits for
//! no pin. It also remembers, for a moment, the objects that it has read or written and that never change.
//! It remembers no absence and no listing, so it learns of everything new as soon as it otherwise would.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use ledgerline_protocol::ShardId;
use parking_lot::Mutex;

use super::layer::overlap;
use super::objects::{Objects, spawn};
use super::part::{PartRecord, part_name};
use super::{CONFIGURATIONS, CheckpointStore, DATA, MANIFESTS, Manifest, PARTS, Result, document};

/// An object that the store loses must be missed before long, or nobody would put it back.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

/// An object, or `None` if a request that was made ahead of time has not brought it.
type Remembered = Shared<BoxFuture<'static, Option<Bytes>>>;

/// Keeps a process's requests to the store in haste, until it is dropped.
pub struct Haste(Recent);

/// What a process remembers while it is in haste.
#[derive(Clone, Default)]
pub(super) struct Recent(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    holders: usize,
    room_bytes: usize,
    objects: BTreeMap<String, Entry>,
}

struct Entry {
    since: Instant,
    bytes: usize,
    object: Remembered,
}

impl Drop for Haste {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.holders -= 1;
        if state.holders == 0 {
            state.objects.clear();
        }
    }
}

impl Recent {
    pub fn is_in_haste(&self) -> bool {
        self.0.lock().holders > 0
    }

    pub async fn recall(&self, path: &str) -> Option<Bytes> {
        let object = self.0.lock().find(path)?.object.clone();
        object.await
    }

    /// Notes what the store has just been seen to hold.
    pub fn remember(&self, path: &str, object: &Bytes) {
        if self.is_in_haste() && is_worth_remembering(path, object) {
            self.add(path, object.len(), || future::ready(Some(object.clone())).boxed());
        }
    }

    pub fn forget(&self, path: &str) {
        self.0.lock().objects.remove(path);
    }

    fn add(
        &self,
        path: &str,
        bytes: usize,
        get: impl FnOnce() -> BoxFuture<'static, Option<Bytes>>,
    ) {
        let state = &mut *self.0.lock();
        state.objects.retain(|_, entry| entry.since.elapsed() < REMEMBERED_FOR);
        let used_bytes: usize = state.objects.values().map(|entry| entry.bytes).sum();
        if state.holders > 0 && used_bytes.saturating_add(bytes) <= state.room_bytes {
            let entry = Entry { since: Instant::now(), bytes, object: get().shared() };
            state.objects.insert(path.into(), entry);
        }
    }
}

impl State {
    fn find(&self, path: &str) -> Option<&Entry> {
        self.objects.get(path).filter(|entry| entry.since.elapsed() < REMEMBERED_FOR)
    }
}

/// Files of data are named by their content, and their readers check it. These documents are only ever created.
fn is_worth_remembering(path: &str, object: &[u8]) -> bool {
    let is_decision = || path.ends_with(".proposal.json") || path.ends_with(".verdict.json");
    match path.split('/').next().unwrap_or_default() {
        DATA => !path.ends_with(".copy"),
        MANIFESTS | PARTS => document::is_whole(object),
        CONFIGURATIONS => is_decision() && document::is_whole(object),
        _ => false,
    }
}

impl Objects {
    /// Begins to read an object of about this size, for readers that are yet to ask for it.
    fn read_ahead(&self, path: &str, bytes: usize) {
        if self.recent.0.lock().find(path).is_some() {
            return;
        }
        let (objects, own_path) = (self.clone(), path.to_owned());
        let get = async move {
            let object = objects.get_one(&own_path).await.ok()??;
            is_worth_remembering(&own_path, &object).then_some(object)
        };
        self.recent.add(path, bytes, || spawn(get).boxed());
    }
}

impl CheckpointStore {
    /// Puts this process in haste. What it remembers takes up to `room_bytes`.
    pub fn hasten(&self, room_bytes: usize) -> Haste {
        let mut state = self.objects.recent.0.lock();
        state.holders += 1;
        state.room_bytes = room_bytes;
        Haste(self.objects.recent.clone())
    }

    /// Whether this process holds a [`Haste`].
    pub fn is_in_haste(&self) -> bool {
        self.objects.recent.is_in_haste()
    }

    /// Takes two steps of which the second needs nothing of the first. The first one's error counts.
    pub async fn in_turn_unless_in_haste<A, B>(
        &self,
        first: impl Future<Output = Result<A>>,
        second: impl Future<Output = Result<B>>,
    ) -> Result<(A, B)> {
        if !self.is_in_haste() {
            return Ok((first.await?, second.await?));
        }
        let (first, second) = future::join(first, second).await;
        Ok((first?, second?))
    }

    /// In haste, reads ahead what a checkpoint has changed in these slots, and where a shard's topics then
    /// stand. A restore would ask for each file's index and then for its rows, one table after another.
    pub async fn read_last_delta(&self, last: &Manifest, shard: ShardId, slots: Range<u16>) {
        let store = Self { objects: self.objects.impatient(), ..self.clone() };
        let step = last.lineage.steps().next().filter(|_| !store.objects.are_folders());
        let Some((from, to)) = step else { return };
        // The process keeps these files anyway.
        last.topic_files_of(shard).for_each(|file| store.objects.read_ahead(&file.path, 0));
        let Ok(previous) = store.manifest(from).await else { return };
        let read = async |owner| {
            let path = part_name(&previous, owner, from, to).index_path();
            let Ok(Some(part)) = store.objects.find::<PartRecord>(&path).await else { return };
            for (_, file) in part.files.iter().filter(|(_, file)| overlap(&file.slots, &slots)) {
                store.objects.read_ahead(&file.path, file.bytes as usize);
            }
        };
        let layout = &previous.layout;
        let owners = layout.all_shards().filter(|&owner| overlap(&layout.slots_of(owner), &slots));
        future::join_all(owners.map(read)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_on;

    const PART: &str = "parts/part.json";

    /// Two processes' views of one store.
    fn two_views(folder: &tempfile::TempDir) -> [CheckpointStore; 2] {
        let config = ledgerline_config::CheckpointsConfig {
            url: folder.path().display().to_string(),
            ..Default::default()
        };
        [(); 2].map(|()| CheckpointStore::open(&config).unwrap())
    }

    fn put(store: &CheckpointStore, path: &str, number: u32) {
        block_on(store.objects.put(path, document::encode(&number))).unwrap();
    }

    fn find(store: &CheckpointStore, path: &str) -> Option<u32> {
        block_on(store.objects.find(path)).unwrap()
    }

    #[test]
    fn haste_hides_no_new_object_and_no_change_of_one_that_may_change() {
        let folder = tempfile::tempdir().unwrap();
        let [hasty, other] = two_views(&folder);
        let _haste = hasty.hasten(1 << 20);
        assert_eq!(find(&hasty, PART), None);
        put(&other, PART, 1);
        assert_eq!(find(&hasty, PART), Some(1));
        for path in ["ledger.json", "losses.json", "configurations/0000000001.settings.json"] {
            for number in [1, 2] {
                put(&other, path, number);
                assert_eq!(find(&hasty, path), Some(number), "{path}");
            }
        }
        block_on(other.objects.once().delete(vec!["losses.json".into()])).unwrap();
        assert_eq!(find(&hasty, "losses.json"), Some(2), "its copy stands in");
    }

    #[test]
    fn an_object_is_remembered_only_for_a_moment_within_the_room_and_while_in_haste() {
        let folder = tempfile::tempdir().unwrap();
        let [store, _] = two_views(&folder);
        let (recent, part) = (&store.objects.recent, document::encode(&1));
        let haste = store.hasten(part.len());
        recent.remember(PART, &part);
        recent.remember("parts/second.json", &part);
        assert_eq!(recent.0.lock().objects.len(), 1);
        std::thread::sleep(REMEMBERED_FOR);
        assert_eq!(block_on(recent.recall(PART)), None);
        recent.remember(PART, &part);
        drop(haste);
        assert_eq!(block_on(recent.recall(PART)), None);
    }
}
