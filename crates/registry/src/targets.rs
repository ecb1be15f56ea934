//! Settling the schemas of results and outputs. They become part of a configuration's layout, so
//! every replica and every replay writes the same bytes without asking the registry.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_api::erased::{Outcome, Status};
use ledgerline_api::{Application, Fields};
use ledgerline_config::{Config, SchemaConfig};
use ledgerline_formats::{Decoder, Encoder, Format, ResultParts, Schema, Target};
use ledgerline_protocol::schemas::TopicSchema;
use ledgerline_protocol::{Layout, OutputId, StreamTopic};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Found, Language, Registry, compile};

/// The topics whose schemas a file decides. All others keep theirs.
pub(crate) enum Settling {
    All,
    /// Those that it names.
    Named,
    /// It may name these only with the schemas that they have.
    AllBut(BTreeSet<StreamTopic>),
}

/// Gives `layout` the schemas that the file names under `[schemas]`. The registry is asked only about
/// those that differ from the ones that it has.
pub(crate) async fn settle_schemas(
    config: &Config,
    application: &Application,
    layout: &mut Layout,
    settling: &Settling,
) -> Result<()> {
    let mut topics = layout.topic_names(application);
    topics.retain(|topic, _| match topic {
        StreamTopic::Output(id) => *id <= OutputId::named(u8::MAX),
        other => matches!(other, StreamTopic::Results(_)),
    });
    let mut sections = match settling {
        // They are checked again, as a new version may be the first to run each id once.
        Settling::AllBut(_) => schema_sections(layout, application),
        Settling::All | Settling::Named => BTreeMap::new(),
    };
    sections.extend(config.schemas.clone());
    let mut settled = Vec::<TopicSchema>::new();
    for (name, wanted) in &sections {
        let Some((&topic, _)) = topics.iter().find(|(_, own)| *own == name) else {
            let known = Vec::from_iter(topics.into_values()).join(", ");
            bail!("the file has [schemas.\"{name}\"], but only these topics can have one: {known}");
        };
        let running = layout.schemas.iter().find(|it| it.topic == topic);
        let has_repeats = matches!(topic, StreamTopic::Results(stream)
            if application.streams()[usize::from(stream.0)].outcomes().is_some());
        let schema = settle(config, (topic, name, has_repeats), wanted, running).await;
        let schema = schema.with_context(|| format!("cannot use [schemas.\"{name}\"]"))?;
        let is_fixed = matches!(settling, Settling::AllBut(fixed) if fixed.contains(&topic));
        ensure!(
            !is_fixed || running.is_some_and(|running| running.target == schema.target),
            "[schemas.\"{name}\"] is not what the ledger has, and a version changes the schema of no \
             existing topic. Use the ledger's current file, or first change that schema with \
             `layout apply`"
        );
        settled.push(schema);
    }
    if matches!(settling, Settling::Named) {
        layout.schemas.retain(|old| settled.iter().all(|new| new.topic != old.topic));
        settled.append(&mut layout.schemas);
        settled.sort_by_key(|schema| topics.get(&schema.topic));
    }
    layout.schemas = settled;
    Ok(())
}

/// The sections under `[schemas]` that describe a layout's schemas, by their ids.
pub fn schema_sections(layout: &Layout, version: &Application) -> BTreeMap<String, SchemaConfig> {
    let names = layout.topic_names(version);
    let section = |TopicSchema { topic, target, .. }: &TopicSchema| {
        let message = match target.schema.format() {
            Format::Protobuf(file) => file.name_at(&target.message),
            _ => None,
        };
        let (id, leave_out) = (Some(target.id), target.leaves_out.clone());
        let section = SchemaConfig { file: None, subject: None, id, message, leave_out };
        Some((names.get(topic)?.clone(), section))
    };
    layout.schemas.iter().filter_map(section).collect()
}

async fn settle(
    config: &Config,
    (topic, name, has_repeats): (StreamTopic, &str, bool),
    wanted: &SchemaConfig,
    running: Option<&TopicSchema>,
) -> Result<TopicSchema> {
    let prefix = config.kafka.as_ref().map_or("", |kafka| &kafka.topic_prefix);
    let subject = wanted.subject.clone().unwrap_or_else(|| format!("{prefix}{name}-value"));
    let file = wanted.file.as_deref().map(read).transpose()?;
    let origin = xxh3_64(&serde_json::to_vec(&(&subject, &file, wanted.id, &wanted.message))?);
    let check = |schema| check((topic, has_repeats), schema, wanted);
    let is_same = |old: &&TopicSchema| old.origin == origin || wanted.id == Some(old.target.id);
    if let Some(running) = running.filter(is_same) {
        let target = Target { id: running.target.id, ..check(running.target.schema.clone())? };
        return Ok(TopicSchema { topic, origin: running.origin, target });
    }
    let registry =
        Registry::new(config.schema_registry.as_ref().context("add [schema_registry]")?)?;
    let target = match (file, wanted.id) {
        (Some((language, text)), _) => {
            let schema = compile(language, &[&text]).map_err(|why| anyhow!(why))?;
            let checked = check(schema)?;
            Target { id: registry.register(&subject, language, &text).await?, ..checked }
        }
        (None, id) => {
            let id = id.context("give `file` or `id`")?;
            match registry.look_up(id).await? {
                Found::Settled(Ok(schema)) => Target { id, ..check(schema)? },
                Found::Settled(Err(why)) | Found::Missing(why) => bail!(why),
            }
        }
    };
    Ok(TopicSchema { topic, origin, target })
}

