//! What each event declares, and how a refund finds its accounts.

use std::fmt::Display;

use ledgerline::{Codec, Event, Keys, Rejection, Transaction};
use serde::Deserialize;
use tallyway::{
    Credit, ENTRIES, EventId, FX_POSITIONS, Kind, LIMITS, Movement, MovementCodec, Receipt, Status,
};

use crate::rules::{holders, record, require, settle};
use crate::tables::{MERCHANTS, STATEMENTS, WALLETS};

/// A transfer or a payment, as Tallyway has them. It names both of its accounts.
pub struct Direct(Movement);

pub struct DirectCodec(pub MovementCodec);

/// Takes `amount` from the merchant of a payment. Its wallet gets that at the payment's own rate of
/// exchange, rounded down.
#[derive(Deserialize)]
pub struct Refund {
    id: EventId,
    payment: EventId,
    amount: std::num::NonZeroU64,
}

impl Event for Direct {
    type Output = Receipt;

    fn id(&self) -> Option<impl Display> {
        Some(&self.0.id)
    }

    fn declare(&self, keys: &mut Keys) {
        let Movement { id, kind, payer, payee, currency, fx, .. } = &self.0;
        keys.read_write(ENTRIES, id).read_write(LIMITS, payer);
        for (holder, account) in holders(*kind).into_iter().zip([payer, payee]) {
            keys.read_write(holder.table(), account);
            keys.write_under(STATEMENTS, &(holder, u64::from(*account)));
        }
        if let Some(fx) = fx {
            keys.read_write(FX_POSITIONS, currency).read_write(FX_POSITIONS, &fx.currency);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Receipt, Rejection> {
        require(transaction.get(ENTRIES, &self.0.id).is_none(), "duplicate")?;
        record(&self.0, settle(&self.0, transaction), transaction)
    }
}

impl Event for Refund {
    type Output = Receipt;

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ENTRIES, &self.id).read_write(ENTRIES, &self.payment);
        keys.read_write_any(WALLETS).read_write_any(MERCHANTS).read_write_any(FX_POSITIONS);
        keys.write_any(STATEMENTS);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Receipt, Rejection> {
        require(transaction.get(ENTRIES, &self.id).is_none(), "duplicate")?;
        // Without a payment there are no accounts for an entry, so the id stays unused.
        let mut payment = (transaction.get(ENTRIES, &self.payment))
            .filter(|entry| entry.kind == Kind::Payment && entry.status == Status::Applied)
            .ok_or(Status::UnknownPayment.name())?;
        let amount = i64::try_from(self.amount.get()).unwrap_or(i64::MAX);
        require(
            amount <= payment.credited - payment.refunded,
            Status::RefundExceedsPayment.name(),
        )?;
        let merchant = transaction.get(MERCHANTS, &payment.payee);
        let wallet = transaction.get(WALLETS, &payment.payer);
        let (merchant, wallet) = merchant.zip(wallet).ok_or(Status::UnknownAccount.name())?;
        let credited =
            i128::from(amount) * i128::from(payment.amount) / i128::from(payment.credited);
        let credit = Credit { currency: wallet.currency, amount: credited as i64 };
        let movement = Movement {
            id: self.id,
            kind: Kind::Refund,
            day: 0,
            payer: payment.payee,
            payee: payment.payer,
            amount,
            currency: merchant.currency,
            fx: (wallet.currency != merchant.currency).then_some(credit),
            payment: Some(self.payment),
        };
        let receipt = record(&movement, settle(&movement, transaction), transaction)?;
        payment.refunded += amount;
        transaction.put(ENTRIES, &self.payment, &payment);
        Ok(receipt)
    }
}

impl Codec<Direct> for DirectCodec {
    fn reads_only_text(&self) -> bool {
        true
    }

    fn parse(&self, value: &[u8]) -> Result<Direct, Rejection> {
        self.0.parse(value).map(Direct)
    }

    fn pack(&self, event: &Direct, value: &[u8], packed: &mut Vec<u8>) {
        self.0.pack(&event.0, value, packed);
    }

    fn unpack(&self, packed: &[u8]) -> Option<Direct> {
        self.0.unpack(packed).map(Direct)
    }
}
