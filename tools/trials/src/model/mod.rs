//! Tallyway's contract as a program: one event at a time, on tables in memory.
//!
//! Parsing needs no table, so callers with many events run [`Event::parse`] on many threads and
//! [`Model::apply`] on one, after [`Model::gather`].
//!
//! ```
//! use ledgerline_trials::Stream;
//! use ledgerline_trials::model::{Model, Outcome, Reason};
//!
//! let event = br#"{"id":"t","time":0,"from":1,"to":2,"amount":5,"currency":"USD"}"#;
//! let mut model = Model::default();
//! assert_eq!(model.run(Stream::Transfers, event), Outcome::Rejected(Reason::UnknownAccount));
//! assert_eq!(model.run(Stream::Transfers, event), Outcome::Rejected(Reason::Duplicate));
//! ```

mod answer;
mod by_id;
mod cells;
mod entries;
mod event;
mod files;
mod json;
mod lines;
mod rows;

use hashbrown::HashMap;

pub use self::answer::{Answer, Outcome, Reason, SerialPosition};
use self::by_id::ById;
use self::entries::Entries;
pub use self::event::{Currency, Event, EventId, Money};
pub use self::files::{Comparison, Totals, totals_in};
pub use self::lines::Lines;
use crate::Stream;

const DAY_MS: u64 = 86_400_000;

/// A row of `wallets` or `merchants`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// The only currency that it holds.
    pub currency: Currency,
    /// Minor units.
    pub balance: i64,
}

/// A row of `limits`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    /// The most that the wallet may spend in a day.
    pub daily_limit: i64,
    /// Days since 1970.
    pub day: i64,
    /// What it has spent on that day.
    pub spent: i64,
}

/// A row of `fx_positions`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FxPosition {
    /// What the network holds of the currency.
    pub position: i64,
    /// No event may take the position below this.
    pub floor: i64,
}

/// A row of `entries`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The event's stream.
    pub kind: Stream,
    /// Why it was rejected, if it was.
    pub rejected: Option<Reason>,
    /// The account that paid.
    pub payer: u64,
    /// The account that was paid.
    pub payee: u64,
    /// What the event asked to debit.
    pub amount: i64,
    /// What the event asked to credit.
    pub credited: i64,
    /// How much of that refunds have given back.
    pub refunded: i64,
}

/// Tallyway's five tables. The default is empty, and [`Model::load`] reads them from a folder.
#[derive(Default)]
pub struct Model {
    wallets: ById<Account>,
    merchants: ById<Account>,
    limits: ById<Limit>,
    fx_positions: HashMap<Currency, FxPosition>,
    entries: Entries,
}

impl Model {
    /// Runs one record. A record with no value is as malformed as an empty one.
    pub fn run(&mut self, stream: Stream, value: &[u8]) -> Outcome {
        Event::parse(stream, value)
            .map_or(Outcome::Rejected(Reason::Malformed), |event| self.apply(&event))
    }

    /// Runs one well-formed event.
    pub fn apply(&mut self, event: &Event) -> Outcome {
        let rejected = self.judge(event).err();
        let entry = Entry {
            kind: event.stream,
            rejected,
            payer: event.payer,
            payee: event.payee,
            amount: event.debit.amount,
            credited: event.credit.amount,
            refunded: 0,
        };
        if !self.entries.add(event.id, entry) {
            return Outcome::Rejected(Reason::Duplicate);
        }
        match rejected {
            Some(reason) => Outcome::Rejected(reason),
            None => Outcome::Applied { balance: self.settle(event).expect("judged rows exist") },
        }
    }

