//! Tallyway's rules for a movement whose accounts are known, with a line for each of their statements.

use ledgerline::{Rejection, Transaction};
use tallyway::{
    Credit, ENTRIES, Entry, FX_POSITIONS, Kind, LIMITS, Limit, Movement, Receipt, Status,
};

use crate::tables::{Holder, Line, STATEMENTS};

/// Who pays, and who is paid.
pub fn holders(kind: Kind) -> [Holder; 2] {
    match kind {
        Kind::Transfer => [Holder::Wallet, Holder::Wallet],
        Kind::Payment => [Holder::Wallet, Holder::Merchant],
        Kind::Refund => [Holder::Merchant, Holder::Wallet],
    }
}

/// Moves the money. A rejection keeps its writes, so nothing is put until every rule has passed.
pub fn settle(movement: &Movement, transaction: &mut Transaction) -> Result<Receipt, Status> {
    let Movement { kind, amount, currency, .. } = *movement;
    require(kind != Kind::Transfer || movement.payer != movement.payee, Status::SameAccount)?;
    let ([from, to], credit) = (holders(kind), credit(movement));
    let payer = transaction.get(from.table(), &movement.payer).ok_or(Status::UnknownAccount)?;
    let payee = transaction.get(to.table(), &movement.payee).ok_or(Status::UnknownAccount)?;
    require(
        payer.currency == currency && payee.currency == credit.currency,
        Status::CurrencyMismatch,
    )?;
    require(payer.balance >= amount, Status::InsufficientFunds)?;
    let limit = charged_limit(movement, transaction)?;
    if movement.fx.is_some() {
        let [bought, sold] =
            [currency, credit.currency].map(|it| transaction.get(FX_POSITIONS, &it));
        let (mut bought, mut sold) = bought.zip(sold).ok_or(Status::FxUnavailable)?;
        bought.position += amount;
        sold.position -= credit.amount;
        require(sold.position >= sold.floor, Status::FxUnavailable)?;
        transaction.put(FX_POSITIONS, &currency, &bought);
        transaction.put(FX_POSITIONS, &credit.currency, &sold);
    }
    if let Some(limit) = limit {
        transaction.put(LIMITS, &movement.payer, &limit);
    }
    let receipt = Receipt { balance: payer.balance - amount };
    let sides =
        [(from, movement.payer, payer, -amount), (to, movement.payee, payee, credit.amount)];
    for (holder, id, mut account, amount) in sides {
        account.balance += amount;
        account.lines += 1;
        transaction.put(holder.table(), &id, &account);
        let line = Line { event: movement.id, amount, balance: account.balance };
        transaction.put(STATEMENTS, &(holder, id.into(), account.lines), &line);
    }
    Ok(receipt)
}

/// Uses the movement's id up, whatever became of it.
pub fn record(
    movement: &Movement,
    settled: Result<Receipt, Status>,
    transaction: &mut Transaction,
) -> Result<Receipt, Rejection> {
    let Movement { kind, payer, payee, amount, .. } = *movement;
    let status = settled.as_ref().err().copied().unwrap_or(Status::Applied);
    let credited = credit(movement).amount;
    let entry = Entry { kind, status, payer, payee, amount, credited, refunded: 0 };
    transaction.put(ENTRIES, &movement.id, &entry);
    settled.map_err(|status| Rejection::new(status.name()).keeping_writes())
}

/// The payer's limit as the movement would leave it.
fn charged_limit(
    movement: &Movement,
    transaction: &mut Transaction,
) -> Result<Option<Limit>, Status> {
    if movement.kind == Kind::Refund {
        return Ok(None);
    }
    let Some(mut limit) = transaction.get(LIMITS, &movement.payer) else { return Ok(None) };
    if movement.day > limit.day {
        (limit.day, limit.spent) = (movement.day, 0);
    }
    limit.spent += movement.amount;
    require(limit.spent <= limit.daily_limit, Status::LimitExceeded).map(|()| Some(limit))
}

fn credit(movement: &Movement) -> Credit {
    movement.fx.unwrap_or(Credit { currency: movement.currency, amount: movement.amount })
}

pub fn require<E>(condition: bool, otherwise: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(otherwise) }
}
