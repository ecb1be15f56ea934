//! A build's *conduct* is what it makes of the samples, so that changed logic shows with no event to replay.
//!
//! The build that answers runs each sample once more, away from the engine, and saves a digest of the
//! keys, result and rows. A build that is to succeed it does the same, and compares. Both make the very
//! same call, so only other logic can give another digest. Whatever cannot be compared in time passes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Conduct, Sample, patiently};
use ledgerline_protocol::{Build, Claim, Epoch};
use ledgerline_support::STACK_BYTES;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::KeptEvent;

/// Samples usually take a few milliseconds in all. Slow ones must hold up no start or stop.
const TRIAL_PATIENCE: Duration = Duration::from_secs(1);

/// Runs samples on a thread of its own, and each only once.
#[derive(Default)]
pub(crate) struct Trials {
    /// By [`KeptEvent::name`]. `None` for an event that shows nothing.
    known: Arc<Mutex<HashMap<u64, Option<u64>>>>,
    /// A thread holds it, so no other is started while a sample does not return.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Trials {
    /// The digest of each event that could be tried in time, by its name.
    pub async fn run(
        &self,
        application: &Arc<Application>,
        samples: Vec<Sample>,
    ) -> Result<BTreeMap<u64, u64>> {
        let deadline = Instant::now() + TRIAL_PATIENCE;
        let (application, known) = (application.clone(), self.known.clone());
        let trial = async {
            let turn = self.turn.clone().lock_owned().await;
            let work = move || {
                let _turn = turn;
                let events = KeptEvent::all_in(&samples);
                let basis = application.conduct_basis();
                let named = events.iter().map(|event| (event.name(basis), event));
                let events = BTreeMap::from_iter(named);
                known.lock().retain(|name, _| events.contains_key(name));
                for (name, event) in events {
                    if Instant::now() < deadline && !known.lock().contains_key(&name) {
                        let digest = event.conduct_in(&application).map(|bytes| xxh3_64(&bytes));
                        known.lock().insert(name, digest);
                    }
                }
            };
            std::thread::Builder::new()
                .name("samples".into())
                .stack_size(STACK_BYTES)
                .spawn(work)?;
            drop(self.turn.lock().await);
            anyhow::Ok(())
        };
        timeout(TRIAL_PATIENCE, trial).await.unwrap_or(Ok(()))?;
        let known = self.known.lock();
        Ok(known.iter().filter_map(|(&name, &digest)| Some((name, digest?))).collect())
    }
}

/// The samples up to a checkpoint. A later one is left to the replay, whose guard names it if this build
/// crashes on it.
pub(super) fn to_try(
    mut samples: Vec<Sample>,
    application: &Application,
    checkpoint: Epoch,
) -> Vec<Sample> {
    let streams = application.streams().len();
    samples.retain(|sample| usize::from(sample.stream.0) < streams && sample.epoch <= checkpoint);
    samples
}

/// How this build differs from the one with the `claim` on the samples of one node, if it does.
pub(crate) async fn change_of_logic(
    application: &Arc<Application>,
    (own, claim, checkpoint): (Build, Claim, Epoch),
    (store, node): (&CheckpointStore, &str),
) -> Result<Option<String>> {
    let version = application.version();
    let saved = patiently(|| store.conduct_of(node)).await?;
    let counts = |saved: &Conduct| {
        let has_answered = saved.build == claim.build.0 || claim.is_first();
        has_answered && saved.build != own.0 && saved.version == version
    };
    let Some(Conduct { build, digests, .. }) = saved.filter(counts) else { return Ok(None) };
    let named = Build(build);
    let samples = to_try(patiently(|| store.samples_of(node)).await?, application, checkpoint);
    let own = Trials::default().run(application, samples.clone()).await?;
    let basis = application.conduct_basis();
    let differs = |event: &KeptEvent| {
        let name = event.name(basis);
        own.get(&name).zip(digests.get(&name)).is_some_and(|(own, saved)| own != saved)
    };
    Ok(KeptEvent::all_in(&samples).into_iter().find(differs).map(|event| {
        let stream = &application.streams()[usize::from(event.stream.0)].name;
        format!(
            "it gives other keys, results or rows than build {named} for a kept event of `{stream}`, \
             from epoch {}",
            event.epoch
        )
    }))
}
