//! Checks every result, every page and every final row against the model.

use std::fmt::{Arguments, Write};
use std::num::Wrapping;
use std::path::Path;

use anyhow::{Result, ensure};
use ledgerline_load::{Exchange, lines};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::bench::{PAGE_ROWS, Page};
use crate::history::holder_name;
use crate::model::{Entry, Event, Model};

/// Takes a block of a table's lines of CSV.
pub type Visit<'a> = &'a (dyn Fn(&[u8]) -> Result<()> + Sync);

#[derive(Deserialize)]
struct Answer<'a> {
    epoch: u64,
    position: u64,
    id: ledgerline::Uuid,
    reason: Option<&'a str>,
    balance: Option<i64>,
}

/// Runs the events on the starting tables in the ledger's order. Returns the model, and what matched.
pub fn replay(
    from: &Path,
    exchanges: &[Exchange],
    mut pages: Vec<Page>,
) -> Result<(Model, String)> {
    let pairs = exchanges.par_iter().flat_map_iter(|it| lines(&it.results).zip(lines(&it.events)));
    let pairs = pairs.map(|(result, event)| Ok((serde_json::from_slice::<Answer>(result)?, event)));
    let (mut model, mut pairs) = (Model::load(from)?, pairs.collect::<Result<Vec<_>>>()?);
    pairs.par_sort_unstable_by_key(|(answer, _)| (answer.epoch, answer.position));
    pages.sort_by_key(|page| page.epoch);
    let (mut unchecked, mut applied, mut refunds) = (pages.iter().peekable(), 0, 0);
    for chunk in pairs.chunks(1 << 16) {
        let events = chunk.par_iter().map(|(_, event)| serde_json::from_slice::<Event>(event));
        for ((answer, text), event) in chunk.iter().zip(events.collect::<Result<Vec<_>, _>>()?) {
            while let Some(page) = unchecked.next_if(|page| page.epoch <= answer.epoch) {
                check_page(&model, page)?;
            }
            let (expected, found) =
                (model.run(&event), answer.balance.ok_or(answer.reason.unwrap_or_default()));
            ensure!(
                (event.id, expected) == (answer.id, found),
                "{} came to {found:?} in epoch {}, and a serial run gives {expected:?}",
                String::from_utf8_lossy(text),
                answer.epoch
            );
            applied += u64::from(found.is_ok());
            refunds += u64::from(found.is_ok() && event.parties().is_none());
        }
    }
    unchecked.try_for_each(|page| check_page(&model, page))?;
    let (results, pages) = (pairs.len(), pages.len());
    Ok((
        model,
        format!("{results} results ({applied} applied, {refunds} of them refunds), {pages} pages"),
    ))
}

fn check_page(
    model: &Model,
    &Page { account: account @ (is_merchant, id), epoch, digest }: &Page,
) -> Result<()> {
    let parent = format!(r#""holder":"{}","account":{id}"#, holder_name(is_merchant));
    let rows = model.statement(account).rev().take(PAGE_ROWS as usize).map(|(number, (event, amount, balance))| {
        format!(r#"{{{parent},"number":{number},"event":"{event}","amount":{amount},"balance":{balance}}}"#)
    });
    let rows = format!("[{}]", Vec::from_iter(rows).join(","));
    ensure!(xxh3_64(rows.as_bytes()) == digest, "a page of epoch {epoch} should have had {rows}");
    Ok(())
}

/// Compares the sum of the hashes of each table's lines, and returns how many those are.
pub fn compare_tables(model: &Model, scan: impl Fn(&str, Visit) -> Result<()>) -> Result<u64> {
    let rows = Mutex::new(0);
    for (table, expected) in digests(model) {
        let found = Mutex::new(Wrapping(0));
        scan(table, &|block| {
            let digest: Wrapping<u64> = lines(block).map(|line| Wrapping(xxh3_64(line))).sum();
            *rows.lock() += lines(block).count() as u64;
            *found.lock() += digest;
            Ok(())
        })?;
        ensure!(found.into_inner() == expected, "table {table} differs from that of a serial run");
    }
    Ok(rows.into_inner())
}

fn digests(model: &Model) -> [(&'static str, Wrapping<u64>); 6] {
    let hash = |line: Arguments| {
        let mut text = String::with_capacity(160);
        text.write_fmt(line).expect("it is written to memory");
        Wrapping(xxh3_64(text.as_bytes()))
    };
    let (all, entries) = (Vec::from_iter(&model.accounts), Vec::from_iter(&model.entries));
    let accounts = |of_merchants| {
        all.par_iter().filter(move |(party, _)| party.0 == of_merchants).map(|((_, id), it)| {
            let lines = model.history.lines + it.lines.len() as u64;
            hash(format_args!("{id},{},{},{lines}", it.currency, it.balance))
        })
    };
    let limits = (model.limits.iter())
        .map(|(id, [most, day, spent])| hash(format_args!("{id},{most},{day},{spent}")));
    let positions = (model.positions.iter())
        .map(|(currency, [position, floor])| hash(format_args!("{currency},{position},{floor}")));
    let entries = entries.par_iter().map(|(id, Entry { status, parties, amounts, refunded })| {
        let ([(is_refund, payer), (is_payment, payee)], [amount, credited]) = (parties, amounts);
        let kind = ["transfer", "payment", "refund"]
            [usize::from(*is_payment) + 2 * usize::from(*is_refund)];
        hash(format_args!("{id},{kind},{status},{payer},{payee},{amount},{credited},{refunded}"))
    });
    let statements = all.par_iter().flat_map_iter(|&(&party @ (is_merchant, id), _)| {
        model.statement(party).map(move |(number, (event, amount, balance))| {
            hash(format_args!(
                "{},{id},{number},{event},{amount},{balance}",
                holder_name(is_merchant)
            ))
        })
    });
    [
        ("wallets", accounts(false).sum()),
        ("merchants", accounts(true).sum()),
        ("limits", limits.sum()),
        ("fx_positions", positions.sum()),
        ("entries", entries.sum()),
        ("statements", statements.sum()),
    ]
}
