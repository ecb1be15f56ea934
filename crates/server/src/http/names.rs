//! Looking a name up in the application's version.
//!
//! A node may have missed the switch to a version that adds the name, and a client takes 404 for an absent
//! row. So a name is denied only after a read, which no replica of an outdated version can get answered.

use ledgerline_api::Application;

use super::Api;
use super::error::Error;

/// What `find` makes of the ledger's version.
pub(super) async fn find_in_version<T>(
    api: &Api,
    find: impl Fn(&Application) -> Result<T, Error>,
) -> Result<T, Error> {
    match find(&*api.gateway.application().await?) {
        Err(error) if error.is_not_found() => {}
        outcome => return outcome,
    }
    catch_up(api).await?;
    find(&*api.gateway.application().await?)
}

/// Returns once this node runs every version of which anyone has seen a result.
pub(super) async fn catch_up(api: &Api) -> Result<(), Error> {
    Ok(Box::pin(api.gateway.read(&[])).await.map(drop)?)
}