    /// Has all cores gather the rows of the next few thousand events, so that one thread applies
    /// them sooner. It changes no row and no outcome, whichever events follow.
    pub fn gather<'a>(&mut self, events: impl Iterator<Item = &'a Event>) {
        let Model { wallets, merchants, limits, entries, .. } = self;
        for event in events {
            let (wallet, other) = match event.stream {
                Stream::Refunds => (event.payee, event.payer),
                Stream::Transfers | Stream::Payments => (event.payer, event.payee),
            };
            wallets.want(wallet);
            limits.want(wallet);
            match event.stream {
                Stream::Transfers => wallets.want(other),
                Stream::Payments | Stream::Refunds => merchants.want(other),
            }
            entries.want(&event.id);
        }
        rayon::join(
            || rayon::join(|| wallets.gather(), || merchants.gather()),
            || rayon::join(|| limits.gather(), || entries.gather()),
        );
    }

    /// Asks for an event's gathered rows to be brought into the CPU's cache, some events before it is
    /// [applied](Self::apply). It does not wait for them, and changes nothing.
    #[inline]
    pub fn warm(&self, event: &Event) {
        let payers = if event.stream == Stream::Refunds { &self.merchants } else { &self.wallets };
        let payees = if event.stream == Stream::Payments { &self.merchants } else { &self.wallets };
        payers.warm_gathered(event.payer);
        payees.warm_gathered(event.payee);
        self.limits.warm_gathered(event.payer);
        self.entries.warm_gathered(&event.id);
        event.payment.inspect(|id| self.entries.warm_index(id));
    }

    /// Asks for the payment that a refund names, some events after [`warm`](Self::warm).
    #[inline]
    pub fn warm_payment(&self, event: &Event) {
        event.payment.inspect(|id| self.entries.warm_row(id));
    }

    /// A row of `wallets`.
    pub fn wallet(&self, id: u64) -> Option<Account> {
        self.wallets.get(id)
    }

    /// A row of `merchants`.
    pub fn merchant(&self, id: u64) -> Option<Account> {
        self.merchants.get(id)
    }

    /// A row of `limits`.
    pub fn limit(&self, wallet: u64) -> Option<Limit> {
        self.limits.get(wallet)
    }

    /// A row of `fx_positions`.
    pub fn fx_position(&self, currency: Currency) -> Option<FxPosition> {
        self.fx_positions.get(&currency).copied()
    }

    /// A row of `entries`.
    pub fn entry(&self, id: EventId) -> Option<Entry> {
        self.entries.get(&id)
    }

    /// Rules 3 to 10.
    fn judge(&self, event: &Event) -> Result<(), Reason> {
        let reject_if = |broken: bool, reason| if broken { Err(reason) } else { Ok(()) };
        let Event { stream, debit, credit, .. } = *event;
        reject_if(stream == Stream::Transfers && event.payer == event.payee, Reason::SameAccount)?;

        let (payer, payee) = match stream {
            Stream::Transfers => (self.wallet(event.payer), self.wallet(event.payee)),
            Stream::Payments => (self.wallet(event.payer), self.merchant(event.payee)),
            Stream::Refunds => (self.merchant(event.payer), self.wallet(event.payee)),
        };
        let limit = if stream == Stream::Refunds { None } else { self.limit(event.payer) };
        let (payer, payee) = payer.zip(payee).ok_or(Reason::UnknownAccount)?;
        let currencies_match =
            (payer.currency, payee.currency) == (debit.currency, credit.currency);
        reject_if(!currencies_match, Reason::CurrencyMismatch)?;

        if let Some(id) = event.payment {
            let payment = self
                .entry(id)
                .filter(|entry| entry.kind == Stream::Payments && entry.rejected.is_none())
                .filter(|entry| (entry.payer, entry.payee) == (event.payee, event.payer))
                .ok_or(Reason::UnknownPayment)?;
            let exceeds = payment.refunded + debit.amount > payment.credited;
            reject_if(exceeds, Reason::RefundExceedsPayment)?;
        }
        reject_if(payer.balance < debit.amount, Reason::InsufficientFunds)?;
        if let Some(limit) = limit {
            reject_if(limit.after(event).spent > limit.daily_limit, Reason::LimitExceeded)?;
        }
        if event.crosses_currencies() {
            let both = self.fx_position(debit.currency).zip(self.fx_position(credit.currency));
            let (_, credited) = both.ok_or(Reason::FxUnavailable)?;
            reject_if(credited.position - credit.amount < credited.floor, Reason::FxUnavailable)?;
        }
        Ok(())
    }

    /// Moves the money of an event that no rule rejects, and returns the payer's balance.
    fn settle(&mut self, event: &Event) -> Option<i64> {
        let Event { debit, credit, .. } = *event;
        let payees = match event.stream {
            Stream::Payments => &mut self.merchants,
            Stream::Transfers | Stream::Refunds => &mut self.wallets,
        };
        payees.get_mut(event.payee)?.balance += credit.amount;
        if event.crosses_currencies() {
            self.fx_positions.get_mut(&debit.currency)?.position += debit.amount;
            self.fx_positions.get_mut(&credit.currency)?.position -= credit.amount;
        }
        let payer = if let Some(payment) = &event.payment {
            self.entries.update(payment, |entry| entry.refunded += debit.amount)?;
            self.merchants.get_mut(event.payer)?
        } else {
            if let Some(limit) = self.limits.get_mut(event.payer) {
                *limit = limit.after(event);
            }
            self.wallets.get_mut(event.payer)?
        };
        payer.balance -= debit.amount;
        Some(payer.balance)
    }
}

impl Limit {
    /// The row as it would be if the event were applied.
    fn after(self, event: &Event) -> Limit {
        let today = (event.time_ms / DAY_MS) as i64;
        let spent_today = if today > self.day { 0 } else { self.spent };
        Limit { day: today.max(self.day), spent: spent_today + event.debit.amount, ..self }
    }
}
