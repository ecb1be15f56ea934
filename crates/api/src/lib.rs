//! What an application author sees: tables, streams, keys and transactions.
