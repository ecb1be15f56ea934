//! What a replica reports of its timers.

use ledgerline_api::{Timers, Timestamp};

use super::*;

const REMINDERS: Timers<Remind> = Timers::of("reminders");

#[derive(Serialize, Deserialize)]
struct Remind {
    /// When it is due, since 1970.
    seconds: u64,
}

impl Event for Remind {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.timer(REMINDERS, self.seconds);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let due = Timestamp::UNIX_EPOCH + Duration::from_secs(self.seconds);
        transaction.set_timer(REMINDERS, self.seconds, due, self);
        Ok(())
    }
}

/// A replica that starts at `now_s`, and gets timers that are due at these times.
fn bench(now_s: u64, due_s: &[u64]) -> Bench {
    let mut bench = Bench::new(1, &[], |setup| {
        let builder = Application::builder("desk", 1).stream::<Remind>("reminders", 1);
        setup.application = Arc::new(builder.timers(REMINDERS).build().unwrap());
        setup.layout = Layout::new(&setup.application, 1, 1, 1);
    });
    bench.calendar = CalendarTime(now_s * 1000);
    let events = Vec::from_iter(due_s.iter().map(|seconds| json!({"seconds": seconds})));
    bench.order(0, Boundary::None, &events);
    bench
}

fn overdue_ms_after(bench: &mut Bench, seconds: u64) -> u64 {
    while bench.replica.poll(Duration::from_secs(seconds)).is_some() {}
    bench.replica.report().timers.unwrap().overdue_ms
}

#[test]
fn a_timer_becomes_overdue_though_no_epoch_runs() {
    let mut bench = bench(0, &[8]);
    assert_eq!([7, 20].map(|seconds| overdue_ms_after(&mut bench, seconds)), [0, 12_000]);
}

#[test]
fn an_event_that_a_load_dated_to_1970_is_overdue_since_the_start_and_hides_no_later_timer() {
    const NOW_S: u64 = 1_800_000_000;
    assert_eq!(overdue_ms_after(&mut bench(NOW_S, &[NOW_S / 1000]), 7), 7_000);
    assert_eq!(overdue_ms_after(&mut bench(NOW_S, &[NOW_S / 1000, NOW_S - 100]), 7), 107_000);
}
