//! Which posted requests a gateway's window lets in. The tests say when epochs end.

use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, poll};
use ledgerline_protocol::{Epoch, Layout, Settings};
use ledgerline_runtime::gateway::{Permit, Window};

/// What a request of a thousand small events counts for.
const REQUEST_BYTES: usize = 400_000;
const EPOCHS_IN_FLIGHT: u64 = 8;
const FLOOD: u64 = 0;
const NODES: u16 = 4;
/// So many requests fill an epoch.
const EPOCH_REQUESTS: usize = 8;

fn window(request_memory_bytes: usize) -> Arc<Window> {
    let layout = Layout::new(&tallyway::application(), NODES, 1, 1);
    let batch_events = EPOCH_REQUESTS * 1000;
    let settings =
        Settings { batch_events, epochs_in_flight: EPOCHS_IN_FLIGHT, ..Settings::default() };
    let window = Arc::<Window>::default();
    window.fit(&settings, &layout, request_memory_bytes, 1);
    window
}

fn fill(window: &Arc<Window>) -> Vec<Permit> {
    let enter = || tokio::task::unconstrained(window.enter(FLOOD, REQUEST_BYTES)).now_or_never();
    std::iter::from_fn(|| enter().flatten()).collect()
}

/// Keeps the window full, in front of a ledger that answers so many of its requests an epoch, none
/// sooner than its epochs in flight allow. Returns how many the last 100 epochs answered, and how
/// many were in the window at the end.
fn saturate(window: &Arc<Window>, per_epoch: usize) -> (usize, usize) {
    let (mut admitted, mut answered) = (std::collections::VecDeque::new(), 0);
    for epoch in 1..=300 {
        admitted.extend(fill(window).into_iter().map(|place| (epoch + EPOCHS_IN_FLIGHT, place)));
        window.note_epoch(Epoch(epoch));
        for _ in 0..per_epoch {
            let Some((_, place)) = admitted.pop_front_if(|(due, _)| *due <= epoch) else { break };
            place.answered();
            answered += usize::from(epoch > 200);
        }
    }
    (answered, admitted.len())
}

#[tokio::test]
async fn a_gateway_that_gets_all_of_the_load_fills_every_epoch_and_queues_only_a_few_more() {
    let (answered, admitted) = saturate(&window(1 << 30), EPOCH_REQUESTS);
    assert_eq!(answered, 100 * EPOCH_REQUESTS);
    assert!(admitted <= 2 * EPOCHS_IN_FLIGHT as usize * EPOCH_REQUESTS, "{admitted}");
}

#[tokio::test]
async fn a_window_keeps_its_share_through_epochs_of_other_events_and_keeps_to_its_memory() {
    let roomy = window(1 << 30);
    roomy.note_epoch(Epoch(1000));
    let share = EPOCHS_IN_FLIGHT as usize * EPOCH_REQUESTS / usize::from(NODES);
    assert!(fill(&roomy).len() >= share);

    let (_, admitted) = saturate(&window(10 * REQUEST_BYTES), EPOCH_REQUESTS);
    assert!(admitted <= 10, "{admitted}");
}

#[tokio::test]
async fn requests_get_their_places_in_the_order_of_their_arrival_however_large_they_are() {
    let window = window(1 << 30);
    let mut places = fill(&window);
    let (mut large, mut small) = (pin!(window.enter(FLOOD, 1 << 40)), pin!(window.enter(FLOOD, 1)));
    assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
    places.clear();
    let large = large.await.expect("it was the first to wait");
    assert!(poll!(&mut small).is_pending());
    drop(large);
    assert!(small.await.is_some());
}

#[tokio::test]
async fn once_requests_are_being_refused_the_newest_goes_first() {
    let window = window(1 << 30);
    let mut places = fill(&window);
    assert!(window.enter(FLOOD, REQUEST_BYTES).await.is_none());
    let (mut older, mut newer) =
        (pin!(window.enter(FLOOD, 1 << 40)), pin!(window.enter(FLOOD, 1 << 40)));
    assert!(poll!(&mut older).is_pending() && poll!(&mut newer).is_pending());
    places.clear();
    let (older, newer) = tokio::join!(older, newer);
    assert!(older.is_none() && newer.is_some());
}

#[tokio::test]
async fn requests_that_are_refused_or_leave_give_back_all_that_they_took() {
    let window = window(1 << 30);
    let mut places = fill(&window);
    assert!(window.enter(FLOOD, REQUEST_BYTES).await.is_none());
    {
        // This one is let in, and leaves before it has noticed.
        let mut leaving = pin!(window.enter(FLOOD, REQUEST_BYTES));
        assert!(poll!(&mut leaving).is_pending());
        places[0].resize(0);
    }
    places.clear();
    let report = window.report();
    assert_eq!(
        (report.admitted_bytes, report.waiting_requests, report.refused_requests),
        (0, 0, 1)
    );
}

#[tokio::test]
async fn light_flows_pass_a_flood_that_fills_the_window_and_add_only_a_little_to_it() {
    let window = window(1 << 30);
    let _flood = fill(&window);
    let mut waiting = pin!(window.enter(FLOOD, REQUEST_BYTES));
    assert!(poll!(&mut waiting).is_pending());
    let enter =
        |flow| tokio::task::unconstrained(window.enter(flow, 5_000)).now_or_never().flatten();
    let greedy = Vec::from_iter(std::iter::from_fn(|| enter(1)));
    let others = Vec::from_iter((2..).map_while(enter));
    assert!(greedy.len() > 10 && others.len() > 10, "{} and {}", greedy.len(), others.len());
    let report = window.report();
    assert!(report.admitted_bytes <= report.limit_bytes * 9 / 8 + 5_000);
    assert!(poll!(&mut waiting).is_pending());
}
