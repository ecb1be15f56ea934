//! Who a client is, and what it may do. It logs in with SASL/PLAIN, and its password is one of the
//! HTTP API's tokens. The user's name is ignored.

use std::collections::BTreeSet;
use std::sync::Arc;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{SaslAuthenticateResponse, SaslHandshakeResponse};
use ledgerline_config::security::Role;
use ledgerline_protocol::topics::PartitionId;
use ledgerline_security::Secret;
use uuid::Uuid;

use crate::wire::text;
use crate::{Cluster, Topic};

const MECHANISM: &str = "PLAIN";
/// Also the limit on the other names that a group keeps.
pub(crate) const MOST_NAME_BYTES: usize = 255;

/// What a token allows.
#[derive(Clone, Debug)]
pub struct Grant {
    /// `Read` may consume, also in groups. `Write` may produce too. `Metrics` cannot log in.
    pub role: Role,
    /// If given, only these streams' topics, and only the groups whose names begin with one of
    /// these and a dot. Otherwise such a token could move the offsets of other streams' consumers.
    pub streams: Option<BTreeSet<String>>,
}

impl Grant {
    pub(crate) fn covers(&self, topic: &Topic) -> bool {
        self.streams.as_ref().is_none_or(|streams| streams.contains(&topic.stream))
    }

    /// A limited token gets the same error whether or not a topic exists.
    pub(crate) fn topic<'c>(
        &self,
        cluster: &'c Cluster,
        name: &str,
    ) -> Result<&'c Topic, ResponseError> {
        cluster.topic(name).filter(|topic| self.covers(topic)).ok_or(match self.streams {
            Some(_) => ResponseError::TopicAuthorizationFailed,
            None => ResponseError::UnknownTopicOrPartition,
        })
    }

    pub(crate) fn topic_by_id<'c>(
        &self,
        cluster: &'c Cluster,
        id: Uuid,
    ) -> Result<&'c Topic, ResponseError> {
        let is_it = |topic: &&Topic| cluster.topic_id(topic) == id && self.covers(topic);
        cluster.topics.iter().find(is_it).ok_or(ResponseError::UnknownTopicId)
    }

    pub(crate) fn partition<'c>(
        &self,
        cluster: &'c Cluster,
        name: &str,
        index: i32,
    ) -> Result<(&'c Topic, PartitionId), ResponseError> {
        let topic = self.topic(cluster, name)?;
        Ok((topic, topic.partition(index).ok_or(ResponseError::UnknownTopicOrPartition)?))
    }

    pub(crate) fn check_group(&self, group: &str) -> Result<(), ResponseError> {
        let is_under =
            |stream: &String| group.strip_prefix(stream).is_some_and(|it| it.starts_with('.'));
        if !(1..=MOST_NAME_BYTES).contains(&group.len()) {
            Err(ResponseError::InvalidGroupId)
        } else if self.streams.as_ref().is_some_and(|streams| !streams.iter().any(is_under)) {
            Err(ResponseError::GroupAuthorizationFailed)
        } else {
            Ok(())
        }
    }
}

/// How far a connection has come in logging in.
pub(crate) enum Login {
    Stranger,
    /// The handshake is done. After its version 0, the password comes in a frame with no header.
    Greeted {
        is_bare: bool,
    },
    Granted(Arc<Grant>),
    Refused,
}

impl Login {
    /// Without tokens, anybody may do everything.
    pub fn new(tokens: &[(Secret, Grant)]) -> Login {
        match tokens {
            [] => Login::Granted(Arc::new(Grant { role: Role::Admin, streams: None })),
            _ => Login::Stranger,
        }
    }

    pub fn handshake(&mut self, mechanism: &str, version: i16) -> SaslHandshakeResponse {
        let error;
        (*self, error) = match self {
            Login::Stranger if mechanism == MECHANISM => {
                (Login::Greeted { is_bare: version == 0 }, 0)
            }
            Login::Stranger => (Login::Refused, ResponseError::UnsupportedSaslMechanism.code()),
            _ => (Login::Refused, ResponseError::IllegalSaslState.code()),
        };
        SaslHandshakeResponse::default()
            .with_error_code(error)
            .with_mechanisms(vec![text(MECHANISM)])
    }

    /// The message is RFC 4616's: an identity to act as, a user and a password, between zero bytes.
    pub fn authenticate(
        &mut self,
        message: &[u8],
        tokens: &[(Secret, Grant)],
    ) -> SaslAuthenticateResponse {
        let response = SaslAuthenticateResponse::default();
        if !matches!(std::mem::replace(self, Login::Refused), Login::Greeted { .. }) {
            return response.with_error_code(ResponseError::IllegalSaslState.code());
        }
        let password = message.splitn(3, |&byte| byte == 0).nth(2).unwrap_or_default();
        let grants =
            tokens.iter().filter(|(token, it)| token.matches(password) && it.role >= Role::Read);
        let Some(grant) = grants.map(|(_, grant)| grant).max_by_key(|grant| grant.role) else {
            return response
                .with_error_code(ResponseError::SaslAuthenticationFailed.code())
                .with_error_message(Some(text("the password must be one of the ledger's tokens")));
        };
        *self = Login::Granted(Arc::new(grant.clone()));
        response
    }
}
