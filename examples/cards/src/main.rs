//! Card authorisations that hold money until they are captured, voided or expired.
//!
//! This file has version 1. Version 2 adds the three modules.

mod customers;
mod refunds;
mod statements;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::time::Duration;

use ledgerline::{Application, BuildError, Decimal, Event, Keys, Output, Rejection, Table};
use ledgerline::{ApplicationBuilder, Timers, Timestamp, Transaction, Uuid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// A card may be authorised so many times within any [`WINDOW`].
const MOST_IN_WINDOW: usize = 5;
const WINDOW: Duration = Duration::from_secs(60);

type Money = Decimal<2>;

#[derive(Serialize, Deserialize)]
struct Card {
    available: Money,
    held: Money,
    /// When it was last authorised, oldest first.
    recent: Vec<Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct Hold {
    merchant: String,
    amount: Money,
    expires: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
struct Merchant {
    balance: Money,
}

/// What a merchant is told.
#[derive(Serialize)]
struct Notice {
    hold: Uuid,
    state: &'static str,
    amount: Money,
    at: Timestamp,
}

const CARDS: Table<u64, Card> = Table::new("cards", &["id"]);
const HOLDS: Table<(u64, Uuid), Hold> = Table::new("holds", &["card", "hold"]).ordered_under(1);
const MERCHANTS: Table<String, Merchant> = Table::new("merchants", &["name"]);
const EXPIRIES: Timers<CardEvent> = Timers::of("card_events");
const PAYOUTS: Timers<Payout> = Timers::of("payouts");
const NOTICES: Output<Notice> = Output::new("notices");

/// All that happens to a card is one stream, so that no capture overtakes its authorisation.
#[derive(Serialize, Deserialize)]
struct CardEvent {
    card: u64,
    hold: Uuid,
    #[serde(flatten)]
    action: Action,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum Action {
    /// Holds money for so many seconds, or else for a week.
    Authorise {
        merchant: String,
        amount: Money,
        seconds: Option<u32>,
    },
    /// Pays the merchant, and gives the rest of the hold back.
    Capture {
        amount: Money,
    },
    Void,
    Expire,
}

impl Event for CardEvent {
    type Output = Notice;

    fn id(&self) -> Option<impl Display> {
        let action = match self.action {
            Action::Authorise { .. } => "authorise",
            Action::Capture { .. } => "capture",
            Action::Void => "void",
            // A client that sent this too soon would use the id up, and the timer would be a repeat.
            Action::Expire => return None,
        };
        Some(format!("{}-{}-{action}", self.card, self.hold))
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(CARDS, &self.card).read_write(HOLDS, &(self.card, self.hold));
        keys.timer(EXPIRIES, self.timer());
        if let Action::Capture { .. } = self.action {
            keys.enqueue(PAYOUTS, self.card);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Notice, Rejection> {
        let mut card = transaction.get(CARDS, &self.card).ok_or("unknown_card")?;
        let now = transaction.now();
        let (state, hold) = match self.action {
            Action::Authorise { ref merchant, amount, seconds } => {
                let expires = now + seconds.map_or(7 * DAY, |it| Duration::from_secs(it.into()));
                let hold = Hold { merchant: merchant.clone(), amount, expires };
                self.place(&hold, &mut card, transaction)?;
                ("authorised", hold)
            }
            Action::Capture { amount } => {
                let hold = self.release(&mut card, transaction)?;
                require(Money::ZERO < amount && amount <= hold.amount, "bad_amount")?;
                card.available -= amount;
                // Another transaction credits the merchant, so that no two cards share a row.
                let payout = Payout { merchant: hold.merchant.clone(), amount };
                transaction.enqueue(PAYOUTS, self.card, &payout);
                ("captured", Hold { amount, ..hold })
            }
            Action::Void => ("voided", self.release(&mut card, transaction)?),
            Action::Expire => {
                let hold = self.release(&mut card, transaction)?;
                require(hold.expires <= now, "not_due")?;
                ("expired", hold)
            }
        };
        transaction.put(CARDS, &self.card, &card);
        let notice = Notice { hold: self.hold, state, amount: hold.amount, at: now };
        transaction.emit(NOTICES, &hold.merchant, &notice);
        Ok(notice)
    }
}

impl CardEvent {
    fn timer(&self) -> String {
        format!("{}-{}", self.card, self.hold)
    }

    fn place(
        &self,
        hold: &Hold,
        card: &mut Card,
        transaction: &mut Transaction,
    ) -> Result<(), Rejection> {
        let (key, now) = ((self.card, self.hold), transaction.now());
        card.recent.retain(|&at| now.since(at) < WINDOW);
        require(transaction.get(HOLDS, &key).is_none(), "hold_exists")?;
        require(hold.amount > Money::ZERO, "bad_amount")?;
        require(hold.amount <= card.available, "insufficient_funds")?;
        require(card.recent.len() < MOST_IN_WINDOW, "too_often")?;
        card.recent.push(now);
        card.available -= hold.amount;
        card.held += hold.amount;
        transaction.put(HOLDS, &key, hold);
        let expiry = CardEvent { action: Action::Expire, ..*self };
        transaction.set_timer(EXPIRIES, self.timer(), hold.expires, &expiry);
        Ok(())
    }

    /// Ends the hold, and gives all of its money back.
    fn release(&self, card: &mut Card, transaction: &mut Transaction) -> Result<Hold, Rejection> {
        let hold = transaction.get(HOLDS, &(self.card, self.hold)).ok_or("unknown_hold")?;
        transaction.delete(HOLDS, &(self.card, self.hold));
        transaction.cancel_timer(EXPIRIES, self.timer());
        card.held -= hold.amount;
        card.available += hold.amount;
        Ok(hold)
    }
}

fn require(condition: bool, reason: &'static str) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(reason.into()) }
}

#[derive(Serialize, Deserialize)]
struct Payout {
    merchant: String,
    amount: Money,
}

impl Event for Payout {
    type Output = Merchant;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(MERCHANTS, &self.merchant);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Merchant, Rejection> {
        require(transaction.is_scheduled(), "not_captured")?;
        let mut merchant = transaction.get_or_default(MERCHANTS, &self.merchant);
        merchant.balance += self.amount;
        transaction.put(MERCHANTS, &self.merchant, &merchant);
        Ok(merchant)
    }
}

/// What both versions have. `E` handles a card's events.
fn authorisations<E: Event + DeserializeOwned>(version: u32) -> ApplicationBuilder {
    Application::builder("cards", version)
        .table(CARDS)
        .table(HOLDS)
        .table(MERCHANTS)
        .stream::<E>("card_events", 4)
        .stream::<Payout>("payouts", 1)
        .once_per_id("card_events", 8 * DAY)
        .timers(EXPIRIES)
        .timers(PAYOUTS)
        .output(NOTICES, 4)
}

fn application() -> Result<Application, BuildError> {
    authorisations::<statements::Recorded>(2)
        .table(statements::STATEMENTS)
        .table(refunds::PAYMENTS)
        .table(customers::CUSTOMERS)
        .index(customers::BY_EMAIL)
        .stream::<refunds::Refund>("refunds", 1)
        .stream::<customers::Registration>("registrations", 1)
        .stream::<customers::Gift>("gifts", 1)
        .once_per_id("refunds", 8 * DAY)
        .once_per_id("gifts", 8 * DAY)
        .upgrades(authorisations::<CardEvent>(1).build()?)
        .build()
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    application().map(ledgerline::main)
}