fn read(path: &Path) -> Result<(Language, String)> {
    let language = match path.extension().and_then(|it| it.to_str()) {
        Some("avsc") => Language::Avro,
        Some("proto") => Language::Protobuf,
        Some("json") => Language::Json,
        _ => bail!("the name of {} must end in .avsc, .proto or .json", path.display()),
    };
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    Ok((language, text.trim_start_matches('\u{feff}').into()))
}

/// The target for a schema, still without its id. One for results must hold a rejection, which any
/// event can get, and tell it from success. Nor may a repeat pass for an event that has run.
/// It may lack the ledger's other members only by the operator's leave. The application's are not known.
fn check(
    (topic, has_repeats): (StreamTopic, bool),
    schema: Schema,
    wanted: &SchemaConfig,
) -> Result<Target> {
    let message = match (schema.format(), &wanted.message) {
        (Format::Protobuf(file), Some(name)) => file
            .path_of(name)
            .with_context(|| format!("it has no message `{name}`; name one without its package"))?,
        (Format::Protobuf(file), None) if file.outermost.is_empty() => bail!("it has no message"),
        (Format::Protobuf(_), None) => vec![0],
        (_, Some(_)) => bail!("only Protobuf has a `message`"),
        (_, None) => Vec::new(),
    };
    let target = Target { id: 0, schema, message, leaves_out: wanted.leave_out.clone() };
    if matches!(topic, StreamTopic::Results(_)) && *target.schema.format() != Format::Json {
        let encode = |outcome| {
            let parts =
                ResultParts { offset: 1 << 40, epoch: 1 << 40, position: 0, id: None, outcome };
            let mut encoder = Encoder::default();
            let encoded = encoder.encode_result(&target, &parts, &[]);
            encoded.map(|it| (it.record.to_vec(), it.left_out)).map_err(|misfit| {
                anyhow!(
                    "the result of a malformed event would not fit: {misfit}. `offset` and `epoch` \
                     take 64 bits, and all but those, `position` and `status` must be optional"
                )
            })
        };
        let rejected = Outcome::rejected("malformed", br#""detail":"text""#);
        let (_, left_out) = encode(rejected)?;
        encode(Outcome { body: &[], ..rejected })?;
        let read = |(record, _): (Vec<u8>, _)| -> Value {
            let mut decoder = Decoder::default();
            let fields = decoder.decode(&target.schema, &record).ok().and_then(Fields::of);
            fields.and_then(|it| it.deserialize().ok()).unwrap_or_default()
        };
        let applied = Outcome { status: Status::Applied, body: &[], ..rejected };
        ensure!(read(encode(applied)?).get("status").is_some(), "it has no field `status`");
        if has_repeats {
            let repeat = Outcome { is_repeat: true, body: br#""body_differs":true"#, ..applied };
            let result = encode(repeat).map(read).unwrap_or_default();
            ensure!(
                result["repeat"] == true && result["body_differs"] == true,
                "its stream runs each id once, so add the optional booleans `repeat` and \
                 `body_differs`. Without them, a repeat's result would say that it ran again"
            );
        }
        if let Some(name) = left_out {
            bail!(
                "it has no field `{name}`, which results have. Add the field, or publish them \
                 without it by adding \"{name}\" to this schema's `leave_out` list"
            );
        }
    }
    Ok(target)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn avro(flags: &[&str]) -> (Language, String) {
        let flags = flags
            .iter()
            .map(|it| json!({"name": it, "type": ["null", "boolean"], "default": null}));
        let fields = Vec::from_iter(flags.chain([json!({"name": "status", "type": "string"})]));
        (Language::Avro, json!({"type": "record", "name": "R", "fields": fields}).to_string())
    }

    fn protobuf(flags: &[&str]) -> (Language, String) {
        let flags = String::from_iter((2..).zip(flags).map(|(n, it)| format!("bool {it} = {n};")));
        (
            Language::Protobuf,
            format!("syntax = 'proto3'; message R {{ string status = 1; {flags} }}"),
        )
    }

    const OTHERS: [&str; 5] = ["offset", "epoch", "position", "reason", "detail"];

    fn leaving_out(names: &[&str]) -> SchemaConfig {
        serde_json::from_value(json!({"id": 1, "leave_out": names})).unwrap()
    }

    #[test]
    fn a_schema_for_results_may_lack_only_the_members_that_the_file_leaves_out() {
        let topic = StreamTopic::Results(ledgerline_api::erased::StreamId(0));
        for (language, text) in [avro(&[]), protobuf(&[])] {
            for name in OTHERS {
                let others = Vec::from_iter(OTHERS.into_iter().filter(|&it| it != name));
                let schema = compile(language, &[&text]).unwrap();
                let refusal = check((topic, false), schema, &leaving_out(&others)).unwrap_err();
                assert!(refusal.to_string().contains(&format!("no field `{name}`")), "{refusal}");
            }
        }
    }

    #[test]
    fn the_results_of_a_stream_that_runs_each_id_once_must_show_its_repeats() {
        let topic = StreamTopic::Results(ledgerline_api::erased::StreamId(0));
        let wanted = leaving_out(&OTHERS);
        for flags in [&[][..], &["repeat"], &["body_differs"], &["repeat", "body_differs"]] {
            for (language, text) in [avro(flags), protobuf(flags)] {
                let schema = compile(language, &[&text]).unwrap();
                check((topic, false), schema.clone(), &wanted).unwrap();
                assert_eq!(
                    check((topic, true), schema, &wanted).is_ok(),
                    flags.len() == 2,
                    "{text}"
                );
            }
        }
    }
}
