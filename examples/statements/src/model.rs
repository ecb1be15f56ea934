//! The same rules, run one event at a time on maps. It shares no code with the application.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use hashbrown::HashMap;
use ledgerline::Uuid;
use serde::Deserialize;

use crate::history::History;

/// Whether an account is a merchant's, and its id.
pub type Party = (bool, u64);

/// An event of the load, of any stream.
#[derive(Deserialize)]
pub struct Event<'a> {
    pub id: Uuid,
    amount: i64,
    #[serde(default)]
    time: i64,
    #[serde(alias = "wallet")]
    from: Option<u64>,
    to: Option<u64>,
    merchant: Option<u64>,
    #[serde(default)]
    currency: &'a str,
    fx: Option<Fx<'a>>,
    payment: Option<Uuid>,
}

#[derive(Clone, Copy, Deserialize)]
struct Fx<'a> {
    currency: &'a str,
    amount: i64,
}

pub struct Account {
    pub currency: String,
    pub balance: i64,
    /// Those since the start: each one's event, amount and balance.
    pub lines: Vec<(Uuid, i64, i64)>,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub status: &'static str,
    /// The payer, and the payee.
    pub parties: [Party; 2],
    /// What they lose and gain.
    pub amounts: [i64; 2],
    pub refunded: i64,
}

pub struct Model {
    pub history: History,
    pub accounts: HashMap<Party, Account>,
    /// A wallet's daily limit, its day, and what it has spent.
    pub limits: HashMap<u64, [i64; 3]>,
    /// A currency's position, and its floor.
    pub positions: HashMap<String, [i64; 2]>,
    pub entries: HashMap<Uuid, Entry>,
}

impl Event<'_> {
    /// The payer and the payee, unless it is a refund.
    pub fn parties(&self) -> Option<[Party; 2]> {
        Some([(false, self.from?), (self.to.is_none(), self.to.or(self.merchant)?)])
    }
}

impl Model {
    pub fn load(folder: &Path) -> Result<Model> {
        let (accounts, limits, positions, entries) = Default::default();
        let mut model =
            Model { history: History::read(folder)?, accounts, limits, positions, entries };
        for table in ["wallets", "merchants", "limits", "fx_positions"] {
            for row in fs::read_to_string(folder.join(format!("{table}.csv")))?.lines().skip(1) {
                model.add(table, row).with_context(|| format!("{table} has the row {row}"))?;
            }
        }
        Ok(model)
    }

    fn add(&mut self, table: &str, row: &str) -> Option<()> {
        let fields = Vec::from_iter(row.split(','));
        let number = |column: usize| fields.get(column)?.parse::<i64>().ok();
        match table {
            "fx_positions" => _ = self.positions.insert(fields[0].into(), [number(1)?, number(2)?]),
            "limits" => {
                _ = self.limits.insert(number(0)? as u64, [number(1)?, number(2)?, number(3)?])
            }
            _ => {
                let account =
                    Account { balance: number(2)?, currency: fields[1].into(), lines: Vec::new() };
                self.accounts.insert((table == "merchants", number(0)? as u64), account);
            }
        }
        Some(())
    }

    /// The payer's new balance, or the reason for the rejection.
    pub fn run(&mut self, event: &Event) -> Result<i64, &'static str> {
        check(!self.entries.contains_key(&event.id), "duplicate")?;
        let Some(payment) = event.payment else {
            let credit = event.fx.unwrap_or(Fx { currency: event.currency, amount: event.amount });
            let parties = event.parties().ok_or("malformed")?;
            return self.enter(event, parties, [event.currency, credit.currency], credit.amount);
        };
        let Some(&Entry {
            status: "applied",
            parties: [wallet, merchant @ (true, _)],
            amounts,
            refunded,
        }) = self.entries.get(&payment)
        else {
            return Err("unknown_payment");
        };
        check(refunded + event.amount <= amounts[1], "refund_exceeds_payment")?;
        let [from, to] = [merchant, wallet].map(|party| self.accounts[&party].currency.clone());
        let credited = event.amount * amounts[0] / amounts[1];
        let balance = self.enter(event, [merchant, wallet], [&from, &to], credited)?;
        self.entries.entry(payment).and_modify(|entry| entry.refunded += event.amount);
        Ok(balance)
    }

    fn enter(
        &mut self,
        event: &Event,
        parties: [Party; 2],
        currencies: [&str; 2],
        credited: i64,
    ) -> Result<i64, &'static str> {
        let moved = self.try_moving(event, parties, currencies, credited);
        let (status, amounts) = (moved.err().unwrap_or("applied"), [event.amount, credited]);
        self.entries.insert(event.id, Entry { status, parties, amounts, refunded: 0 });
        moved
    }

    fn try_moving(
        &mut self,
        &Event { id, amount, time, .. }: &Event,
        [payer, payee]: [Party; 2],
        [from, to]: [&str; 2],
        credited: i64,
    ) -> Result<i64, &'static str> {
        check(payer != payee, "same_account")?;
        let [Some(paying), Some(paid)] = self.accounts.get_disjoint_mut([&payer, &payee]) else {
            return Err("unknown_account");
        };
        check(paying.currency == from && paid.currency == to, "currency_mismatch")?;
        check(paying.balance >= amount, "insufficient_funds")?;
        let (limit, today) =
            (self.limits.get_mut(&payer.1).filter(|_| !payer.0), time / 86_400_000);
        let charge = |[most, day, spent]: [i64; 3]| {
            [most, day.max(today), amount + if today > day { 0 } else { spent }]
        };
        check(limit.as_deref().is_none_or(|it| charge(*it)[2] <= it[0]), "limit_exceeded")?;
        if from != to {
            let [Some(bought), Some(sold)] = self.positions.get_disjoint_mut([from, to]) else {
                return Err("fx_unavailable");
            };
            check(sold[0] - credited >= sold[1], "fx_unavailable")?;
            (bought[0], sold[0]) = (bought[0] + amount, sold[0] - credited);
        }
        limit.into_iter().for_each(|limit| *limit = charge(*limit));
        for (account, change) in [(&mut *paying, -amount), (paid, credited)] {
            account.balance += change;
            account.lines.push((id, change, account.balance));
        }
        Ok(paying.balance)
    }

    /// An account's lines, each with its number.
    pub fn statement(
        &self,
        party: Party,
    ) -> impl DoubleEndedIterator<Item = (u64, (Uuid, i64, i64))> {
        let (old, new) =
            self.accounts.get(&party).map_or((0, &[][..]), |it| (self.history.lines, &it.lines));
        (1..=old + new.len() as u64).map(move |number| match number.checked_sub(old + 1) {
            Some(place) => (number, new[place as usize]),
            None => (number, History::line(party.1, number)),
        })
    }
}

fn check(holds: bool, reason: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(reason)
}
