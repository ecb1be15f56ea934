//! The two changes to a ledger's first identity, which may coincide: a lease, and a later format.
//!
//! A folder cannot overwrite a file on a condition. So each writer leaves a mark of its change before it
//! last reads the identity, and reads both marks after it last writes that. Whoever writes last thus sees
//! the mark of any change that it has undone, and makes that again.

use futures::future::try_join3;
use ledgerline_release::Format;

use super::genesis::Root;
use super::{CheckpointStore, IDENTITY, Result, document};

const LEASED: &str = "leased.json";
const UPGRADED: &str = "upgraded.json";

impl CheckpointStore {
    /// Records beside the identity that a lease binds the ledger, so that no node can start without
    /// learning of it.
    pub async fn note_lease(&self) -> Result<()> {
        self.objects.put(LEASED, document::encode(&true)).await?;
        self.apply_amendments().await
    }

    /// As [`Self::raise_format`], for a format that no process has run by yet.
    pub async fn finish_upgrade(&self, configuration: u32, format: Format) -> Result<()> {
        // This comes before the mark, since until then the upgrade may be taken back.
        self.objects.raise_format(IDENTITY, format).await?;
        self.objects.put(UPGRADED, document::encode_identity(format, &format)).await?;
        self.apply_amendments().await?;
        self.raise_format(configuration, format).await
    }

    /// Rewrites the identity until it has all that is marked.
    pub(super) async fn apply_amendments(&self) -> Result<()> {
        let objects = &self.objects;
        loop {
            let (leased, upgraded) =
                (objects.find_whole::<bool>(LEASED), objects.find_whole::<Format>(UPGRADED));
            let (leased, upgraded, bytes) =
                try_join3(leased, upgraded, objects.get(IDENTITY)).await?;
            let bytes = bytes.ok_or_else(|| objects.missing(IDENTITY))?;
            let (mut root, found) = objects.decode_with_version::<Root>(IDENTITY, &bytes)?;
            if (root.had_lease || leased.is_none()) && upgraded <= Some(found) {
                return Ok(());
            }
            root.had_lease |= leased.is_some();
            // Reading the mark has made its format known.
            objects.put(IDENTITY, self.encode_identity(&root)).await?;
        }
    }
}
