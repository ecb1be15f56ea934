//! How nodes prove to each other that they use the same checkpoint store, and not copies of one.
//!
//! A copy has the same identity and the same checkpoints, and one store may have several addresses.
//! So a node that starts writes a random *token*, and its peers look for that in their own store.
//! For nodes that never meet, the first to use the store at a new address marks that *move* in it.

use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::objects::{Objects, is_number};
use super::{CheckpointStore, Result};

const TOKENS: &str = "tokens";
const ELSEWHERE: &str = "elsewhere";

fn token_path(node: &str, token: u64) -> String {
    format!("{TOKENS}/{node}/{token:016x}")
}

fn move_path(mark: u64) -> String {
    format!("moves/{mark:016x}")
}

fn retired_label_path(lane: u16, label: u128) -> String {
    format!("moves/{label:032x}-left-by-lane-{lane}")
}

fn elsewhere_path(node: &str) -> String {
    format!("{ELSEWHERE}/{node}.txt")
}

impl CheckpointStore {
    /// Writes a node's token in place of its earlier ones. Each has a name of its own, so a request
    /// that comes late spoils nothing.
    pub async fn leave_token(&self, node: &str, token: u64) -> Result<()> {
        let path = token_path(node, token);
        for location in self.objects.apart() {
            let mut earlier = location.once().list(&format!("{TOKENS}/{node}")).await?;
            earlier.retain(|it| it.path != path && is_number(it.stem(), 16, 16));
            location.once().put(&path, Bytes::new()).await?;
            location.once().delete(earlier.into_iter().map(|it| it.path).collect()).await?;
        }
        Ok(())
    }

    /// Whether that node has left this token in every location, as each can be moved alone.
    pub async fn has_token(&self, node: &str, token: u64) -> Result<bool> {
        for location in self.objects.apart() {
            if location.once().get(&token_path(node, token)).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A hash of where this process finds the store. Copies differ in it, and so may two ways to one store.
    pub fn address(&self) -> u64 {
        self.hash_locations(|location| location.locate(""))
    }

    /// As [`Self::address`], but the same for every spelling of a folder's path.
    pub fn resolved_address(&self) -> u64 {
        self.hash_locations(|location| match std::fs::canonicalize(location.url()) {
            Ok(folder) => format!("{}/", folder.display()),
            Err(_) => location.locate(""),
        })
    }

    fn hash_locations(&self, name_of: impl Fn(&Objects) -> String) -> u64 {
        // One path can lead to different folders on different machines.
        let describe = |location: Objects| {
            let inode = std::fs::metadata(location.url()).map_or(0, |folder| folder.ino());
            format!("{} {inode}\n", name_of(&location))
        };
        xxh3_64(self.objects.apart().map(describe).collect::<String>().as_bytes())
    }

    /// Leaves the mark of a move in every location. It is never deleted, so any later copy has it too.
    pub async fn mark_move(&self, mark: u64) -> Result<()> {
        for location in self.objects.apart() {
            location.put(&move_path(mark), Bytes::new()).await?;
        }
        Ok(())
    }

    /// The full names of the objects that this copy would hold if it had seen that move.
    pub async fn missing_marks_of_move(&self, mark: u64) -> Result<Vec<String>> {
        let mut missing = Vec::new();
        for location in self.objects.apart() {
            if location.get(&move_path(mark)).await?.is_none() {
                missing.push(location.locate(&move_path(mark)));
            }
        }
        Ok(missing)
    }

    /// Records that a lane has committed another label than this one.
    pub async fn retire_label(&self, lane: u16, label: u128) -> Result<()> {
        self.objects.put(&retired_label_path(lane, label), Bytes::new()).await
    }

    /// Whether a copy of a lane that has this label has [missed a commit](Self::retire_label).
    pub async fn is_label_retired(&self, lane: u16, label: u128) -> Result<bool> {
        Ok(self.objects.get(&retired_label_path(lane, label)).await?.is_some())
    }

    /// Notes whether a node was last found to use another copy of this store.
    pub async fn note_elsewhere(&self, node: &str, is_elsewhere: bool) -> Result<()> {
        let path = elsewhere_path(node);
        match is_elsewhere {
            true => {
                self.objects.once().put(&path, "It uses another copy of this store.\n".into()).await
            }
            false => self.objects.once().delete(vec![path]).await,
        }
    }

    /// Those of `nodes` that are [noted](Self::note_elsewhere) as using another copy.
    pub async fn nodes_elsewhere(&self, nodes: &[String]) -> Result<Vec<String>> {
        let notes = self.objects.once().list(ELSEWHERE).await?;
        let is_noted = |node: &&String| {
            // A listing escapes some characters of a name.
            let path = object_store::path::Path::from(elsewhere_path(node));
            notes.iter().any(|note| note.path == path.as_ref())
        };
        Ok(nodes.iter().filter(is_noted).cloned().collect())
    }
}
