//! The machine's own clock, which all its processes share and which nobody can set.

use std::time::Duration;

#[cfg(target_os = "linux")]
const SINCE_BOOT: libc::clockid_t = libc::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const SINCE_BOOT: libc::clockid_t = libc::CLOCK_MONOTONIC;

/// It asks the C library, which rustix would bypass, so that the cluster simulator's clock counts.
#[expect(unsafe_code)]
pub(crate) fn since_boot() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The call writes only to `time`, which outlives it.
    assert_eq!(unsafe { libc::clock_gettime(SINCE_BOOT, &mut time) }, 0, "the clock exists");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
