//! `[streams.NAME]`: a stream's own topics.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Layout, OutputId, OutputTopic, StreamRoute};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::check::{Mistake, require};

/// One stream's topics. Any `topic_prefix` comes before each name. The first three are fixed when the
/// stream is created. After a change to the others, run `layout apply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamConfig {
    /// The topic that its events arrive in, by default the stream's name.
    pub topic: Option<String>,
    /// The topic for their results, by default `TOPIC.results`, or `false` for none.
    pub results: Option<TopicChoice>,
    /// The topic for its posted events, or `false` for none. By default it is `TOPIC.posted`, unless
    /// results are off.
    pub posted: Option<TopicChoice>,
    /// A topic for the events that cannot be run, such as malformed ones. By default there is none.
    pub dead_letters: Option<TopicChoice>,
    /// The headers that a result takes over from its event, such as `traceparent`. By default there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_headers: Option<Vec<String>>,
    /// Decodes the events in its topic that are in the wire format of `[schema_registry]`. By default it is off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registry: Option<bool>,
}

impl StreamConfig {
    /// Whether `registry` is on.
    pub fn uses_registry(&self) -> bool {
        self.registry == Some(true)
    }

    pub(crate) fn copied_headers(&self) -> &[String] {
        self.copy_headers.as_deref().unwrap_or_default()
    }
}

/// Whether there is a topic, or what it is called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "give a topic's name, or `false`")]
pub enum TopicChoice {
    /// It has its usual name, or does not exist.
    Exists(bool),
    /// It has this name.
    Named(String),
}

fn choose(choice: &Option<TopicChoice>, usual: String, exists: bool) -> Option<String> {
    match choice.clone().unwrap_or(TopicChoice::Exists(exists)) {
        TopicChoice::Exists(exists) => exists.then_some(usual),
        TopicChoice::Named(name) => Some(name),
    }
}

impl Config {
    /// Gives `layout` the topics that the file names for each stream but the first `skipped`.
    pub fn route_streams(
        &self,
        mut layout: Layout,
        application: &Application,
        skipped: usize,
    ) -> Layout {
        for (schema, stream) in application.streams().iter().zip((0..).map(StreamId)).skip(skipped)
        {
            let Some(own) = self.streams.get(&schema.name) else { continue };
            let source = own.topic.clone().unwrap_or_else(|| schema.name.clone());
            if let Some(name) = choose(&own.dead_letters, format!("{source}.dead-letters"), false) {
                layout.set_output(OutputTopic::new(OutputId::dead_letters(stream), name, 1));
            }
            let results = choose(&own.results, format!("{source}.results"), true);
            let posted = choose(&own.posted, format!("{source}.posted"), results.is_some());
            let (copy_headers, uses_registry) =
                (own.copied_headers().to_vec(), own.uses_registry());
            let route =
                StreamRoute { stream, source, results, posted, copy_headers, uses_registry };
            if route != StreamRoute::from_source(stream, &schema.name) {
                layout.routes.push(route);
            }
        }
        layout
    }

    /// Refuses a section or a setting for a stream that the application lacks.
    pub fn check_stream_names(&self, application: &Application) -> Result<()> {
        let is_unknown = |name: &&String| application.stream_named(name).is_none();
        let section = self.streams.keys().find(is_unknown).map(|name| format!("[streams.{name}]"));
        let allowed = self.topics.allow_repeated_events.iter().find(is_unknown);
        let allowed = allowed.map(|name| format!("`{name}` in `allow_repeated_events`"));
        let Some(mention) = section.or(allowed) else { return Ok(()) };
        let known = Vec::from_iter(application.streams().iter().map(|it| &*it.name)).join(", ");
        bail!("the file has {mention}, but `{}` has only the streams {known}", application.name())
    }

    pub(crate) fn check_streams(&self) -> Result<(), Mistake> {
        type Field = fn(&StreamConfig) -> Option<TopicChoice>;
        let fields: [(_, Field); 4] = [
            ("topic", |it| it.topic.clone().map(TopicChoice::Named)),
            ("results", |it| it.results.clone()),
            ("posted", |it| it.posted.clone()),
            ("dead_letters", |it| it.dead_letters.clone()),
        ];
        for (field, choice) in fields {
            for (index, choice) in self.streams.values().filter_map(choice).enumerate() {
                let TopicChoice::Named(name) = choice else { continue };
                require(is_topic_name(&name), field, index, || {
                    "a topic's name has 1 to 200 ASCII letters, digits, `.`, `_` and `-`".into()
                })?;
            }
        }
        let copied =
            self.streams.values().map(StreamConfig::copied_headers).filter(|it| !it.is_empty());
        copied.enumerate().try_for_each(|(index, names)| {
            let is_free = names.iter().all(|name| !name.starts_with("ledgerline-"));
            require(is_free, "copy_headers", index, || {
                "names that begin with `ledgerline-` are reserved".into()
            })
        })
    }
}

/// Kafka allows 249 characters, which leaves room for a prefix and a suffix.
fn is_topic_name(name: &str) -> bool {
    (1..=200).contains(&name.len())
        && !matches!(name, "." | "..")
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

/// Refuses a layout that uses one topic for two things, or that drops or renames a topic which the
/// `running` version and layout have.
pub fn check_topics(
    (application, layout): (&Application, &Layout),
    running: Option<(&Application, &Layout)>,
) -> Result<()> {
    let (names, mut seen) = (layout.topic_names(application), BTreeSet::new());
    if let Some(name) = names.values().find(|name| !seen.insert(*name)) {
        bail!("topic `{name}` would serve two purposes; give each its own under [streams]");
    }
    let Some((version, layout)) = running else { return Ok(()) };
    let before = layout.topic_names(version);
    let is_old = |stream: StreamId| usize::from(stream.0) < version.streams().len();
    for topic in names.keys().filter(|it| it.stream().is_some_and(is_old)).chain(before.keys()) {
        let [old, new] = [&before, &names]
            .map(|all| all.get(topic).map_or("no topic".into(), |it| format!("`{it}`")));
        ensure!(
            old == new,
            "the file has {new} where the ledger has {old}, and that cannot be changed. Correct \
             [streams], or follow \"Starting over\" in docs/how-to/start-over.md"
        );
    }
    Ok(())
}
