//! What a replica reports of its timers.

use ledgerline_api::Timers;

use super::*;

const REMINDERS: Timers<Remind> = Timers::of("reminders");

#[derive(Serialize, Deserialize)]
struct Remind {
    seconds: u64,
}

impl Event for Remind {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.timer(REMINDERS, self.seconds);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let due = transaction.now() + Duration::from_secs(self.seconds);
        transaction.set_timer(REMINDERS, self.seconds, due, self);
        Ok(())
    }
}

#[test]
fn a_timer_becomes_overdue_though_no_epoch_runs() {
    let mut bench = Bench::new(1, &[], |setup| {
        let builder = Application::builder("desk", 1).stream::<Remind>("reminders", 1);
        setup.application = Arc::new(builder.timers(REMINDERS).build().unwrap());
        setup.layout = Layout::new(&setup.application, 1, 1, 1);
    });
    bench.order(0, Boundary::None, &[json!({"seconds": 8})]);
    let mut overdue_ms_after = |seconds| {
        while bench.replica.poll(Duration::from_secs(seconds)).is_some() {}
        bench.replica.report().timers.unwrap().overdue_ms
    };
    assert_eq!([overdue_ms_after(7), overdue_ms_after(20)], [0, 12_000]);
}
