//! Which build was last found to place the stored keys of which slots as they are stored.
//!
//! Each is an empty object `placements/BUILD_SLOTS`. Losing one costs only another check.

use std::ops::Range;

use bytes::Bytes;

use super::layer::{overlap, parse_slots};
use super::{CheckpointStore, Result};

const PLACEMENTS: &str = "placements";

fn path(build: u64, slots: &Range<u16>) -> String {
    format!("{PLACEMENTS}/{build:016x}_{:04}-{:04}", slots.start, slots.end)
}

impl CheckpointStore {
    /// Whether `build` is the last to have been [noted](Self::note_placements) for all these slots.
    pub async fn has_placements_of(&self, build: u64, slots: &Range<u16>) -> Result<bool> {
        let noted = self.placements().await?;
        let has = |slot| noted.iter().any(|(_, of, slots)| *of == build && slots.contains(&slot));
        Ok(slots.clone().all(has))
    }

    /// Notes that `build` finds every row of these slots. Other builds may not find those that it adds.
    pub async fn note_placements(&self, build: u64, slots: &Range<u16>) -> Result<()> {
        self.forget_placements(slots, Some(build)).await?;
        self.objects.put(&path(build, slots), Bytes::new()).await
    }

    /// Has these slots checked again at the next start of any build, `except` one.
    pub async fn forget_placements(&self, slots: &Range<u16>, except: Option<u64>) -> Result<()> {
        let mut others = self.placements().await?;
        others.retain(|(_, of, noted)| Some(*of) != except && overlap(noted, slots));
        self.objects.delete(others.into_iter().map(|(path, ..)| path).collect()).await
    }

    async fn placements(&self) -> Result<Vec<(String, u64, Range<u16>)>> {
        let listed = self.objects.list(PLACEMENTS).await?;
        let noted = listed.iter().filter_map(|object| {
            let (build, slots) = object.stem().split_once('_')?;
            let (build, slots) = (u64::from_str_radix(build, 16).ok()?, parse_slots(slots)?);
            (object.path == path(build, &slots)).then(|| (object.path.clone(), build, slots))
        });
        Ok(noted.collect())
    }
}
