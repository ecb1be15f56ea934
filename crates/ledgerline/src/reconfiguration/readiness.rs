//! What the nodes' own reports say of how ready they are for a configuration.

use ledgerline_protocol::Epoch;
use ledgerline_runtime::status::{Phase, Stage, Status};

/// A node's name, with its status or why it gave none.
pub(super) type Surveyed = (String, Result<Status, String>);

/// Says which nodes still lack something, if any do.
pub(super) fn waits_among(
    mut statuses: Vec<Surveyed>,
    lack: impl Fn(&Status) -> Option<String>,
) -> Option<String> {
    // Its peers cannot reach a newcomer that is down or has no port, and it knows best why.
    statuses.sort_by_key(|(_, status)| {
        let is_failing = |status: &Status| {
            let stage = status.preparation.as_ref().map(|preparation| &preparation.stage);
            matches!(stage, None | Some(Stage::Failing(_)))
        };
        status.as_ref().ok().map(|status| (!is_failing(status), status.phase != Phase::Standby))
    });
    let lacking = statuses.iter().filter_map(|(name, status)| {
        Some((name, status.as_ref().map_or_else(|problem| Some(problem.clone()), &lack)?))
    });
    let lacking: Vec<_> = lacking.collect();
    let ((name, lack), all) = (lacking.first()?, statuses.len());
    Some(format!("{} of {all} nodes are ready; {name}: {lack}", all - lacking.len()))
}

/// What keeps a node from being ready for a configuration, with its new slots as of the `newest`
/// checkpoint. One that keeps its slots needs only the one before, as it hurries only once the next
/// has come.
pub(super) fn lack_of(
    status: &Status,
    configuration: u32,
    (previous, newest): (Epoch, Epoch),
) -> Option<String> {
    if !matches!(status.phase, Phase::Serving | Phase::Standby) {
        return Some(status.phase.to_string());
    }
    match status
        .preparation
        .as_ref()
        .filter(|it| it.configuration == configuration)
        .map(|it| &it.stage)
    {
        None => Some("has yet to see the reconfiguration in the checkpoint store".into()),
        Some(Stage::Ready(Some(loaded))) if *loaded < newest => {
            Some("loading the newest checkpoint".into())
        }
        Some(Stage::Ready(None))
            if status.engine.as_ref().is_some_and(|it| it.stored < previous) =>
        {
            Some("storing a checkpoint".into())
        }
        Some(Stage::Ready(_)) => None,
        Some(stage) => Some(stage.to_string()),
    }
}
