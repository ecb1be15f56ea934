//! Tallyway's three streams.

/// One of Tallyway's streams. Its name is also its Kafka topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stream {
    /// From a wallet to a wallet.
    Transfers,
    /// From a wallet to a merchant.
    Payments,
    /// From a merchant back to a wallet.
    Refunds,
}

impl Stream {
    /// Every stream, indexed by `stream as usize`.
    pub const ALL: [Stream; 3] = [Stream::Transfers, Stream::Payments, Stream::Refunds];

    /// The stream with this name.
    pub fn named(name: &str) -> Option<Stream> {
        Self::ALL.into_iter().find(|stream| stream.name() == name)
    }

    /// The stream's name, in the HTTP API and in Kafka.
    pub fn name(self) -> &'static str {
        ["transfers", "payments", "refunds"][self as usize]
    }

    /// The Kafka topic that holds the stream's results.
    pub fn results_topic(self) -> &'static str {
        ["transfers.results", "payments.results", "refunds.results"][self as usize]
    }

    /// The Kafka topic that holds the stream's posted events, with their results.
    pub fn posted_topic(self) -> &'static str {
        ["transfers.posted", "payments.posted", "refunds.posted"][self as usize]
    }

    /// What the `entries` table calls one event of this stream.
    pub fn kind(self) -> &'static str {
        ["transfer", "payment", "refund"][self as usize]
    }

    /// How many partitions the stream's topic starts with.
    pub const fn partitions(self) -> u32 {
        [24, 36, 4][self as usize]
    }

    /// The fields that name an event's payer and its payee.
    pub(crate) fn party_fields(self) -> (&'static str, &'static str) {
        [("from", "to"), ("wallet", "merchant"), ("merchant", "wallet")][self as usize]
    }
}
