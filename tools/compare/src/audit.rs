//! A digest of all balances, which a client can keep current from its answers alone.

use ledgerline_trials::Stream;
use ledgerline_trials::load::{Accounts, CURRENCIES, Draft};

/// The tables that hold money. A position's number is that of its currency.
#[derive(Clone, Copy)]
pub enum Table {
    Wallets,
    Merchants,
    Positions,
}

impl Table {
    /// The tables of an event's payer and payee.
    pub fn of(event: &Draft) -> (Table, Table) {
        match event.stream {
            Stream::Transfers => (Table::Wallets, Table::Wallets),
            Stream::Payments => (Table::Wallets, Table::Merchants),
            Stream::Refunds => (Table::Merchants, Table::Wallets),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Applied,
    Duplicate,
    Rejected,
}

#[derive(Debug, Default, PartialEq)]
pub struct Audit {
    /// The money in each currency.
    pub totals: [i128; CURRENCIES.len()],
    /// For each table, the sum of each balance times its row's id. Money in a wrong row changes it.
    pub weighted: [i128; 3],
    /// How many events are recorded, if the database can count them.
    pub entries: Option<i64>,
}

impl Audit {
    pub fn add(&mut self, table: Table, number: u64, amount: i128) {
        let id = if let Table::Positions = table { number + 1 } else { Accounts::id(number) };
        self.totals[number as usize % CURRENCIES.len()] += amount;
        self.weighted[table as usize] += amount * i128::from(id);
    }

    pub fn book(&mut self, event: &Draft, verdict: Verdict) {
        if let Some(entries) = &mut self.entries {
            *entries += i64::from(verdict != Verdict::Duplicate);
        }
        if verdict == Verdict::Applied {
            let (Draft { payer, payee, .. }, (payers, payees)) = (event, Table::of(event));
            self.add(payers, payer.account, -i128::from(payer.amount));
            if event.crosses_currencies() {
                self.add(Table::Positions, payer.currency, payer.amount.into());
                self.add(Table::Positions, payee.currency, -i128::from(payee.amount));
            }
            self.add(payees, payee.account, credit(event).into());
        }
    }
}

/// What the payee gets.
pub fn credit(event: &Draft) -> u64 {
    if event.crosses_currencies() { event.payee.amount } else { event.payer.amount }
}
