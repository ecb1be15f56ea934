//! Runs the documentation's Rust code as doctests. The bank itself is all in `main.rs`.

#[cfg(doctest)]
mod pages {
    #[doc = include_str!("../../../docs/tutorials/first-application.md")]
    struct FirstApplication;

    #[doc = include_str!("../../../docs/how-to/transfers.md")]
    struct Transfers;

    #[doc = include_str!("../../../docs/how-to/holds.md")]
    struct Holds;

    #[doc = include_str!("../../../docs/how-to/statements.md")]
    struct Statements;

    #[doc = include_str!("../../../docs/how-to/look-ups.md")]
    struct LookUps;

    #[doc = include_str!("../../../docs/how-to/indexes.md")]
    struct Indexes;

    #[doc = include_str!("../../../docs/how-to/outputs.md")]
    struct Outputs;

    #[doc = include_str!("../../../docs/concepts/time.md")]
    struct Time;

    #[doc = include_str!("../../../docs/reference/columns.md")]
    struct Columns;
}
