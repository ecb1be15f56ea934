//! A build whose arithmetic wraps never runs a ledger.

use ledgerline::Harness;
use ledgerline::embedded::{EmbeddedLedger, Options};

#[tokio::test]
async fn a_build_that_wraps_passes_its_own_tests_and_makes_no_ledger() {
    assert_eq!(Harness::new(wrapping::application()).send("increments", "255")["output"], 0);

    let folder = tempfile::tempdir().unwrap();
    let (dir, listen) = (folder.path().join("ledger"), Some("127.0.0.1:0".into()));
    let options = Options { dir, listen, memory_mib: Some(512), ..Options::default() };
    let refusal = EmbeddedLedger::open(wrapping::application().into(), &options).await.err();
    let refusal = refusal.expect("it is refused").to_string();
    assert!(refusal.contains("`overflow-checks = true`"), "{refusal}");
    assert!(!options.dir.exists());
}
