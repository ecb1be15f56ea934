//! What a ledger takes over from its original or its forerunner, where its own file is silent.

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Layout, StreamRoute};

use crate::{Config, StreamConfig, TopicChoice};

impl Config {
    /// This file, with the streams' settings and the feeds of `old` that it does not mention.
    pub fn inheriting(&self, old: &Layout, version: &Application) -> Config {
        let mut config = self.clone();
        let Config { streams, change_feed, .. } = &mut config;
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
        config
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
        if !copy_headers.is_empty() {
            self.copy_headers.get_or_insert_with(|| copy_headers.clone());
        }
        if *uses_registry {
            self.registry = Some(true);
        }
    }
}
