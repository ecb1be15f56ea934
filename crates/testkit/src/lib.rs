//! Deterministic simulation of a whole cluster, and checks of what it did.
