//! What a ledger takes over from its original or its forerunner, where its own file is silent.

use std::collections::BTreeMap;

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Layout, StreamRoute};
use serde::{Deserialize, Serialize};

use crate::change_feed::USUAL_PARTITIONS;
use crate::{ChangeFeedConfig, Config, SchemaConfig, StreamConfig, TopicChoice};

/// The sections of a file that describe a ledger's topics. Unlike a [`Layout`], they go by names, so
/// they also suit an application with other streams and tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicSections {
    /// `[streams]`.
    pub streams: BTreeMap<String, StreamConfig>,
    /// `[change_feed]`.
    pub change_feed: ChangeFeedConfig,
    /// `[schemas]`.
    pub schemas: BTreeMap<String, SchemaConfig>,
}

impl TopicSections {
    /// Those of a layout, whose `[schemas]` the caller has worked out.
    pub fn of(
        layout: &Layout,
        version: &Application,
        schemas: BTreeMap<String, SchemaConfig>,
    ) -> TopicSections {
        let mut sections = TopicSections { schemas, ..TopicSections::default() };
        inherit(&mut sections.streams, &mut sections.change_feed, (layout, version));
        let feeds = version.tables().iter().filter_map(|table| layout.feed_of(table.id()));
        sections.change_feed.partitions =
            feeds.map(|feed| feed.partitions).max().filter(|&count| count != USUAL_PARTITIONS);
        sections
    }
}

impl Config {
    /// This file, with the streams' settings and the feeds of `old` that it does not mention.
    pub fn inheriting(&self, old: &Layout, version: &Application) -> Config {
        let mut config = self.clone();
        inherit(&mut config.streams, &mut config.change_feed, (old, version));
        config
    }

    /// This file, with all of the `old` sections that it does not mention and that `version` can have.
    pub fn inheriting_sections(&self, old: &TopicSections, version: &Application) -> Config {
        let TopicSections { streams, change_feed, schemas } = old.clone();
        let partitions = self.change_feed.partitions.or(change_feed.partitions);
        let before = Config { streams, change_feed, ..self.clone() }.layout(version);
        let mut config = self.inheriting(&before, version);
        config.change_feed.partitions = partitions;
        config.prefer(self);
        let after = config.layout(version);
        // A file that has it all stays as it is written.
        if after == self.layout(version) {
            config = self.clone();
        }
        // The file may have renamed a topic.
        let names = after.topic_names(version);
        for (topic, old_name) in before.topic_names(version) {
            if let Some((name, section)) = names.get(&topic).zip(schemas.get(&old_name)) {
                config.schemas.entry(name.clone()).or_insert_with(|| section.clone());
            }
        }
        config
    }

    /// Takes back whatever was inherited though the `file` spells out less.
    fn prefer(&mut self, file: &Config) {
        // An empty list is also that of a file without the section.
        if !file.change_feed.tables.is_empty() {
            self.change_feed.tables.clone_from(&file.change_feed.tables);
        }
        self.change_feed.schemas = file.change_feed.schemas.or(self.change_feed.schemas);
        for (name, own) in &mut self.streams {
            let Some(written) = file.streams.get(name) else { continue };
            own.copy_headers = written.copy_headers.clone().or(own.copy_headers.take());
            own.registry = written.registry.or(own.registry);
        }
    }
}

fn inherit(
    streams: &mut BTreeMap<String, StreamConfig>,
    change_feed: &mut ChangeFeedConfig,
    (old, version): (&Layout, &Application),
) {
    for (schema, stream) in version.streams().iter().zip((0..).map(StreamId)) {
        if let Some(route) = old.routes.iter().find(|route| route.stream == stream) {
            streams.entry(schema.name.clone()).or_default().inherit(route);
        }
        if let Some(output) = old.dead_letters(stream).and_then(|id| old.output(id)) {
            let own = streams.entry(schema.name.clone()).or_default();
            own.dead_letters.get_or_insert(TopicChoice::Named(output.name.clone()));
        }
    }
    for table in version.tables() {
        let Some(feed) = old.feed_of(table.id()) else { continue };
        if !change_feed.tables.iter().any(|name| name == table.name()) {
            change_feed.tables.push(table.name().into());
        }
        if feed.has_schemas {
            change_feed.schemas = Some(true);
        }
    }
}

impl StreamConfig {
    fn inherit(&mut self, route: &StreamRoute) {
        let StreamRoute { stream, source, results, posted, copy_headers, uses_registry } = route;
        let choice = |name: &Option<String>| {
            name.clone().map_or(TopicChoice::Exists(false), TopicChoice::Named)
        };
        // A topic with its usual name follows the source, which the file may have renamed.
        let usual = StreamRoute::from_source(*stream, source);
        self.topic.get_or_insert_with(|| source.clone());
        if *results != usual.results {
            self.results.get_or_insert_with(|| choice(results));
        }
        if *posted != usual.posted.filter(|_| results.is_some()) {
            self.posted.get_or_insert_with(|| choice(posted));
        }
        if self.copied_headers().is_empty() && !copy_headers.is_empty() {
            self.copy_headers = Some(copy_headers.clone());
        }
        if *uses_registry {
            self.registry = Some(true);
        }
    }
}
