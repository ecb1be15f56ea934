//! Which topics a stream has, and what passes from its events to their results.
//!
//! Replicas must agree on that, so the [`Layout`] holds it.

use std::collections::BTreeMap;

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use serde::{Deserialize, Serialize};

use crate::{Layout, OutputId, OutputKind, Partition, StreamTopic};

const FIRST_DEAD_LETTERS: u16 = 1024;

/// One stream's topics, without any `topic_prefix`. Its dead letters are an output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRoute {
    /// The stream.
    pub stream: StreamId,
    /// Where its events arrive.
    pub source: String,
    /// Where their results go, if anywhere.
    pub results: Option<String>,
    /// Where its posted events go, if anywhere.
    pub posted: Option<String>,
    /// The headers that a result takes over from its event.
    pub copy_headers: Vec<String>,
    /// Whether its source's records may be in a schema registry's wire format.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uses_registry: bool,
}

impl StreamRoute {
    /// The route whose other topics are named after `source`.
    pub fn from_source(stream: StreamId, source: &str) -> StreamRoute {
        let [results, posted] = ["results", "posted"].map(|it| Some(format!("{source}.{it}")));
        StreamRoute {
            stream,
            source: source.into(),
            results,
            posted,
            copy_headers: Vec::new(),
            uses_registry: false,
        }
    }
}

impl OutputId {
    /// That of a stream's dead letters.
    pub fn dead_letters(stream: StreamId) -> OutputId {
        OutputId(FIRST_DEAD_LETTERS.saturating_add(stream.0))
    }

    /// Whether it is that of some stream's dead letters.
    pub fn is_dead_letters(self) -> bool {
        self.0 >= FIRST_DEAD_LETTERS
    }
}

impl Layout {
    fn route(&self, stream: StreamId) -> Option<&StreamRoute> {
        self.routes.iter().find(|route| route.stream == stream)
    }

    /// The headers that a stream's results take over from their events.
    pub fn copied_headers(&self, stream: StreamId) -> &[String] {
        self.route(stream).map_or(&[], |route| &route.copy_headers)
    }

    /// Where a stream's dead letters go, if anywhere.
    pub fn dead_letters(&self, stream: StreamId) -> Option<OutputId> {
        self.output(OutputId::dead_letters(stream)).filter(|it| !it.is_off).map(|it| it.id)
    }

    /// Whether there is a topic for a partition's results.
    pub fn publishes(&self, partition: Partition) -> bool {
        match (partition.output, self.route(partition.stream)) {
            (OutputKind::Results, Some(route)) => route.results.is_some(),
            (OutputKind::Posted, Some(route)) => route.posted.is_some(),
            _ => true,
        }
    }

    /// The name of each of the ledger's topics, without any `topic_prefix`.
    pub fn topic_names(&self, application: &Application) -> BTreeMap<StreamTopic, String> {
        let outputs = self.outputs.iter().map(|it| (StreamTopic::Output(it.id), it.name.clone()));
        let mut names = BTreeMap::from_iter(outputs);
        for (schema, stream) in application.streams().iter().zip((0..).map(StreamId)) {
            let usual = || StreamRoute::from_source(stream, &schema.name);
            let route = self.route(stream).cloned().unwrap_or_else(usual);
            names.insert(StreamTopic::Source(stream), route.source);
            names.extend(route.results.map(|name| (StreamTopic::Results(stream), name)));
            names.extend(route.posted.map(|name| (StreamTopic::Posted(stream), name)));
        }
        names
    }
}
