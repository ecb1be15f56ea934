//! Sending small requests that come together through the ledger as one.
//!
//! The engine's thread spends several microseconds on a request, however few events it has. So once
//! many are under way, a new one waits a moment for others. Until then none waits.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// With so many under way, epochs are long beside the wait.
const CROWD: usize = 128;
const WAIT: Duration = Duration::from_micros(500);

/// The requests that have joined the first. `None` once it has left with them.
type Followers<Request, Share> = Mutex<Option<Vec<(Request, oneshot::Sender<Share>)>>>;

/// Only requests of one `Kind` go together. Each gets a `Share` of their answer.
pub(super) struct Groups<Kind, Request, Share> {
    most_requests: usize,
    under_way: AtomicUsize,
    open: Mutex<BTreeMap<Kind, Weak<Followers<Request, Share>>>>,
}

enum Role<Request, Share> {
    First(Request, Arc<Followers<Request, Share>>),
    Follower(oneshot::Receiver<Share>),
}

impl<Kind: Ord, Request, Share> Groups<Kind, Request, Share> {
    pub fn new(most_requests: usize) -> Self {
        Groups { most_requests, under_way: AtomicUsize::new(0), open: Mutex::default() }
    }

    /// Returns this request's share. The first of a group calls `send`, which gives each request's in
    /// their order. If that call is dropped or gives too few, the others get `None`.
    pub async fn run<Shares: IntoIterator<Item = Share>, Sending: Future<Output = Shares>>(
        &self,
        (kind, request): (Kind, Request),
        send: impl FnOnce(Vec<Request>) -> Sending,
    ) -> Option<Share> {
        let is_crowded = self.under_way.fetch_add(1, Relaxed) >= CROWD;
        let _counted = Counted(&self.under_way);
        let (mut requests, mut wakes) = (Vec::new(), Vec::new());
        match is_crowded {
            false => requests.push(request),
            true => match self.join(kind, request) {
                Role::Follower(share) => return share.await.ok(),
                Role::First(request, followers) => {
                    tokio::time::sleep(WAIT).await;
                    (requests, wakes) = followers.lock().take().into_iter().flatten().unzip();
                    requests.push(request);
                }
            },
        }
        // It is boxed, so that the task of each follower is small.
        let mut shares = Box::pin(send(requests)).await.into_iter();
        wakes.into_iter().zip(&mut shares).for_each(|(wake, share)| drop(wake.send(share)));
        shares.next()
    }

    fn join(&self, kind: Kind, request: Request) -> Role<Request, Share> {
        let (wake, share) = oneshot::channel();
        let mut open = self.open.lock();
        let group = open.entry(kind).or_default();
        if let Some(followers) = group.upgrade()
            && let Some(followers) = &mut *followers.lock()
            && followers.len() + 1 < self.most_requests
        {
            followers.push((request, wake));
            return Role::Follower(share);
        }
        let followers = Arc::new(Mutex::new(Some(Vec::new())));
        *group = Arc::downgrade(&followers);
        Role::First(request, followers)
    }
}

struct Counted<'a>(&'a AtomicUsize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn in_a_crowd_requests_of_one_kind_go_together_and_each_gets_its_own_share() {
        let (groups, sent) = (Groups::new(10), Mutex::new(Vec::new()));
        let send = |requests: Vec<usize>| {
            sent.lock().push(requests.clone());
            tokio::task::yield_now().map(|()| requests.into_iter().map(|request| request + 1000))
        };
        assert_eq!(groups.run((0, 7), send).await, Some(1007));
        assert_eq!(std::mem::take(&mut *sent.lock()), [[7]]);
        groups.under_way.store(CROWD, Relaxed);
        let shares =
            join_all((0..30).map(|request| groups.run((request % 2, request), send))).await;
        assert!(shares.into_iter().eq((1000..1030).map(Some)));
        let sent = sent.lock();
        assert!(sent.iter().all(|group| group.iter().all(|request| request % 2 == group[0] % 2)));
        let mut sizes = Vec::from_iter(sent.iter().map(Vec::len));
        sizes.sort();
        assert_eq!(sizes, [5, 5, 10, 10]);
    }

    #[tokio::test]
    async fn followers_hear_at_once_if_the_first_is_dropped() {
        let groups = Groups::new(10);
        groups.under_way.store(CROWD, Relaxed);
        let run = || Box::pin(groups.run(((), ()), |_| std::future::pending::<[(); 2]>()));
        let (mut first, mut follower) = (run(), run());
        assert!(poll!(&mut first).is_pending() && poll!(&mut follower).is_pending());
        drop(first);
        assert_eq!(follower.await, None);
        assert_eq!(groups.under_way.load(Relaxed), CROWD);
    }
}
