//! What can be told of the Kafka release that a broker runs.
//!
//! No request returns the release. But a broker tells anybody which versions of each request and
//! feature it supports, and that describes its own code, whatever the rest of the cluster runs.

use std::time::Duration;

use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};

use crate::error::check;
use crate::versions::Served;
use crate::{Connection, Result};

/// The newest version of `DescribeLogDirs` in Kafka 3.9 to 4.2. Kafka 4.3 has the next.
const LOG_DIRS_OF_4_2: i16 = 4;
/// The newest level of `metadata.version` in Kafka 4.2, which is `4.2-IV1`.
const METADATA_OF_4_2: i16 = 29;

impl Connection {
    /// Whether this broker, as a transaction's coordinator, may skip the marker for a partition
    /// that has no leader. Kafka 4.3 and 4.4 do, and no later release is known not to.
    pub async fn may_skip_markers(&self) -> Result<bool> {
        let response = self.send(&Served::question(), Duration::ZERO).await?;
        check(format_args!("broker {}", self.broker()), response.error_code, None)?;
        Ok(!is_older_than_4_3(&response))
    }

    /// Whether this broker runs the jars that `kafka mend` writes.
    pub async fn is_mended(&self) -> Result<bool> {
        let response = self.send(&Served::question(), Duration::ZERO).await?;
        check(format_args!("broker {}", self.broker()), response.error_code, None)?;
        Ok(response.supported_features.iter().any(|it| &*it.name == "ledgerline.mend"))
    }
}

fn is_older_than_4_3(response: &ApiVersionsResponse) -> bool {
    let log_dirs = response.api_keys.iter().find(|it| it.api_key == ApiKey::DescribeLogDirs as i16);
    let metadata = response.supported_features.iter().find(|it| &*it.name == "metadata.version");
    log_dirs.is_some_and(|it| it.max_version <= LOG_DIRS_OF_4_2)
        && metadata.is_none_or(|it| it.max_version <= METADATA_OF_4_2)
}
