//! An application whose behaviour depends on $FICKLE, which stands for an edit of its source.

use std::sync::LazyLock;
use std::time::SystemTime;

use ledgerline::{
    Application, ApplicationBuilder, BuildError, Event, Keys, Placement, Rejection, Table,
    Transaction,
};
use serde::{Deserialize, Serialize};

static EDIT: LazyLock<String> = LazyLock::new(|| std::env::var("FICKLE").unwrap_or_default());

#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: u64,
}
type Accounts = Table<(u64, u64), Account>;

/// An owner's accounts stay together.
const TOGETHER: Accounts =
    Table::new("accounts", &["owner", "number"]).placed_by(|(owner, _)| Placement::of(owner));
/// The same, but the accounts of one busy owner are spread out.
const SPREAD: Accounts = Table::new("accounts", &["owner", "number"])
    .placed_by(|key| if key.0 == 4_711_000 { Placement::of(key) } else { Placement::of(&key.0) });

fn accounts(is_spread: bool) -> Accounts {
    if is_spread { SPREAD } else { TOGETHER }
}

/// Adds `by` to an account, which is opened if it is absent.
#[derive(Deserialize)]
struct Add<const IS_SPREAD: bool> {
    owner: u64,
    #[serde(default)]
    number: u64,
    by: i64,
    /// How many more of the owner's accounts it declares.
    #[serde(default)]
    spare_keys: u64,
}

impl<const IS_SPREAD: bool> Event for Add<IS_SPREAD> {
    type Output = Account;
    fn declare(&self, keys: &mut Keys) {
        for number in self.number..=self.number + self.spare_keys {
            keys.read_write(accounts(IS_SPREAD), &(self.owner, number));
        }
    }
    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        let fee = match EDIT.as_str() {
            "fee" if self.by < 0 => 1,
            "clock" => SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as i64 % 50),
            _ => 0,
        };
        let (table, key) = (accounts(IS_SPREAD), (self.owner, self.number));
        let balance = transaction
            .get_or_default(table, &key)
            .balance
            .checked_add_signed(self.by - fee)
            .ok_or("insufficient_funds")?;
        transaction.put(table, &key, &Account { balance });
        Ok(Account { balance })
    }
}

fn version<const IS_SPREAD: bool>(number: u32) -> ApplicationBuilder {
    Application::builder("fickle", number)
        .table(accounts(IS_SPREAD))
        .stream::<Add<IS_SPREAD>>("adds", 1)
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    match EDIT.as_str() {
        "spread" => version::<true>(1).build(),
        "spread2" => version::<true>(2).upgrades(version::<false>(1).build()?).build(),
        _ => version::<false>(1).build(),
    }
    .map(ledgerline::main)
}
