//! Repeating requests to S3 for a command that has been at work for long.
//!
//! A node never needs this, as it repeats whole operations. But a command that makes a million
//! requests will meet one that times out, and should not lose an hour's work to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use object_store::path::Path;
use object_store::{Error, ObjectStore};
use tokio::time::{Instant, sleep};

use super::location::Location;
use super::{CheckpointStore, OUTAGE_RETRY};

const LONGEST_OUTAGE: Duration = Duration::from_secs(600);

/// Says whether the store has answered yet, if requests are to be repeated at all.
#[derive(Clone, Default)]
pub(super) struct Patience(Option<Arc<AtomicBool>>);

impl CheckpointStore {
    /// Makes each request to S3 wait out an outage of up to ten minutes. That begins once the store
    /// has answered any request, so a wrong address still fails at once.
    pub fn for_a_long_command(mut self) -> CheckpointStore {
        self.objects.patience = Patience(Some(Arc::default()));
        self
    }
}

impl Patience {
    pub async fn ask<T, F: Future<Output = object_store::Result<T>>>(
        self,
        location: Location,
        path: Path,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Clone,
    ) -> object_store::Result<T> {
        let Some(has_answered) = self.0.filter(|_| location.folder.is_none()) else {
            return make(location.store, path).await;
        };
        let deadline = Instant::now() + LONGEST_OUTAGE;
        loop {
            match make.clone()(location.store.clone(), path.clone()).await {
                Err(error) if is_outage(&error) => {
                    if !has_answered.load(Relaxed) || Instant::now() >= deadline {
                        return Err(error);
                    }
                    tracing::warn!("trying {} again: {error}", location.locate(path.as_ref()));
                }
                answer => {
                    has_answered.store(true, Relaxed);
                    return answer;
                }
            }
            sleep(OUTAGE_RETRY).await;
        }
    }
}

/// A range beyond an object's end, or a request that the server does not have, has no kind of error
/// of its own. So only the text tells.
fn is_outage(error: &Error) -> bool {
    const LASTING: [&str; 4] =
        ["Range Not Satisfiable", "NotImplemented", "Not Implemented", "Method Not Allowed"];
    let text = error.to_string();
    // The client refuses an answer that ignores its range.
    let ignores_range = text.contains("non-partial response") || text.contains("Content-Range");
    matches!(error, Error::Generic { .. })
        && !ignores_range
        && !LASTING.iter().any(|it| text.contains(it))
}
