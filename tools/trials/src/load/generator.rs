//! The endless sequence of events that a seed stands for.
//!
//! The generator never sees a result. Its rejections come from events that it spoils on purpose,
//! and from the poor wallets, which pay in a fixed share of events. So their share stays the same
//! at any rate and over any length of run.

use std::collections::VecDeque;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::accounts::CURRENCY_COUNT;
use super::draft::Side;
use super::zipf::Zipf;
use super::{Accounts, Draft, Load};
use crate::Stream;

const RETRY_SHARE: f64 = 0.001;
const SPOILED_SHARE: f64 = 0.03;
/// The share of payers, and of payees of transfers, that are poor wallets.
const POOR_SHARE: f64 = 0.02;
/// A retry repeats one of this many latest events.
const RETRY_WINDOW: usize = 1024;
const MAX_REFUNDABLE: usize = 1 << 20;
/// A payment that is not refunded this long after it could be is no longer recent.
const REFUND_WINDOW_MS: u64 = 10_000;
const MAX_AMOUNT: u64 = 1_000_000_000_000_000;
/// What a minor unit of each currency is worth, relative to the others.
const WORTH: [u64; CURRENCY_COUNT as usize] = [100, 108, 127, 67, 113, 73, 66, 95];

/// Makes events. The same arguments and times give the same events on any machine.
pub struct Generator {
    accounts: Accounts,
    load: Load,
    seed: u64,
    random: Xoshiro256PlusPlus,
    wallet_ranks: Zipf,
    merchant_ranks: Zipf,
    /// Rank `r` is account number `r + shift`, wrapped around, so the shift picks the busy ones.
    shift: u64,
    /// The stretch of time that the shift is for.
    period: Option<u64>,
    latest: VecDeque<Draft>,
    refundable: VecDeque<Draft>,
    /// How many ordered ids were made. `None` if ids are random.
    ordered_ids: Option<u64>,
}

impl Generator {
    /// A generator of this load on these accounts.
    pub fn new(accounts: Accounts, load: Load, seed: u64) -> Result<Generator> {
        load.check()?;
        Ok(Generator {
            accounts,
            load,
            seed,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            wallet_ranks: Zipf::new(accounts.rich_wallets(), load.wallet_skew),
            merchant_ranks: Zipf::new(accounts.merchants() - 1, load.merchant_skew),
            shift: 0,
            period: None,
            latest: VecDeque::new(),
            refundable: VecDeque::new(),
            ordered_ids: None,
        })
    }

    /// Goes on with the events of another seed, for the same busy accounts.
    pub fn draw_from(&mut self, seed: u64) {
        self.random = Xoshiro256PlusPlus::seed_from_u64(seed);
    }

    /// Makes each new id greater than the last: the event's time, followed by a counter.
    pub fn order_ids(&mut self) {
        self.ordered_ids.get_or_insert(0);
    }

    /// The next event, which happens at `time_ms`. There are refunds only if time moves on.
    pub fn next(&mut self, time_ms: u64) -> Draft {
        if !self.latest.is_empty() && self.chance(RETRY_SHARE) {
            if let Some(event) = self.aged_event(time_ms, |_| true) {
                return Draft { partition: self.partition_of(&event), ..event };
            }
            return self.latest[self.random.random_range(0..self.latest.len())];
        }
        let period = self.load.move_every_ms.map_or(0, |every_ms| time_ms / every_ms);
        if self.period.replace(period) != Some(period) {
            self.shift = xxh3_64_with_seed(&period.to_le_bytes(), self.seed) >> 8;
        }

        let mut event = self.sound_event(time_ms);
        if self.chance(SPOILED_SHARE) {
            self.spoil(&mut event);
        } else if event.stream == Stream::Payments {
            self.remember_for_refund(event);
        }
        event.partition = self.partition_of(&event);
        if self.latest.len() == RETRY_WINDOW {
            self.latest.pop_front();
        }
        self.latest.push_back(event);
        event
    }

    #[inline]
    fn sound_event(&mut self, time_ms: u64) -> Draft {
        let kind: f64 = self.random.random();
        if kind < self.load.refund_share {
            self.refund(time_ms).unwrap_or_else(|| self.payment(time_ms))
        } else if kind < self.load.refund_share + self.load.transfer_share {
            self.transfer(time_ms)
        } else {
            self.payment(time_ms)
        }
    }

    #[inline]
    fn transfer(&mut self, time_ms: u64) -> Draft {
        let payer = self.wallet();
        let mut payee = self.wallet_facing(payer);
        if payee == payer {
            payee = (payee + CURRENCY_COUNT) % self.accounts.rich_wallets();
        }
        self.draft(Stream::Transfers, time_ms, payer, payee)
    }

    #[inline(always)]
    fn payment(&mut self, time_ms: u64) -> Draft {
        let hot = self.chance(self.load.hot_merchant_share);
        let rank = if hot { 0 } else { self.merchant_ranks.rank(&mut self.random) };
        let merchant = (rank + self.shift) % self.accounts.merchants();
        let wallet = self.wallet_facing(merchant);
        self.draft(Stream::Payments, time_ms, wallet, merchant)
    }

