//! A refund names only its payment, whose row has the card and the merchant.

use std::fmt::Display;

use ledgerline::{Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

use crate::statements::{STATEMENTS, credit};
use crate::{CARDS, MERCHANTS, Money, require};

#[derive(Serialize, Deserialize)]
pub struct Payment {
    pub card: u64,
    pub merchant: String,
    pub amount: Money,
    pub refunded: Money,
}

pub const PAYMENTS: Table<String, Payment> = Table::new("payments", &["id"]);

#[derive(Deserialize)]
pub struct Refund {
    id: String,
    payment: String,
    amount: Money,
}

impl Event for Refund {
    type Output = Payment;

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(PAYMENTS, &self.payment);
        keys.read_write_any(MERCHANTS).read_write_any(CARDS).read_write_any(STATEMENTS);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Payment, Rejection> {
        let mut payment = transaction.get(PAYMENTS, &self.payment).ok_or("unknown_payment")?;
        payment.refunded += self.amount;
        require(Money::ZERO < self.amount && payment.refunded <= payment.amount, "bad_amount")?;
        credit(
            transaction,
            payment.card,
            self.amount,
            format!("refunded by {}", payment.merchant),
        )?;
        let mut merchant = transaction.get_or_default(MERCHANTS, &payment.merchant);
        require(self.amount <= merchant.balance, "merchant_lacks_funds")?;
        merchant.balance -= self.amount;
        transaction.put(MERCHANTS, &payment.merchant, &merchant);
        transaction.put(PAYMENTS, &self.payment, &payment);
        Ok(payment)
    }
}
