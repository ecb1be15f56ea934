//! A client of schema registries with Confluent's API, which compiles the schemas that it fetches.
//!
//! Nodes use it to [look up](Registry::look_up) the ids in events, and commands to [derive](derive_layout)
//! a layout, with the schemas that it writes. Nothing that replays a ledger uses it.

mod avro;
mod client;
mod derivation;
mod protobuf;
mod targets;

use ledgerline_formats::{Format, Schema};
use serde::{Deserialize, Serialize};

pub use self::client::{Found, Registry};
pub use self::derivation::{Derivation, derive_layout, withdrawals};
pub use self::targets::schema_sections;

/// The language of a schema.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Language {
    /// What a registry means if it names none.
    #[default]
    Avro,
    /// A `.proto` file.
    Protobuf,
    /// JSON Schema.
    Json,
    /// One that a registry's plug-in has added.
    #[serde(other)]
    Other,
}

/// Compiles the last of `texts`. The others are those that it refers to, each after its own references.
pub fn compile(language: Language, texts: &[impl AsRef<str>]) -> Result<Schema, String> {
    let texts = Vec::from_iter(texts.iter().map(AsRef::as_ref));
    let format = match language {
        Language::Avro => Format::Avro(avro::compile(&texts)?),
        Language::Protobuf => Format::Protobuf(protobuf::compile(&texts)?),
        Language::Json => Format::Json,
        Language::Other => return Err("it is not Avro, Protobuf or JSON".into()),
    };
    Schema::new(format).ok_or_else(too_large)
}

fn too_large() -> String {
    format!("its names and types take over {} KiB", Schema::MOST_BYTES >> 10)
}

/// A namespace is copied into every name within it, and a name or a symbol into every decoded event.
fn check_name(name: &str) -> Result<(), String> {
    if name.len() <= 512 { Ok(()) } else { Err("a name in it has over 512 bytes".into()) }
}
