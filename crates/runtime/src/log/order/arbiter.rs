//! The checkpoint store as a log server uses it: as its arbiter, and for the list of its peers.
//!
//! Log servers keep running while the store is [moved](super::store_moves), and two copies would be two
//! arbiters. So a server reads `[checkpoints]` again from its configuration file. Until the order log
//! shows which of two copies the nodes use, a founding needs the consent of both. A copy that is
//! known to have been left behind allows no founding by itself, and the new one allows none on a log
//! that has missed the move.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_order_log::{Label, Question, Ruling};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::store_moves::{mark_and_address, missing_marks};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The copy that was left may have been switched off.
const OLD_COPY_PATIENCE: Duration = Duration::from_secs(2);
/// It matches no proposal, so the lane waits for all its servers.
const NO_AGREEMENT: &str = "the copies of the checkpoint store disagree";

/// The copy of the checkpoint store that a log server uses.
pub struct ArbiterStore {
    ledger: u64,
    file: Option<PathBuf>,
    in_use: Mutex<StoreCopy>,
}

#[derive(Clone)]
struct StoreCopy {
    /// The URL and endpoint of each location.
    places: Vec<(String, Option<String>)>,
    store: CheckpointStore,
}

enum Move {
    None,
    /// The file names this copy, and the label does not show that the nodes use it.
    Announced(StoreCopy),
    Done(StoreCopy),
    /// The label shows a move, and the file does not say where to. This tells the operator.
    Unnamed(String),
}

impl ArbiterStore {
    /// Begins with `store`, which was opened from `config`, which was read from `file`.
    pub fn new(
        ledger: u64,
        store: CheckpointStore,
        config: &CheckpointsConfig,
        file: Option<&Path>,
    ) -> ArbiterStore {
        let in_use = Mutex::new(StoreCopy { places: places(config), store });
        ArbiterStore { ledger, file: file.map(Path::to_owned), in_use }
    }

    /// The copy that is in use now.
    pub fn store(&self) -> CheckpointStore {
        self.in_use.lock().store.clone()
    }

    /// The first proposal that was made for a founding.
    pub async fn settle(&self, question: &Question) -> Result<Ruling> {
        let &Question { lane, label, ref name, ref proposal, is_seconded } = question;
        let in_use = self.in_use.lock().clone();
        let found = self.find_move(&in_use, label).await?;
        let newest = match &found {
            Move::Announced(next) | Move::Done(next) => next,
            Move::None | Move::Unnamed(_) => &in_use,
        };
        let address = match &found {
            // Two copies that must both consent are another arbiter than either.
            Move::Announced(next) => {
                in_use.store.resolved_address().rotate_left(1) ^ next.store.resolved_address()
            }
            _ => newest.store.resolved_address(),
        };
        // The ruling by which the lane went on may be in the other copy alone.
        if newest.store.is_label_retired(lane, label).await? {
            return Ok(Ruling { proposal: NO_AGREEMENT.into(), address });
        }
        let proposal = match found {
            Move::Unnamed(warning) if !is_seconded => bail!(warning),
            Move::None | Move::Unnamed(_) => in_use.store.settle_founding(name, proposal).await?,
            Move::Done(next) => next.store.settle_founding(name, proposal).await?,
            Move::Announced(next) => {
                let ruling = in_use.store.settle_founding(name, proposal).await?;
                let agrees = next.store.settle_founding(name, &ruling).await? == ruling;
                if agrees { ruling } else { NO_AGREEMENT.into() }
            }
        };
        Ok(Ruling { proposal, address })
    }

    /// Returns once [`Self::store`] is another copy.
    pub async fn until_moved(&self, label: impl Fn() -> Option<Label>) {
        let (in_use, mut checked, mut warning) = (self.in_use.lock().clone(), 0, String::new());
        loop {
            sleep(LOOK_EVERY).await;
            let label = label().unwrap_or_default();
            let is_edited = self.named().is_some_and(|named| places(&named) != in_use.places);
            if label == checked && !is_edited {
                continue;
            }
            let found = self.find_move(&in_use, label).await;
            if let Ok(Move::Announced(next) | Move::Done(next)) = &found {
                _ = timeout(OLD_COPY_PATIENCE, next.store.take_foundings_from(&in_use.store)).await;
            }
            let problem = match found {
                Ok(Move::Done(next)) => {
                    tracing::info!("following the checkpoint store to {}", next.store.url());
                    *self.in_use.lock() = next;
                    return;
                }
                Ok(Move::None | Move::Announced(_)) => {
                    checked = label;
                    continue;
                }
                Ok(Move::Unnamed(problem)) => problem,
                Err(error) => error.to_string(),
            };
            if problem != warning {
                tracing::warn!("{problem}");
                warning = problem;
            }
        }
    }

    async fn find_move(&self, in_use: &StoreCopy, label: Label) -> Result<Move> {
        let (named, mut next) = (self.named(), None);
        if let Some(named) = named.as_ref().filter(|named| places(named) != in_use.places) {
            next = self.open(named, label).await?;
        }
        if let Some(next) = next.take_if(|next| next.store.address() == mark_and_address(label).1) {
            return Ok(Move::Done(next));
        }
        let missing = missing_marks(label, &in_use.store).await?;
        if missing.is_empty() {
            return Ok(next.map_or(Move::None, Move::Announced));
        }
        // The same path may lead to another folder by now.
        if let Some(named) = named
            && let Some(next) = self.open(&named, label).await?
        {
            return Ok(Move::Done(next));
        }
        Ok(Move::Unnamed(format!(
            "the checkpoint store has moved, and this log server uses a copy that lacks {}; put \
             the new [checkpoints] into its configuration file",
            missing.join(" and ")
        )))
    }

    /// What the configuration file says now, unless it is gone or is being edited.
    fn named(&self) -> Option<CheckpointsConfig> {
        CheckpointsConfig::load(self.file.as_ref()?).ok()
    }

    /// That store, if it is a copy of this ledger's which has not been left behind.
    async fn open(&self, config: &CheckpointsConfig, label: Label) -> Result<Option<StoreCopy>> {
        // Opening a folder creates it, which would spoil the operator's copying.
        let places = places(config);
        if places.iter().any(|(url, _)| !url.contains("://") && !Path::new(url).is_dir()) {
            return Ok(None);
        }
        let store = CheckpointStore::open(config)?;
        let is_current = store.identity().await?.is_some_and(|found| found.ledger == self.ledger)
            && missing_marks(label, &store).await?.is_empty();
        Ok(is_current.then_some(StoreCopy { places, store }))
    }
}

fn places(config: &CheckpointsConfig) -> Vec<(String, Option<String>)> {
    let all = [config].into_iter().chain(&config.more);
    all.map(|location| (location.url.clone(), location.endpoint.clone())).collect()
}
