//! Whether the ledger would bear the loss of each zone.

use ledgerline_runtime::status::{Surveyor, listening};

use super::Exam;
use super::report::Severity;

pub(super) async fn check(exam: &Exam) {
    let config = &exam.config;
    if !config.is_cluster() {
        return;
    }
    if listening(config.nodes.iter().map(|node| &node.http)).await.is_empty() {
        // A file whose zones would not be borne does not load, unless it leaves some unnamed.
        let of_nodes = config.nodes.iter().map(|node| &node.zone);
        if of_nodes.chain(config.log_servers.iter().map(|it| &it.zone)).all(Option::is_some) {
            exam.report().planned_zones = config.zones().into_iter().map(Into::into).collect();
        } else if !config.zones().is_empty() {
            let message = "the loss of a zone may stop the ledger. Fix: give both the nodes and \
                           the log servers a `zone`";
            exam.find(Severity::Warning, message);
        }
        return;
    }
    // The check of the processes reports a missing token or certificate.
    let Ok(overview) = Surveyor::survey_ledger(config).await else { return };
    let needed = overview.zones.iter().filter(|zone| !zone.loss_is_borne);
    let needed = Vec::from_iter(needed.map(|zone| zone.name.as_str())).join(" or ");
    if !needed.is_empty() {
        let message = format!(
            "the loss of zone {needed} would stop the ledger. Fix: start what is down, or list \
             every process with its `zone` and run `zones apply`"
        );
        exam.find(Severity::Problem, message);
    }
    exam.report().zones = overview.zones;
}