    fn refund(&mut self, time_ms: u64) -> Option<Draft> {
        let aged = self.aged_event(time_ms, |event| event.stream == Stream::Payments);
        let payment = aged.or_else(|| self.recent_payment(time_ms))?;
        let divisor = self.random.random_range(1..=3);
        let part = |side: Side| Side { amount: side.amount.div_ceil(divisor), ..side };
        Some(Draft {
            stream: Stream::Refunds,
            id: self.new_id(time_ms),
            time_ms,
            payer: part(payment.payee),
            payee: part(payment.payer),
            payment: Some(payment.id),
            ..payment
        })
    }

    fn recent_payment(&mut self, time_ms: u64) -> Option<Draft> {
        let due_ms = time_ms.checked_sub(self.load.refund_delay_ms)?;
        while self.refundable.front()?.time_ms + REFUND_WINDOW_MS < due_ms {
            self.refundable.pop_front();
        }
        self.refundable.pop_front_if(|payment| payment.time_ms <= due_ms)
    }

    /// In the aged share of calls, the event behind an aged entry of any age.
    fn aged_event(&mut self, time_ms: u64, suits: fn(&Draft) -> bool) -> Option<Draft> {
        let (accounts, count) = (self.accounts, self.accounts.aged_entries());
        if count == 0 || !self.chance(self.load.aged_share) {
            return None;
        }
        let numbers = self.random.random_range(0..count)..count;
        numbers.map(|number| accounts.aged_event(number, time_ms)).find(suits)
    }

    /// Keeps somewhat more payments than will be refunded, so that refunds rarely find none.
    fn remember_for_refund(&mut self, payment: Draft) {
        let kept_share = 1.25 * self.load.refund_share / self.load.payment_share();
        if self.chance(kept_share) && self.refundable.len() < MAX_REFUNDABLE {
            self.refundable.push_back(payment);
        }
    }

    #[inline(always)]
    fn draft(&mut self, stream: Stream, time_ms: u64, payer: u64, payee: u64) -> Draft {
        // Small amounts are the most common, and the mean is about 500.
        let ceiling = 64 << self.random.random_range(0..7);
        let amount = self.random.random_range(1..=ceiling);
        let (from, to) = (payer % CURRENCY_COUNT, payee % CURRENCY_COUNT);
        let credited = (amount * WORTH[from as usize]).div_ceil(WORTH[to as usize]);
        Draft {
            stream,
            partition: 0,
            id: self.new_id(time_ms),
            time_ms,
            payer: Side { account: payer, currency: from, amount },
            payee: Side { account: payee, currency: to, amount: credited },
            payment: None,
        }
    }

    fn new_id(&mut self, time_ms: u64) -> u128 {
        let Some(count) = &mut self.ordered_ids else { return self.random.random() };
        *count += 1;
        // A UUID's text begins with this number's lowest byte.
        (u128::from(time_ms) << 80 | u128::from(*count)).swap_bytes()
    }

    fn wallet(&mut self) -> u64 {
        let rich = self.accounts.rich_wallets();
        if self.chance(POOR_SHARE) {
            return rich + self.random.random_range(0..self.accounts.poor_wallets());
        }
        (self.wallet_ranks.rank(&mut self.random) - 1 + self.shift) % rich
    }

    /// A wallet to deal with this account: in its currency, except in the FX share of events.
    /// It is the drawn wallet's neighbour in that currency, which is about as busy.
    fn wallet_facing(&mut self, account: u64) -> u64 {
        let crosses = self.chance(self.load.fx_share);
        let step = if crosses { self.random.random_range(1..CURRENCY_COUNT) } else { 0 };
        self.wallet() / CURRENCY_COUNT * CURRENCY_COUNT + (account + step) % CURRENCY_COUNT
    }

    /// Makes an event break one of rules 3 to 10, without changing which busy rows it names.
    fn spoil(&mut self, event: &mut Draft) {
        let next_currency = |side: Side| (side.currency + 1) % CURRENCY_COUNT;
        match (event.stream, self.random.random_range(0..8)) {
            (Stream::Refunds, 0..=3) => event.payment = Some(self.random.random()),
            (_, 0..=2) if event.crosses_currencies() => event.payee.amount = MAX_AMOUNT,
            (Stream::Transfers, 3) => event.payee.account = event.payer.account,
            (Stream::Transfers | Stream::Payments, 4) => {
                event.payer.account += self.accounts.wallets();
            }
            (_, 5) => {
                event.payer.currency = next_currency(event.payer);
                event.payee.currency = next_currency(event.payee);
            }
            (_, 6) => event.payer.amount = self.accounts.rich_daily_limit() + 1,
            _ => event.payer.amount = MAX_AMOUNT,
        }
    }

    fn partition_of(&self, event: &Draft) -> u32 {
        let key = event.payment.unwrap_or(event.payer.account.into());
        let hash = xxh3_64_with_seed(&key.to_le_bytes(), 0);
        let mut point = (hash >> 11) as f64 / (1u64 << 53) as f64;
        if self.load.partition_skew > 0.0 {
            point = point.powf(1.0 + self.load.partition_skew);
        }
        (point * f64::from(event.stream.partitions())) as u32
    }

    #[inline]
    fn chance(&mut self, share: f64) -> bool {
        self.random.random::<f64>() < share
    }
}
