//! Each card has a statement, with a line for every change of its balance.

use std::fmt::Display;

use ledgerline::{Event, Keys, Rejection, Table, Timestamp, Transaction};
use serde::{Deserialize, Serialize};

use crate::refunds::{PAYMENTS, Payment};
use crate::{Action, CARDS, CardEvent, HOLDS, Money, Notice, require};

#[derive(Serialize, Deserialize)]
pub struct Line {
    at: Timestamp,
    text: String,
    /// It is negative if the card has paid.
    pub amount: Money,
    /// What the card then had, available or held.
    pub balance: Money,
}

pub const STATEMENTS: Table<(u64, u64), Line> =
    Table::new("statements", &["card", "number"]).ordered_under(1);

/// Adds money to a card, or takes it, and says so on its statement.
pub fn credit(
    transaction: &mut Transaction,
    id: u64,
    amount: Money,
    text: String,
) -> Result<(), Rejection> {
    let mut card = transaction.get(CARDS, &id).ok_or("unknown_card")?;
    card.available += amount;
    require(card.available >= Money::ZERO, "insufficient_funds")?;
    transaction.put(CARDS, &id, &card);
    append(transaction, id, amount, text)
}

/// Adds the line for a change that the card's row has had.
fn append(
    transaction: &mut Transaction,
    id: u64,
    amount: Money,
    text: String,
) -> Result<(), Rejection> {
    let number = transaction.last(STATEMENTS, &id, 1).pop().map_or(1, |((_, last), _)| last + 1);
    let card = transaction.get(CARDS, &id).ok_or("unknown_card")?;
    let line = Line { at: transaction.now(), text, amount, balance: card.available + card.held };
    transaction.put(STATEMENTS, &(id, number), &line);
    Ok(())
}

/// A card's event as in version 1, but a capture also leaves a line and a payment.
#[derive(Deserialize)]
pub struct Recorded(CardEvent);

#[derive(Serialize)]
pub struct Receipt {
    #[serde(flatten)]
    notice: Notice,
    /// What a refund of a capture must name.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<String>,
}

impl Recorded {
    fn payment(&self) -> Option<String> {
        let CardEvent { card, hold, action } = &self.0;
        matches!(action, Action::Capture { .. }).then(|| format!("{card}-{hold}"))
    }
}

impl Event for Recorded {
    type Output = Receipt;

    fn id(&self) -> Option<impl Display> {
        self.0.id()
    }

    fn declare(&self, keys: &mut Keys) {
        self.0.declare(keys);
        if let Some(payment) = self.payment() {
            keys.read_write(PAYMENTS, &payment).read_write_under(STATEMENTS, &self.0.card);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Receipt, Rejection> {
        let (card, payment) = (self.0.card, self.payment());
        let hold = transaction.get(HOLDS, &(card, self.0.hold));
        let notice = self.0.apply(transaction)?;
        if let Some((id, hold)) = payment.as_ref().zip(hold) {
            require(transaction.get(PAYMENTS, id).is_none(), "payment_exists")?;
            append(transaction, card, -notice.amount, format!("paid to {}", hold.merchant))?;
            let (merchant, amount) = (hold.merchant, notice.amount);
            transaction.put(
                PAYMENTS,
                id,
                &Payment { card, merchant, amount, refunded: Money::ZERO },
            );
        }
        Ok(Receipt { notice, payment })
    }
}
