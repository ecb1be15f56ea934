//! What the consumers of a change feed find in a restored ledger.

use crate::site::{Site, eventually, json};
use crate::topics::consume;
use crate::traffic::Traffic;

const MARKERS: &str = "tallyway.epochs";

#[test]
fn a_restore_has_only_the_markers_that_the_original_wrote() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let _old = site.serve("old", "--from tables --change-feed wallets");
    let (_follower, url) = (site.follow("old", "backup"), site.url("old"));
    let sent = traffic.send(&url, 5);
    // A read changes nothing. Of several, some will not end in a checkpoint either.
    let reads = [(); 3].map(|()| traffic.read(&url));
    let saved = traffic.checkpoint(&url);
    site.await_epoch("backup", saved);

    let markers = |ledger: &str, count| {
        consume(site.config(ledger).nodes[0].kafka.as_ref().unwrap(), MARKERS, count)
    };
    let epoch_of = |(_, marker): &(i64, String)| json(marker)["epoch"].as_u64().unwrap();
    let original = eventually("the checkpoint has its marker", || {
        let page =
            traffic.get(&format!("{url}/v1/outputs/{MARKERS}/partitions/0/records?offset=0"));
        let all = markers("old", json(&page)["records"].as_array().expect(&page).len());
        (epoch_of(all.last()?) >= saved).then_some(all)
    });
    let unmarked = reads.into_iter().find(|&read| original.iter().all(|it| epoch_of(it) != read));

    for epoch in [unmarked.unwrap(), sent, saved] {
        let new = format!("new-{epoch}");
        let flags = format!("--change-feed wallets --from-backup backup --epoch {epoch}");
        let _new = site.serve(&new, &flags);
        let kept = original.partition_point(|it| epoch_of(it) <= epoch);
        let positions =
            site.succeeds(&format!("backup positions --config {new}/ledgerline.toml --json"));
        assert_eq!(json(&positions)["next_offsets"][MARKERS]["0"], kept, "as of epoch {epoch}");
        assert_eq!(markers(&new, kept), original[..kept]);
    }
}

#[test]
fn serve_turns_on_the_feeds_in_its_file_before_it_is_ready_and_turns_none_off_unasked() {
    let (site, traffic) = (Site::new(), Traffic::new());
    site.serve("ledger", "--from tables").stop();
    let without = site.read("ledger/ledgerline.toml");
    for text in [format!("{without}\n[change_feed]\ntables = ['wallets']\n"), without] {
        std::fs::write(site.path("ledger/ledgerline.toml"), text).unwrap();
        let _running = site.serve("ledger", "");
        let outputs = traffic.get(&format!("{}/v1/outputs", site.url("ledger")));
        assert!(outputs.contains("wallets.changes"), "{outputs}");
    }
}
