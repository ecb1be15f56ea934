//! Who a client is, and what it may do. It logs in with SASL/PLAIN, and its password is one of the
//! HTTP API's tokens. The user's name is ignored.

use std::sync::Arc;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{SaslAuthenticateResponse, SaslHandshakeResponse};
use ledgerline_config::security::{Grant, GroupUse, Role};
use ledgerline_protocol::topics::PartitionId;
use uuid::Uuid;

use crate::wire::text;
use crate::{Cluster, Topic};

const MECHANISM: &str = "PLAIN";
/// Also the limit on the other names that a group keeps.
pub(crate) const MOST_NAME_BYTES: usize = ledgerline_protocol::topics::MOST_GROUP_NAME_BYTES;

/// Says what a token allows now, if it is one.
pub type Gatekeeper = Arc<dyn Fn(&[u8]) -> Option<Grant> + Send + Sync>;

/// What a client that has logged in may do.
pub(crate) struct Rights {
    grant: Grant,
    token: Vec<u8>,
}

impl Rights {
    pub fn may_produce(&self) -> bool {
        self.grant.role >= Role::Write
    }

    /// Whether its token has been taken away since, or allows something else now.
    pub fn are_revoked(&self, tokens: Option<&Gatekeeper>) -> bool {
        tokens.is_some_and(|grant_of| grant_of(&self.token).as_ref() != Some(&self.grant))
    }

    pub fn covers(&self, topic: &Topic) -> bool {
        self.grant.covers(&topic.stream)
    }

    /// A limited token gets the same error whether or not a topic exists.
    pub fn topic<'c>(&self, cluster: &'c Cluster, name: &str) -> Result<&'c Topic, ResponseError> {
        cluster.topic(name).filter(|topic| self.covers(topic)).ok_or(match self.grant.streams {
            Some(_) => ResponseError::TopicAuthorizationFailed,
            None => ResponseError::UnknownTopicOrPartition,
        })
    }

    pub fn topic_by_id<'c>(
        &self,
        cluster: &'c Cluster,
        id: Uuid,
    ) -> Result<&'c Topic, ResponseError> {
        let is_it = |topic: &&Topic| cluster.topic_id(topic) == id && self.covers(topic);
        cluster.topics.iter().find(is_it).ok_or(ResponseError::UnknownTopicId)
    }

    pub fn partition<'c>(
        &self,
        cluster: &'c Cluster,
        name: &str,
        index: i32,
    ) -> Result<(&'c Topic, PartitionId), ResponseError> {
        let topic = self.topic(cluster, name)?;
        Ok((topic, topic.partition(index).ok_or(ResponseError::UnknownTopicOrPartition)?))
    }

    pub fn check_group(&self, group: &str) -> Result<(), ResponseError> {
        self.check_use(GroupUse::Look, group)
    }

    pub fn check_use(&self, wanted: GroupUse, group: &str) -> Result<(), ResponseError> {
        if !(1..=MOST_NAME_BYTES).contains(&group.len()) {
            Err(ResponseError::InvalidGroupId)
        } else if !self.grant.allows(wanted, group) {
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
    Granted(Arc<Rights>),
    Refused,
}

impl Login {
    /// Without tokens, anybody may do everything.
    pub fn new(tokens: Option<&Gatekeeper>) -> Login {
        let grant = Grant::of(Role::Admin);
        match tokens {
            None => Login::Granted(Arc::new(Rights { grant, token: Vec::new() })),
            Some(_) => Login::Stranger,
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
        tokens: Option<&Gatekeeper>,
    ) -> SaslAuthenticateResponse {
        let response = SaslAuthenticateResponse::default();
        if !matches!(std::mem::replace(self, Login::Refused), Login::Greeted { .. }) {
            return response.with_error_code(ResponseError::IllegalSaslState.code());
        }
        let password = message.splitn(3, |&byte| byte == 0).nth(2).unwrap_or_default();
        let grant = tokens.and_then(|grant_of| grant_of(password));
        let Some(grant) = grant.filter(|grant| grant.role >= Role::Read) else {
            return response
                .with_error_code(ResponseError::SaslAuthenticationFailed.code())
                .with_error_message(Some(text("the password must be one of the ledger's tokens")));
        };
        *self = Login::Granted(Arc::new(Rights { grant, token: password.into() }));
        response
    }
}
