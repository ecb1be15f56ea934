//! Tallyway, a payments network written on Ledgerline's public API.
