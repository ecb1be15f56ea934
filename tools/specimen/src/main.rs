//! The application of `checks/known-bugs`. Its events say how much they write, emit and schedule.

use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Duration;

use ledgerline::{
    Application, BuildError, Event, Keys, Output, Rejection, Table, Timers, Transaction,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Line {
    text: String,
}

#[derive(Default, Serialize, Deserialize)]
struct Account {
    charged: u64,
}

const LINES: Table<(String, u64), Line> =
    Table::new("lines", &["owner", "number"]).ordered_under(1);
const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
const NARROW: Output<Line> = Output::new("narrow");
const WIDE: Output<Line> = Output::new("wide");

/// Writes `count` lines under one owner, and answers how many of them existed.
#[derive(Deserialize)]
struct Fill {
    owner: String,
    from: u64,
    count: u64,
    bytes: usize,
}

impl Fill {
    fn keys(&self) -> impl Iterator<Item = (String, u64)> {
        (self.from..self.from + self.count).map(|number| (self.owner.clone(), number))
    }
}

impl Event for Fill {
    type Output = usize;

    fn declare(&self, keys: &mut Keys) {
        for key in self.keys() {
            keys.read_write(LINES, &key);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<usize, Rejection> {
        let existing = self.keys().filter(|key| transaction.get(LINES, key).is_some()).count();
        let line = Line { text: "x".repeat(self.bytes) };
        self.keys().for_each(|key| transaction.put(LINES, &key, &line));
        Ok(existing)
    }
}

/// Emits `count` records, each under a key of its own.
#[derive(Deserialize)]
struct Mailing {
    count: u64,
    bytes: usize,
    is_wide: bool,
}

impl Event for Mailing {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let output = if self.is_wide { WIDE } else { NARROW };
        let line = Line { text: "x".repeat(self.bytes) };
        (0..self.count).for_each(|key| transaction.emit(output, key, &line));
        Ok(())
    }
}

/// Answers with its own fields, unless it `crashes` the node.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Probe {
    number: f64,
    crashes: bool,
}

impl Event for Probe {
    type Output = Self;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<Self, Rejection> {
        if self.crashes {
            std::process::abort();
        }
        Ok(self.clone())
    }
}

/// With `SPECIMEN_HOTFIX` set, a copy of this binary stands for a build with corrected logic.
static FEE: LazyLock<u64> =
    LazyLock::new(|| if std::env::var_os("SPECIMEN_HOTFIX").is_some() { 1 } else { 10 });

/// Charges a fee, and sets a timer for another charge if it has `next_ms`. Two streams take these.
#[derive(Serialize, Deserialize)]
struct Charge<const IS_FINE: bool> {
    account: u64,
    next_ms: Option<u64>,
    #[serde(default)]
    repeats: bool,
}

impl<const IS_FINE: bool> Charge<IS_FINE> {
    const STREAM: &str = if IS_FINE { "fines" } else { "charges" };
    const NEXT: Timers<Self> = Timers::of(Self::STREAM);
}

impl<const IS_FINE: bool> Event for Charge<IS_FINE> {
    type Output = Account;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.account).timer(Self::NEXT, self.account);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        let account =
            Account { charged: transaction.get_or_default(ACCOUNTS, &self.account).charged + *FEE };
        transaction.put(ACCOUNTS, &self.account, &account);
        if let Some(delay_ms) = self.next_ms {
            let due = transaction.now() + Duration::from_millis(delay_ms);
            let next = Self { next_ms: self.repeats.then_some(delay_ms), ..*self };
            transaction.set_timer(Self::NEXT, self.account, due, &next);
        }
        Ok(account)
    }
}

fn main() -> Result<ExitCode, BuildError> {
    Application::builder("specimen", 1)
        .table(LINES)
        .table(ACCOUNTS)
        .output(NARROW, 1)
        .output(WIDE, 64)
        .stream::<Fill>("fills", 1)
        .stream::<Mailing>("mailings", 1)
        .stream::<Probe>("probes", 1)
        .stream::<Charge<false>>(Charge::<false>::STREAM, 4)
        .stream::<Charge<true>>(Charge::<true>::STREAM, 4)
        .timers(Charge::<false>::NEXT)
        .timers(Charge::<true>::NEXT)
        .build()
        .map(ledgerline::main)
}
