//! What the kernel knows of this machine's wall clock.

use std::time::{Duration, UNIX_EPOCH};

use super::reckoning::TimeBounds;

/// The kernel's bound on its error stays at this until a time service has set the clock.
const UNKNOWN_ERROR: Duration = Duration::from_secs(16);

/// The wall clock, unless no time service keeps it right.
#[expect(unsafe_code)]
pub(super) fn synchronised_time() -> Option<TimeBounds> {
    // SAFETY: All zeroes are a valid `timex`, which asks for no change. The call writes only to it.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = std::mem::zeroed();
        (libc::ntp_adjtime(&mut clock), clock)
    };
    // Some services never clear the flag `STA_UNSYNC`, but all keep this bound.
    let error = Duration::from_micros(clock.maxerror.try_into().ok()?);
    let now = UNIX_EPOCH.elapsed().ok()?;
    (state >= 0 && error < UNKNOWN_ERROR).then_some(TimeBounds { earliest: now, latest: now })
}
