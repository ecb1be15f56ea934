//! The state store against a model.

mod cache;
mod fixture;
mod folder;
mod overlay;
mod resident;
