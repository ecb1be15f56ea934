//! An operator's word that some schema ids name no schema, in `unknown-schemas.json`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const PATH: &str = "unknown-schemas.json";

/// Ids whose events are rejected if the registry denies them, and do not wait for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnknownSchemas {
    /// The ids.
    pub ids: Range<u32>,
    /// When the word lapses, in ms since 1970. The registry may give these ids out later.
    pub until_ms: u64,
}

impl CheckpointStore {
    /// Those that operators have named, including some that have lapsed.
    pub async fn unknown_schemas(&self) -> Result<Vec<UnknownSchemas>> {
        Ok(self.objects.find_whole(PATH).await?.unwrap_or_default())
    }

    /// Adds some, and forgets those that have lapsed by `now_ms`.
    pub async fn add_unknown_schemas(&self, added: UnknownSchemas, now_ms: u64) -> Result<()> {
        let mut all = self.unknown_schemas().await?;
        all.retain(|unknown| unknown.until_ms > now_ms);
        all.push(added);
        self.objects.put(PATH, document::encode(&all)).await
    }
}
