//! Turns a panic in application code into the rejection of one event.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::Rejection;

/// The detail of a panic whose message replicas might not agree on.
pub(crate) const UNQUOTED: &str = "send this event to a test harness to see the message";

thread_local! {
    static CONTAINING: Cell<bool> = const { Cell::new(false) };
    /// Overrides whether this thread's next contained panic is reported.
    static REPORT_NEXT: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Reports only the 1st, 2nd, 4th, 8th... contained panic, so that a stream of bad events can be
/// diagnosed but can't flood the log. All other panics are reported as before.
pub(crate) fn thin_reports() {
    static INSTALL: Once = Once::new();
    static CONTAINED: AtomicU64 = AtomicU64::new(0);
    INSTALL.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let is_due = || (CONTAINED.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two();
            if !CONTAINING.get() || REPORT_NEXT.take().unwrap_or_else(is_due) {
                report(panic);
            }
        }));
    });
}

/// Runs `code`, and reports its first contained panic, or doesn't, however many came before.
pub(crate) fn reporting<T>(report: bool, code: impl FnOnce() -> T) -> T {
    REPORT_NEXT.set(Some(report));
    let result = code();
    REPORT_NEXT.set(None);
    result
}

/// Runs `code`, whose outcome will be discarded, and does not report its first contained panic.
pub fn quietly<T>(code: impl FnOnce() -> T) -> T {
    reporting(false, code)
}

/// Says whether the running event has missed a row, so that its panic would mean nothing.
pub(crate) fn hush(has_missed: bool) {
    REPORT_NEXT.set(has_missed.then_some(false));
}

/// Runs application code. The caller must discard whatever that code wrote if it panics.
#[inline]
pub(crate) fn contain<T>(code: impl FnOnce() -> T) -> Result<T, Rejection> {
    let outer = CONTAINING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(code));
    CONTAINING.set(outer);
    result.map_err(|payload| {
        // A formatted message can hold an address, a backtrace or a hash map's order. Replicas
        // would disagree on those, so only a literal message goes into the result.
        let literal = payload.downcast_ref::<&'static str>().copied();
        Rejection::new(Rejection::PANICKED).with_detail(literal.unwrap_or(UNQUOTED))
    })
}
