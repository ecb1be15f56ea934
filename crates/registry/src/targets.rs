//! Settling the schemas of results and outputs. They become part of a configuration's layout, so
//! every replica and every replay writes the same bytes without asking the registry.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_api::erased::{Outcome, Status};
use ledgerline_api::{Application, Fields};
use ledgerline_config::{Config, SchemaConfig};
use ledgerline_formats::{Decoder, Encoder, Format, ResultParts, Schema, Target};
use ledgerline_protocol::schemas::TopicSchema;
use ledgerline_protocol::{Layout, OutputId, StreamTopic};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Language, Registry, compile};

/// Gives `layout` the schemas that the file names under `[schemas]`. The registry is asked only about
/// those that differ from the ones that it has.
pub async fn settle_schemas(
    config: &Config,
    application: &Application,
    layout: &mut Layout,
) -> Result<()> {
    let mut topics = layout.topic_names(application);
    topics.retain(|topic, _| match topic {
        StreamTopic::Output(id) => *id <= OutputId::named(u8::MAX),
        other => matches!(other, StreamTopic::Results(_)),
    });
    let mut settled = Vec::new();
    for (name, wanted) in &config.schemas {
        let Some((&topic, _)) = topics.iter().find(|(_, own)| *own == name) else {
            let known = Vec::from_iter(topics.into_values()).join(", ");
            bail!("the file has [schemas.\"{name}\"], but only these topics can have one: {known}");
        };
        let running = layout.schemas.iter().find(|it| it.topic == topic);
        let schema = settle(config, (topic, name), wanted, running).await;
        settled.push(schema.with_context(|| format!("cannot use [schemas.\"{name}\"]"))?);
    }
    layout.schemas = settled;
    Ok(())
}

async fn settle(
    config: &Config,
    (topic, name): (StreamTopic, &str),
    wanted: &SchemaConfig,
    running: Option<&TopicSchema>,
) -> Result<TopicSchema> {
    let prefix = config.kafka.as_ref().map_or("", |kafka| &kafka.topic_prefix);
    let subject = wanted.subject.clone().unwrap_or_else(|| format!("{prefix}{name}-value"));
    let file = wanted.file.as_deref().map(read).transpose()?;
    let origin = xxh3_64(&serde_json::to_vec(&(&subject, &file, wanted.id, &wanted.message))?);
    if let Some(running) = running.filter(|it| it.origin == origin) {
        return Ok(running.clone());
    }
    let registry =
        Registry::new(config.schema_registry.as_ref().context("add [schema_registry]")?)?;
    let target = match (file, wanted.id) {
        (Some((language, text)), _) => {
            let schema = compile(language, &[&text]).map_err(|why| anyhow!(why))?;
            let checked = check(topic, schema, wanted)?;
            Target { id: registry.register(&subject, language, &text).await?, ..checked }
        }
        (None, id) => {
            let id = id.context("give `file` or `id`")?;
            let schema = registry.look_up(id).await?.map_err(|why| anyhow!(why))?;
            Target { id, ..check(topic, schema, wanted)? }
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
/// event can get, and tell it from success.
fn check(topic: StreamTopic, schema: Schema, wanted: &SchemaConfig) -> Result<Target> {
    let message = match (schema.format(), &wanted.message) {
        (Format::Protobuf(file), Some(name)) => file
            .path_of(name)
            .with_context(|| format!("it has no message `{name}`; name one without its package"))?,
        (Format::Protobuf(file), None) if file.outermost.is_empty() => bail!("it has no message"),
        (Format::Protobuf(_), None) => vec![0],
        (_, Some(_)) => bail!("only Protobuf has a `message`"),
        (_, None) => Vec::new(),
    };
    let target = Target { id: 0, schema, message };
    if matches!(topic, StreamTopic::Results(_)) && *target.schema.format() != Format::Json {
        let encode = |outcome| {
            let parts =
                ResultParts { offset: 1 << 40, epoch: 1 << 40, position: 0, id: None, outcome };
            let record = Encoder::default().encode_result(&target, &parts, &[]).map(Vec::from);
            record.map_err(|misfit| {
                anyhow!(
                    "the result of a malformed event would not fit: {misfit}. `offset` and `epoch` \
                     take 64 bits, and all but those, `position` and `status` must be optional"
                )
            })
        };
        let rejected = Outcome::rejected("malformed", br#""detail":"text""#);
        encode(rejected)?;
        encode(Outcome { body: &[], ..rejected })?;
        let applied = encode(Outcome { status: Status::Applied, body: &[], ..rejected })?;
        let mut decoder = Decoder::default();
        let fields = decoder.decode(&target.schema, &applied).ok().and_then(Fields::of);
        let result: Option<serde_json::Value> = fields.and_then(|it| it.deserialize().ok());
        ensure!(result.is_some_and(|it| it.get("status").is_some()), "it has no field `status`");
    }
    Ok(target)
}
