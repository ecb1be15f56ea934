//! Tallyway's load, its serial model, and the bench, verify and chaos commands.
