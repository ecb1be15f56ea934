//! Coins that are keyed by their hashes, of which release 0.2.0 indexed only the first byte.

use ledgerline::{Application, Event, Index, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::site::{Site, eventually};

#[derive(Serialize, Deserialize)]
struct Coin {
    owner: u32,
}

const COINS: Table<[u8; 2], Coin> = Table::new("coins", &["hash"]);
const BY_OWNER: Index<[u8; 2], Coin, u32> = Index::new("by_owner", COINS, &["owner"]);
const WIDE_COINS: Table<[u8; 4], Coin> = Table::new("coins", &["hash"]);
const WIDE_BY_OWNER: Index<[u8; 4], Coin, u32> = Index::new("by_owner", WIDE_COINS, &["owner"]);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Mint([u8; 2]),
    Burn([u8; 2]),
    Count,
}

impl Event for Change {
    type Output = usize;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write_any(COINS);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<usize, Rejection> {
        match self {
            Change::Mint(hash) => transaction.put(COINS, hash, &Coin { owner: 7 }),
            Change::Burn(hash) => transaction.delete(COINS, hash),
            Change::Count => {}
        }
        Ok(transaction.keys_by(BY_OWNER, &7, 1000).len())
    }
}

pub fn build(has_file: impl Fn(&'static str) -> bool) -> Application {
    let builder = Application::builder("mint", 1).table(COINS).index(BY_OWNER);
    let whole = builder.stream::<Change>("changes", 1).build().unwrap();
    if has_file("widened") {
        let builder = Application::builder("mint", 1).table(WIDE_COINS).index(WIDE_BY_OWNER);
        return builder.stream::<Change>("changes", 1).build().unwrap();
    }
    if has_file("released") {
        whole
    } else {
        Application::clone(whole.with_partial_entries().unwrap())
    }
}

pub fn replay_and_rebuild(site: &Site) {
    std::fs::write(site.path("coins"), "").unwrap();
    std::fs::create_dir_all(site.path("tables")).unwrap();
    std::fs::write(site.path("tables/coins.csv"), "hash,owner\n\\x0900,7\n").unwrap();
    let count_after = |event| site.send([event])[0]["output"].clone();
    site.start();
    site.send((0..20).map(|number| json!({"mint": [number % 2, number]})));
    assert_eq!(count_after(json!({"burn": [0, 0]})), 2);
    site.kill_nodes();

    if !site.is_cluster {
        std::fs::write(site.path("widened"), "").unwrap();
        let refusal =
            site.run("serve --dir ledger --memory-mib 512 --listen 127.0.0.1:0").unwrap_err();
        assert!(refusal.contains("cannot read the stored keys of table coins"), "{refusal}");
        std::fs::remove_file(site.path("widened")).unwrap();
    }
    std::fs::write(site.path("released"), "").unwrap();
    site.start();
    eventually("the index is whole", || (count_after(json!("count")) == 20).then_some(()));
    assert_eq!(count_after(json!({"burn": [1, 1]})), 19);
    site.kill_nodes();
    site.start();
    assert_eq!(count_after(json!({"mint": [9, 1]})), 20);
}
