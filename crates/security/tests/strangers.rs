//! Handshakes in a crowd.

use ledgerline_security::Strangers;

#[tokio::test]
async fn a_crowd_that_never_ends_leaves_some_handshakes_all_the_time_they_need() {
    let (mut strangers, mut seated) = (Strangers::for_crowds(8), Vec::new());
    while seated.len() < 100 {
        let start = || {
            let handshake = tokio::spawn(std::future::pending::<()>()).abort_handle();
            seated.push(handshake.clone());
            handshake
        };
        strangers.seat([10, 0, 0, 1].into(), start).await;
    }
    let kept = (0..seated.len()).filter(|&number| !seated[number].is_finished());
    assert_eq!(Vec::from_iter(kept), [0, 1, 94, 95, 96, 97, 98, 99]);
}
