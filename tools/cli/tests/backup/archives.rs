//! What a ledger keeps for a follower that is away or stuck, and what that follower makes of it.

use std::fs;

use crate::claims::an_hour_ahead;
use crate::followers::{known_follower, outrun_the_embedded_log, outrun_the_log, small_cluster};
use crate::site::{Site, eventually, files_in};
use crate::traffic::Traffic;

const OBJECTION: &str = "has lost epochs that its backup holds";

fn await_one_span_to(site: &Site, last: u64) {
    eventually("the backup has every epoch", || {
        assert_eq!(files_in(&site.path("backup/stretches")).len(), 1, "it has a gap");
        site.spans("backup").into_iter().find(|span| span.contains(&0) && span.contains(&last))
    });
}

#[test]
fn nodes_archive_for_a_new_backup_whose_follower_has_never_reached_them() {
    let (site, traffic, url) = small_cluster();
    // Nothing listens at that address, as if a firewall were in the way.
    let mut file = site.read("old/ledgerline.toml");
    for node in site.config("old").nodes {
        file = file.replace(&node.http, &node.http.replace("127.0.0.1", "127.0.0.2"));
    }
    fs::write(site.path("old/walled.toml"), file).unwrap();
    let follower =
        site.start("follower", "backup follow --config old/walled.toml --to backup --no-lease");
    site.await_epoch("backup", 0);
    follower.stop();
    outrun_the_log(&site, &traffic, &url);

    let _follower = site.follow("old", "backup");
    await_one_span_to(&site, traffic.send(&url, 1));
}

#[test]
fn a_ledger_whose_clock_is_ahead_goes_on_archiving() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let ledger = site.serve("old", "--from tables");
    known_follower(&site, &traffic, "--to backup --archive-for 30m").stop();
    ledger.stop();
    let _ledger = site.start_as(an_hour_ahead(&site), "old", &Site::serve_words("old", ""));
    eventually("it runs", || site.status("old").find("/backup lags"));
    eventually("it takes that time", || {
        site.run("clocks confirm --config old/ledgerline.toml").ok()
    });
    outrun_the_embedded_log(&site, &traffic, "old");

    let _follower = site.follow("old", "backup");
    await_one_span_to(&site, traffic.checkpoint(&site.url("old")));
}

#[test]
fn a_late_follower_keeps_what_only_the_backup_has_and_goes_on_once_the_newer_disk_is_back() {
    let (site, traffic) = (Site::new(), Traffic::new());
    site.serve("old", "--from tables").stop();
    site.copy("old", "older");
    let running = (site.serve("old", ""), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 2));
    drop(running);
    let spans = site.spans("backup");

    let older = site.serve("older", "");
    outrun_the_embedded_log(&site, &traffic, "older");
    let follower = site.follow("older", "backup");
    eventually("it objects", || {
        assert_eq!(site.spans("backup"), spans);
        site.read("follower.log").find(OBJECTION)
    });
    drop((older, follower));
    assert_eq!(site.export("--from-backup backup"), traffic.serial_run(*spans[0].end()));

    let _newer = site.serve("old", "");
    outrun_the_embedded_log(&site, &traffic, "old");
    let _follower = site.start("later", "backup follow --config old/ledgerline.toml --to backup");
    let last = traffic.checkpoint(&site.url("old"));
    eventually("it goes on", || {
        assert!(!site.read("later.log").contains(OBJECTION));
        site.spans("backup").first().filter(|span| span.contains(&last)).cloned()
    });
}

#[test]
fn a_follower_that_cannot_write_to_its_backup_keeps_no_checkpoint_from_being_collected() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
    let _follower = site.follow("old", "backup");
    let failed_looks =
        || site.read("follower.log").matches("waiting for the backup's store").count();
    eventually("it may write no more", || {
        // Every look for the fence now fails, as with a store that is too slow. Until its clearance
        // lapses, the follower may write the copy again.
        for root in ["backup.json", "documents/backup.copy.json"] {
            fs::write(site.path("backup/copies").join(root), "").unwrap();
            fs::write(site.path("backup").join(root), "").unwrap();
        }
        (failed_looks() > 6).then_some(())
    });
    let save = || (traffic.send(&url, 1), traffic.checkpoint(&url));
    save();
    let pin = eventually("it pins one", || files_in(&site.path("old/checkpoints/pins")).pop());
    let epoch = &pin.file_name().unwrap().to_str().unwrap()[..20];
    eventually("that checkpoint is collected", || {
        save();
        (!site.path(&format!("old/checkpoints/manifests/{epoch}.json")).exists()).then_some(())
    });
}
