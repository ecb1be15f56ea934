//! The nearest thing to Tallyway that is native to TigerBeetle.
//!
//! Each currency is a ledger, and no account may be overdrawn. An event is one transfer, or two
//! linked ones if it crosses currencies. There are no daily limits, and a refund is not checked
//! against its payment. Accounts have consecutive ids, which TigerBeetle handles best.

mod session;

use anyhow::{Result, ensure};
use ledgerline_trials::load::{Accounts, CURRENCIES, Draft};

use self::session::Operation;
pub use self::session::Session;
use crate::audit::{Audit, Table, Verdict};
use crate::drive::Client;

const CURRENCY_COUNT: u64 = CURRENCIES.len() as u64;
const MAX_BATCH: usize = 8189;
const RECORD_BYTES: usize = 128;
const LINKED: u16 = 1;
const DEBITS_MUST_NOT_EXCEED_CREDITS: u16 = 2;
const CREATED: u32 = u32::MAX;

fn account_id(table: Table, number: u64) -> u128 {
    (table as u128 + 1) << 64 | u128::from(number)
}

/// The account from which a currency's starting balances are paid.
fn issuer_id(currency: u64) -> u128 {
    u128::from(currency) + 1
}

/// An account, which also has all the fields that a transfer shares with one.
fn record(id: u128, currency: u64, flags: u16) -> [u8; RECORD_BYTES] {
    let (mut record, ledger, code) = ([0; RECORD_BYTES], currency as u32 + 1, 1_u16);
    record[..16].copy_from_slice(&id.to_le_bytes());
    record[112..116].copy_from_slice(&ledger.to_le_bytes());
    record[116..118].copy_from_slice(&code.to_le_bytes());
    record[118..120].copy_from_slice(&flags.to_le_bytes());
    record
}

fn transfer(
    mut record: [u8; RECORD_BYTES],
    from: u128,
    to: u128,
    amount: u64,
) -> [u8; RECORD_BYTES] {
    record[16..64].copy_from_slice([from, to, amount.into()].map(u128::to_le_bytes).as_flattened());
    record
}

/// Whether each record of a request was created.
fn created(results: &[u8]) -> impl Iterator<Item = bool> {
    results.chunks(16).map(|result| result[8..12] == CREATED.to_le_bytes())
}

/// The numbers of all accounts, a request at a time.
fn batches(accounts: Accounts) -> Vec<(Table, std::ops::Range<u64>)> {
    let tables = [
        (Table::Wallets, accounts.wallets()),
        (Table::Merchants, accounts.merchants()),
        (Table::Positions, CURRENCY_COUNT),
    ];
    Vec::from_iter(tables.into_iter().flat_map(|(table, count)| {
        let firsts = (0..count).step_by(MAX_BATCH);
        firsts.map(move |first| (table, first..count.min(first + MAX_BATCH as u64)))
    }))
}

pub async fn load(session: &mut Session, accounts: Accounts) -> Result<()> {
    let mut create = async |operation, records: Vec<_>| {
        let results = session.request(operation, records.into_flattened()).await?;
        ensure!(created(&results).all(|it| it), "TigerBeetle refused an account; is its file new?");
        Ok(())
    };
    let issuers = (0..CURRENCY_COUNT).map(|currency| record(issuer_id(currency), currency, 0));
    create(Operation::CreateAccounts, issuers.collect()).await?;
    for (table, numbers) in batches(accounts) {
        let opening = |number| {
            let (id, currency) = (account_id(table, number), number % CURRENCY_COUNT);
            let balance = match table {
                Table::Wallets => accounts.balance(number),
                Table::Merchants => Accounts::MERCHANT_BALANCE,
                Table::Positions => Accounts::FX_POSITION,
            };
            let deposit = transfer(record(id, currency, 0), issuer_id(currency), id, balance);
            (record(id, currency, DEBITS_MUST_NOT_EXCEED_CREDITS), deposit)
        };
        let (opened, deposits) = numbers.map(opening).unzip();
        create(Operation::CreateAccounts, opened).await?;
        create(Operation::CreateTransfers, deposits).await?;
    }
    Ok(())
}

impl Client for Session {
    async fn run(&mut self, events: &[Draft]) -> Result<Vec<Verdict>> {
        let mut transfers = Vec::with_capacity(MAX_BATCH);
        for event @ Draft { payer, payee, .. } in events {
            let (id, (payers, payees)) = (event.id_numbers().0 << 1, Table::of(event));
            let (from, to) = (account_id(payers, payer.account), account_id(payees, payee.account));
            if event.crosses_currencies() {
                let [sold, bought] =
                    [payer, payee].map(|it| account_id(Table::Positions, it.currency));
                transfers.push(transfer(
                    record(id, payer.currency, LINKED),
                    from,
                    sold,
                    payer.amount,
                ));
                transfers.push(transfer(
                    record(id + 1, payee.currency, 0),
                    bought,
                    to,
                    payee.amount,
                ));
            } else {
                transfers.push(transfer(record(id, payer.currency, 0), from, to, payer.amount));
            }
        }
        let results = self.request(Operation::CreateTransfers, transfers.into_flattened()).await?;
        let mut created = created(&results);
        // Linked transfers succeed or fail together, so the last one speaks for its event.
        let applied = events.iter().map_while(|it| created.nth(it.crosses_currencies().into()));
        Ok(applied.map(|it| if it { Verdict::Applied } else { Verdict::Rejected }).collect())
    }

    async fn audit(&mut self, accounts: Accounts) -> Result<Audit> {
        let mut audit = Audit::default();
        for (table, numbers) in batches(accounts) {
            let ids = Vec::from_iter(numbers.clone().map(|it| account_id(table, it).to_le_bytes()));
            let expected_bytes = ids.len() * RECORD_BYTES;
            let found = self.request(Operation::LookupAccounts, ids.into_flattened()).await?;
            ensure!(found.len() == expected_bytes, "TigerBeetle lacks some of the accounts");
            for (number, account) in numbers.zip(found.chunks(RECORD_BYTES)) {
                let field = |index: usize| i128::from_le_bytes(account.as_chunks().0[index]);
                let (debits_posted, credits_posted) = (field(2), field(4));
                audit.add(table, number, credits_posted - debits_posted);
            }
        }
        Ok(audit)
    }
}
