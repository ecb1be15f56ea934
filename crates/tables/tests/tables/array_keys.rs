//! Copying a ledger of release 0.2.0, which recorded and indexed only the first byte of an array key.

use ledgerline_api::{Index, Record};

use super::*;

#[derive(Serialize, Deserialize)]
struct Coin {
    owner: u32,
}

fn mint<K: Record>() -> Application {
    let coins = Table::<K, Coin>::new("coins", &["hash"]);
    let by_owner = Index::<K, Coin, u32>::new("by_owner", coins, &["owner"]);
    let builder = Application::builder("mint", 1).table(coins).index(by_owner);
    builder.stream::<Erase>("erasures", 1).build().unwrap()
}

#[test]
fn a_copy_gets_a_whole_index_and_refuses_a_wider_key() {
    let folder = folder_with(&[("coins.csv", b"hash,owner\n\\x0109,7\n")]);
    let whole = mint::<[u8; 2]>();
    let (_old, source) = start(whole.with_partial_entries().unwrap(), folder.path()).unwrap();
    let first_entry_of_copy = |application: &Application| {
        let folder = tempdir().unwrap();
        let config =
            CheckpointsConfig { url: folder.path().display().to_string(), ..Default::default() };
        let (store, layout) =
            (CheckpointStore::open(&config).unwrap(), Layout::new(application, 1, 1, 1));
        let (copied, _) = tables::copy_checkpoint(application, &layout, &source, None, &store)?;
        let first = |piece| store.read(piece).next_row().unwrap().map(|(key, _)| key.to_vec());
        let pieces = copied.pieces(application.tables()[1].id());
        anyhow::Ok(pieces.iter().find_map(first).unwrap())
    };
    assert!(first_entry_of_copy(&whole).unwrap().ends_with(&[1, 9, 0, 0]));
    let refusal = first_entry_of_copy(&mint::<[u8; 4]>()).unwrap_err().to_string();
    assert!(refusal.contains("cannot read the stored keys"), "{refusal}");
}
