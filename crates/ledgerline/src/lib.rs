//! Serializable multi-key transactions over parallel event streams.
