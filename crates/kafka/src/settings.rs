//! Reading and changing settings through one broker, in one try.
//!
//! Brokers learn of a change at different times. Someone who reads on one connection never sees the
//! cluster go back in time.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResult;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{DescribeConfigsRequest, IncrementalAlterConfigsRequest};
use kafka_protocol::protocol::StrBytes;

use crate::client::PATIENCE;
use crate::error::check;
use crate::{Connection, Error, Result};

const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;
/// The source of a value that was set for one broker while the cluster ran.
const DYNAMIC_BROKER_CONFIG: i8 = 2;

/// The settings of a topic or a broker, by name.
pub type Settings = BTreeMap<String, String>;

/// Changes to the settings of one topic or broker, by name.
pub type Edits = BTreeMap<String, Edit>;

/// A change to one setting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    /// Gives it this value.
    Set(String),
    /// Returns it to its default.
    Delete,
}

/// A broker's settings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BrokerSettings {
    /// The values that are in effect, wherever they come from.
    pub effective: Settings,
    /// The values that were set for this one broker while the cluster ran, exactly as written.
    pub overrides: Settings,
}

impl Connection {
    /// These settings of each topic, or all its settings if `keys` is empty.
    pub async fn topic_settings(
        &self,
        topics: &[&str],
        keys: &[&str],
    ) -> Result<BTreeMap<String, Result<Settings>>> {
        let answers = self.describe(TOPIC_RESOURCE, topics, keys).await?;
        let read = |answer: DescribeConfigsResult| {
            let name = answer.resource_name.to_string();
            let settings = read_settings(&format!("topic `{name}`"), answer);
            (name, settings.map(|it| it.effective))
        };
        Ok(answers.into_iter().map(read).collect())
    }

    /// These settings of this connection's broker, or all but its secrets if `keys` is empty.
    pub async fn broker_settings(&self, keys: &[&str]) -> Result<BrokerSettings> {
        let (name, subject) = (self.broker().to_string(), format!("broker {}", self.broker()));
        let answer = self.describe(BROKER_RESOURCE, &[&name], keys).await?.pop();
        read_settings(&subject, answer.ok_or_else(|| Error::unanswered(&subject))?)
    }

    /// Changes topics' settings. With `dry_run`, Kafka only says whether it would.
    pub async fn alter_topics(&self, edits: &BTreeMap<String, Edits>, dry_run: bool) -> Result<()> {
        let resources = edits.iter().map(|(topic, edits)| resource(TOPIC_RESOURCE, topic, edits));
        self.alter(resources.collect(), dry_run).await
    }

    /// The same for this connection's broker. No other broker accepts such a request.
    pub async fn alter_broker(&self, edits: &Edits, dry_run: bool) -> Result<()> {
        let resource = resource(BROKER_RESOURCE, &self.broker().to_string(), edits);
        self.alter(vec![resource], dry_run).await
    }

    async fn describe(
        &self,
        kind: i8,
        names: &[&str],
        keys: &[&str],
    ) -> Result<Vec<DescribeConfigsResult>> {
        let keys = (!keys.is_empty()).then(|| keys.iter().map(|key| text(key)).collect::<Vec<_>>());
        let resource = |name: &&str| {
            let resource = DescribeConfigsResource::default().with_resource_type(kind);
            resource.with_resource_name(text(name)).with_configuration_keys(keys.clone())
        };
        let request = DescribeConfigsRequest::default()
            .with_resources(names.iter().map(resource).collect())
            .with_include_synonyms(kind == BROKER_RESOURCE);
        Ok(self.send(&request, Duration::ZERO).await?.results)
    }

    async fn alter(&self, resources: Vec<AlterConfigsResource>, dry_run: bool) -> Result<()> {
        let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
        let answers = self.send(&request.with_validate_only(dry_run), PATIENCE).await?.responses;
        answers.iter().try_for_each(|answer| {
            let subject = match answer.resource_type {
                TOPIC_RESOURCE => format!("topic `{}`", answer.resource_name),
                _ => format!("broker {}", answer.resource_name),
            };
            check(subject, answer.error_code, answer.error_message.as_deref())
        })
    }
}

fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

fn resource(kind: i8, name: &str, edits: &Edits) -> AlterConfigsResource {
    let configs = edits.iter().map(|(key, edit)| {
        let (operation, value) = match edit {
            Edit::Set(value) => (0, Some(text(value))),
            Edit::Delete => (1, None),
        };
        let config = AlterableConfig::default().with_name(text(key));
        config.with_config_operation(operation).with_value(value)
    });
    let resource = AlterConfigsResource::default().with_resource_type(kind);
    resource.with_resource_name(text(name)).with_configs(configs.collect())
}

fn read_settings(subject: &str, answer: DescribeConfigsResult) -> Result<BrokerSettings> {
    check(subject, answer.error_code, answer.error_message.as_deref())?;
    let mut settings = BrokerSettings::default();
    for config in answer.configs {
        let named = |value: StrBytes| (config.name.to_string(), value.to_string());
        let own = config.synonyms.iter().find(|it| it.source == DYNAMIC_BROKER_CONFIG);
        settings.overrides.extend(own.and_then(|it| it.value.clone()).map(named));
        settings.effective.extend(config.value.clone().map(named));
    }
    Ok(settings)
}
