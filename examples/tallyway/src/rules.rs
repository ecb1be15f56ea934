//! What a movement declares and does. Comments number the rules as `examples/tallyway/README.md` does.

use std::fmt::Display;

use ledgerline_api::{Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountId, Currency, ENTRIES, Entry, EventId, FX_POSITIONS, FxPosition, Kind, LIMITS,
    Limit, MERCHANTS, Status, WALLETS,
};

/// A well-formed transfer, payment or refund.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    /// Used up by this event, whether it is applied or not.
    pub id: EventId,
    /// Which stream it came from.
    pub kind: Kind,
    /// The event's time in whole days since 1970, which is all that the rules need of it.
    pub day: i64,
    /// Who loses `amount`.
    pub payer: AccountId,
    /// Who is credited.
    pub payee: AccountId,
    /// What the payer loses.
    pub amount: i64,
    /// The payer's currency.
    pub currency: Currency,
    /// What the payee gains, if it is in another currency.
    pub fx: Option<Credit>,
    /// The payment that a refund returns. Other kinds have none.
    pub payment: Option<EventId>,
}

/// What a payee gains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The payee's currency.
    pub currency: Currency,
    /// How much of it.
    pub amount: i64,
}

/// The result of an applied movement.
#[derive(Debug, Serialize)]
pub struct Receipt {
    /// The payer's balance afterwards.
    pub balance: i64,
}

impl Event for Movement {
    type Output = Receipt;

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ENTRIES, &self.id);
        if self.is_to_same_account() {
            return;
        }
        let (payers, payees) = self.account_tables();
        keys.read_write(payers, &self.payer).read_write(payees, &self.payee);
        match &self.payment {
            Some(payment) => keys.read_write(ENTRIES, payment),
            None => keys.read_write(LIMITS, &self.payer),
        };
        if let Some(fx) = &self.fx {
            keys.read_write(FX_POSITIONS, &self.currency).read_write(FX_POSITIONS, &fx.currency);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Receipt, Rejection> {
        // Rule 2. Rule 1 was the codec's.
        if transaction.get(ENTRIES, &self.id).is_some() {
            return Err(Rejection::new("duplicate"));
        }
        let settled = self.settle(transaction);
        let entry = Entry {
            kind: self.kind,
            status: settled.as_ref().err().copied().unwrap_or(Status::Applied),
            payer: self.payer,
            payee: self.payee,
            amount: self.amount,
            credited: self.credit().amount,
            refunded: 0,
        };
        transaction.put(ENTRIES, &self.id, &entry);
        settled.map_err(|status| Rejection::new(status.name()).keeping_writes())
    }
}

impl Movement {
    /// Rules 3 to 10. A rejection keeps its writes, so nothing is put until every rule has passed.
    fn settle(&self, transaction: &mut Transaction) -> Result<Receipt, Status> {
        require(!self.is_to_same_account(), Status::SameAccount)?;
        let (payers, payees) = self.account_tables();
        let credit = self.credit();
        let mut payer = transaction.get(payers, &self.payer).ok_or(Status::UnknownAccount)?;
        let mut payee = transaction.get(payees, &self.payee).ok_or(Status::UnknownAccount)?;
        let currencies_match = payer.currency == self.currency && payee.currency == credit.currency;
        require(currencies_match, Status::CurrencyMismatch)?;
        let payment = self.refunded_payment(transaction)?;
        require(payer.balance >= self.amount, Status::InsufficientFunds)?;
        let limit = self.charged_limit(transaction)?;
        let positions = self.exchanged_positions(transaction)?;

        payer.balance -= self.amount;
        payee.balance += credit.amount;
        transaction.put(payers, &self.payer, &payer);
        transaction.put(payees, &self.payee, &payee);
        if let Some((id, payment)) = payment {
            transaction.put(ENTRIES, id, &payment);
        }
        if let Some(limit) = limit {
            transaction.put(LIMITS, &self.payer, &limit);
        }
        if let Some(((bought, sold), fx)) = positions.zip(self.fx.as_ref()) {
            transaction.put(FX_POSITIONS, &self.currency, &bought);
            transaction.put(FX_POSITIONS, &fx.currency, &sold);
        }
        Ok(Receipt { balance: payer.balance })
    }

    /// Rules 6 and 7: the payment as a refund would leave it.
    fn refunded_payment(
        &self,
        transaction: &mut Transaction,
    ) -> Result<Option<(&EventId, Entry)>, Status> {
        let Some(id) = &self.payment else { return Ok(None) };
        let mut payment = transaction
            .get(ENTRIES, id)
            .filter(|entry| entry.kind == Kind::Payment && entry.status == Status::Applied)
            .filter(|entry| entry.payer == self.payee && entry.payee == self.payer)
            .ok_or(Status::UnknownPayment)?;
        payment.refunded += self.amount;
        require(payment.refunded <= payment.credited, Status::RefundExceedsPayment)?;
        Ok(Some((id, payment)))
    }

    /// Rule 9: the payer's limit as this movement would leave it.
    fn charged_limit(&self, transaction: &mut Transaction) -> Result<Option<Limit>, Status> {
        if self.kind == Kind::Refund {
            return Ok(None);
        }
        let Some(mut limit) = transaction.get(LIMITS, &self.payer) else { return Ok(None) };
        if self.day > limit.day {
            (limit.day, limit.spent) = (self.day, 0);
        }
        limit.spent += self.amount;
        require(limit.spent <= limit.daily_limit, Status::LimitExceeded)?;
        Ok(Some(limit))
    }

    /// Rule 10: the positions in the payer's and the payee's currency, as an exchange would leave them.
    fn exchanged_positions(
        &self,
        transaction: &mut Transaction,
    ) -> Result<Option<(FxPosition, FxPosition)>, Status> {
        let Some(fx) = &self.fx else { return Ok(None) };
        let mut bought =
            transaction.get(FX_POSITIONS, &self.currency).ok_or(Status::FxUnavailable)?;
        let mut sold = transaction.get(FX_POSITIONS, &fx.currency).ok_or(Status::FxUnavailable)?;
        bought.position += self.amount;
        sold.position -= fx.amount;
        require(sold.position >= sold.floor, Status::FxUnavailable)?;
        Ok(Some((bought, sold)))
    }

    fn is_to_same_account(&self) -> bool {
        self.kind == Kind::Transfer && self.payer == self.payee
    }

    fn credit(&self) -> Credit {
        self.fx.unwrap_or(Credit { currency: self.currency, amount: self.amount })
    }

    /// Where the payer is, and where the payee is.
    fn account_tables(&self) -> (Table<AccountId, Account>, Table<AccountId, Account>) {
        match self.kind {
            Kind::Transfer => (WALLETS, WALLETS),
            Kind::Payment => (WALLETS, MERCHANTS),
            Kind::Refund => (MERCHANTS, WALLETS),
        }
    }
}

fn require(condition: bool, otherwise: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(otherwise) }
}
