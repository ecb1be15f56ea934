//! What nodes and log servers say of the certificates and secrets that they use.

use std::time::SystemTime;

use ledgerline_security::renewal::{self, Validity};
use ledgerline_support::Alert;

/// While any process has this alert, a connection that is lost may not come back.
pub const EXPIRED: &str = "certificate_expired";
const REFUSED: &str = "renewal_refused";
const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
/// The alert comes this long before the expiry, or in the last quarter of a shorter life. Certificate
/// managers renew when a third is left, if not before.
const LONGEST_NOTICE_S: i64 = 14 * DAY_S;

/// This process's alerts about its certificates and secrets.
pub fn alerts() -> Vec<Alert> {
    let renewal::Report { certificates, refusals } = renewal::report();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let refused = refusals.into_iter().map(|(files, why)| Alert {
        kind: REFUSED.into(),
        message: format!(
            "what is now in {files} cannot be used, so what was there before still is: {why}. \
             Correct that before you restart this process"
        ),
        subject: files,
    });
    refused.chain(certificates.iter().filter_map(|it| expiry_alert(it, now))).collect()
}

/// Whether a process with these alerts would find usable files if it were started again.
pub(super) fn can_start(alerts: &[Alert]) -> bool {
    alerts.iter().all(|it| it.kind != REFUSED)
}

fn expiry_alert(Validity { file, not_before, not_after }: &Validity, now: i64) -> Option<Alert> {
    let (left_s, subject) = (not_after - now, file.display().to_string());
    let (kind, when) = match left_s {
        _ if left_s > LONGEST_NOTICE_S.min((not_after - not_before) / 4) => return None,
        ..0 => (EXPIRED, "has expired, so new connections fail".to_owned()),
        0..HOUR_S => ("certificate_expiring", "expires within an hour".into()),
        HOUR_S..DAY_S => ("certificate_expiring", "expires within a day".into()),
        _ => ("certificate_expiring", format!("expires within {} days", left_s / DAY_S + 1)),
    };
    let message = format!(
        "the certificate that was read from {subject} {when}. Put a new one there, which takes no \
         restart"
    );
    Some(Alert { kind: kind.into(), subject, message })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_alert_comes_after_a_certificate_manager_should_have_renewed() {
        for (life_s, left_s, expected) in [
            (90 * DAY_S, 30 * DAY_S, None),
            (90 * DAY_S, 13 * DAY_S, Some("certificate_expiring")),
            (HOUR_S, HOUR_S / 3, None),
            (HOUR_S, HOUR_S / 5, Some("certificate_expiring")),
            (HOUR_S, -1, Some(EXPIRED)),
        ] {
            let validity = Validity { file: "a.pem".into(), not_before: 0, not_after: life_s };
            let kind = expiry_alert(&validity, life_s - left_s).map(|it| it.kind);
            assert_eq!(kind.as_deref(), expected, "{left_s} s of {life_s}");
        }
    }
}
