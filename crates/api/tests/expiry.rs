//! Tables that expire, as an application's author meets them.

use std::time::Duration;

use ledgerline_api::{Application, ApplicationBuilder, Event, Harness, Keys, Rejection};
use ledgerline_api::{Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Receipt {
    amount: u64,
}

const SEEN: Table<u64, Receipt> = Table::new("seen", &["id"]);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Deserialize)]
struct Payment {
    id: u64,
}

impl Event for Payment {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(SEEN, &self.id);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        if transaction.get(SEEN, &self.id).is_some() {
            return Err("duplicate".into());
        }
        transaction.put(SEEN, &self.id, &Receipt { amount: 1 });
        Ok(())
    }
}

fn payments(version: u32, seen: Table<u64, Receipt>) -> ApplicationBuilder {
    Application::builder("payments", version).table(seen).stream::<Payment>("payments", 1)
}

#[test]
fn a_row_lives_for_its_lifetime_after_its_last_write_however_often_it_is_read() {
    let mut ledger = Harness::new(payments(1, SEEN.expires_after(2 * HOUR)).build().unwrap());
    ledger.load_csv("seen", "id,amount\n1,5\n2,5\n").unwrap();
    ledger.pass_time(HOUR);
    ledger.put(SEEN, &2, &Receipt { amount: 6 });
    ledger.pass_time(HOUR - Duration::from_millis(1));
    assert_eq!(ledger.send("payments", r#"{"id":1}"#)["reason"], "duplicate");
    ledger.pass_time(Duration::from_millis(1));
    assert_eq!(ledger.to_csv("seen"), "id,amount\n2,6\n");
    assert_eq!(ledger.send("payments", r#"{"id":1}"#)["status"], "applied");
    ledger.pass_time(HOUR);
    assert_eq!(ledger.to_csv("seen"), "id,amount\n1,1\n");
}

#[test]
fn a_lifetime_is_part_of_the_fingerprint() {
    let tables = [SEEN, SEEN.expires_after(HOUR), SEEN.expires_after(2 * HOUR)];
    let [none, short, long] = tables.map(|seen| payments(1, seen).build().unwrap().fingerprint());
    assert!(none != short && short != long && long != none);
}

#[test]
fn a_later_version_may_change_a_lifetime_but_not_whether_there_is_one() {
    let upgrade = |from, to| payments(2, to).upgrades(payments(1, from).build().unwrap()).build();
    assert!(upgrade(SEEN.expires_after(HOUR), SEEN.expires_after(2 * HOUR)).is_ok());
    for (from, to) in [(SEEN, SEEN.expires_after(HOUR)), (SEEN.expires_after(HOUR), SEEN)] {
        assert!(upgrade(from, to).err().unwrap().to_string().contains("add a new table"));
    }
}

#[test]
fn a_lifetime_of_nothing_is_refused() {
    assert!(payments(1, SEEN.expires_after(Duration::ZERO)).build().is_err());
}
