//! The standard load, variations on it, and the starting tables that they run against.
//!
//! Accounts are a pure function of how many there are, so generators on different machines agree
//! with the tables and with each other. Traffic, and which accounts are busy, follow from a seed.
//!
//! ```
//! use ledgerline_trials::load::{Accounts, Generator, Load, fresh_seed};
//!
//! let mut generator = Generator::new(Accounts::new(1_000)?, Load::STANDARD, fresh_seed())?;
//! let event = generator.next(1_798_761_600_000);
//! println!("{}[{}]: {}", event.stream.name(), event.partition, event.json());
//! # anyhow::Ok(())
//! ```

mod accounts;
mod aged;
mod draft;
mod generator;
mod zipf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub(crate) use self::accounts::RECIPE_FILE;
pub use self::accounts::{Accounts, CURRENCIES};
pub use self::aged::AgedEntry;
pub use self::draft::{Draft, Side};
pub use self::generator::Generator;

/// A seed that no earlier run has used.
pub fn fresh_seed() -> u64 {
    // Within 2^53, so that it survives any JSON reader.
    rand::random::<u64>() >> 11
}

/// The shape of the traffic. Shares are between 0 and 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The share of events that are transfers.
    pub transfer_share: f64,
    /// The share of events that are refunds. The rest are payments.
    pub refund_share: f64,
    /// The share of events that cross currencies.
    pub fx_share: f64,
    /// The share of payments that go to one merchant.
    pub hot_merchant_share: f64,
    /// The Zipf exponent of the other merchants. 0 is uniform.
    pub merchant_skew: f64,
    /// The Zipf exponent of wallets. 0 is uniform.
    pub wallet_skew: f64,
    /// 0 spreads wallets evenly over partitions. At 3, the first partition has about 40% of them.
    pub partition_skew: f64,
    /// Other accounts become the busy ones this often.
    pub move_every_ms: Option<u64>,
    /// A payment is refunded no sooner than this, by when a ledger that keeps up has applied it.
    pub refund_delay_ms: u64,
    /// The share of retries and of refunds that name an aged entry, if there are any.
    pub aged_share: f64,
}

impl Load {
    /// The contract's standard load.
    pub const STANDARD: Load = Load {
        transfer_share: 0.35,
        refund_share: 0.05,
        fx_share: 0.10,
        hot_merchant_share: 0.15,
        merchant_skew: 1.0,
        wallet_skew: 0.6,
        partition_skew: 0.0,
        move_every_ms: None,
        refund_delay_ms: 500,
        aged_share: 0.1,
    };

    fn check(&self) -> Result<()> {
        for (name, share) in [
            ("the transfer share", self.transfer_share),
            ("the refund share", self.refund_share),
            ("the aged share", self.aged_share),
            ("the FX share", self.fx_share),
            ("the hot merchant's share", self.hot_merchant_share),
        ] {
            ensure!((0.0..=1.0).contains(&share), "{name} is {share}; give one from 0 to 1");
        }
        for skew in [self.merchant_skew, self.wallet_skew, self.partition_skew] {
            ensure!((0.0..=10.0).contains(&skew), "a skew is {skew}; give one from 0 to 10");
        }
        ensure!(
            self.refund_share <= self.payment_share(),
            "the mix leaves fewer payments than refunds; lower the transfer or the refund share"
        );
        ensure!(self.move_every_ms != Some(0), "busy keys cannot move every 0 ms");
        Ok(())
    }

    fn payment_share(&self) -> f64 {
        1.0 - self.transfer_share - self.refund_share
    }
}

/// Loads with names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// The contract's standard load.
    Standard,
    /// No busy account and no FX, so almost no conflicts.
    Uniform,
    /// Uniform, but for one merchant that receives 15% of payments.
    HotMerchant,
    /// Standard, with wallets at Zipf(0.99).
    ZipfWallets,
    /// Standard, with every event crossing currencies.
    AllFx,
    /// Only payments to one merchant and their refunds, so all events conflict.
    OneGroup,
    /// Standard, with busy accounts that change every 3 seconds.
    Moving,
    /// Standard, with about 40% of each stream in one partition.
    Uneven,
}

impl Preset {
    /// The load of this name.
    pub fn load(self) -> Load {
        let standard = Load::STANDARD;
        let flat = Load { fx_share: 0.0, merchant_skew: 0.0, wallet_skew: 0.0, ..standard };
        match self {
            Preset::Standard => standard,
            Preset::Uniform => Load { hot_merchant_share: 0.0, ..flat },
            Preset::HotMerchant => flat,
            Preset::ZipfWallets => Load { wallet_skew: 0.99, ..standard },
            Preset::AllFx => Load { fx_share: 1.0, ..standard },
            Preset::OneGroup => Load { transfer_share: 0.0, hot_merchant_share: 1.0, ..standard },
            Preset::Moving => Load { move_every_ms: Some(3_000), ..standard },
            Preset::Uneven => Load { partition_skew: 3.0, ..standard },
        }
    }
}
