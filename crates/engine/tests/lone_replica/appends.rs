//! A write under a parent runs in its lane, unless something else in its epoch can reach that parent's rows.

use std::collections::BTreeMap;

use super::*;

const LINES: Table<(u32, u32), Line> = Table::new("lines", &["account", "number"]).ordered_under(1);
const OLDER_LINES: Table<(u32, u32), Mark> =
    Table::new("lines", &["account", "number"]).ordered_under(1);

#[derive(Serialize, Deserialize)]
struct Line {
    is_set: bool,
    #[serde(default)]
    amount: u32,
}

/// Each is of an account's first line. A reader also has a number of its own.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Append(u32),
    PutOlder(u32),
    ByKey(u32, u32),
    ByParent(u32, u32),
    ByTable(u32, u32),
}

thread_local! {
    /// Whether each reader's last attempt has found its line, with its amount.
    static FOUND: RefCell<BTreeMap<u32, bool>> = const { RefCell::new(BTreeMap::new()) };
}

impl Event for Step {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        match self {
            Step::Append(account) | Step::PutOlder(account) => keys.write_under(LINES, account),
            Step::ByKey(account, _) => keys.read(LINES, &(*account, 1)),
            Step::ByParent(account, _) => keys.read_under(LINES, account),
            Step::ByTable(..) => keys.read_any(LINES),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        match *self {
            Step::Append(account) => {
                transaction.put(LINES, &(account, 1), &Line { is_set: true, amount: 5 })
            }
            Step::PutOlder(account) => {
                transaction.put(OLDER_LINES, &(account, 1), &Mark { is_set: false })
            }
            Step::ByKey(account, reader)
            | Step::ByParent(account, reader)
            | Step::ByTable(account, reader) => {
                let is_found =
                    transaction.get(LINES, &(account, 1)).is_some_and(|line| line.amount == 5);
                FOUND.with_borrow_mut(|found| found.insert(reader, is_found));
            }
        }
        Ok(())
    }
}

/// Runs some epochs. Returns what the readers have found, and how many events the hub ran in each epoch.
fn run(replicas: u8, epochs: &[&[Value]]) -> (Vec<bool>, Vec<u32>) {
    let mut bench = Bench::new(1, &[], |setup| {
        let builder = Application::builder("lines", 1).table(LINES).stream::<Step>("steps", 1);
        setup.application = Arc::new(builder.build().unwrap());
        setup.layout = Layout::new(&setup.application, 1, replicas, 1);
    });
    epochs.iter().for_each(|events| bench.order(0, Boundary::None, events));
    let at_hub = bench.done.iter().map(|trace| trace.largest_group).collect();
    (FOUND.take().into_values().collect(), at_hub)
}

#[test]
fn an_append_stays_in_its_lane_and_is_seen_by_exactly_the_events_after_it() {
    let append = |account: u32| json!({"append": account});
    for replicas in [1, 2] {
        for way in ["by_key", "by_parent", "by_table"] {
            let read = |reader: u32| json!({way: [7, reader]});
            let apart = run(replicas, &[&[read(0)], &[append(7), append(8)], &[read(1)]]);
            assert_eq!((&apart.0[..], apart.1[1]), (&[false, true][..], 0), "{way}");
            let together = run(replicas, &[&[read(0), append(7), read(1)]]);
            assert_eq!(together, (vec![false, true], vec![3]), "{way}");
        }
        let twice = run(replicas, &[&[append(7), append(8), append(7)], &[append(7)]]);
        assert_eq!(twice.1, [2, 0]);
    }
}

#[test]
fn a_put_of_an_older_type_goes_to_the_hub_and_keeps_the_newer_columns() {
    let epochs = [json!({"append": 7}), json!({"put_older": 7}), json!({"by_key": [7, 0]})];
    for replicas in [1, 2] {
        let found = run(replicas, &epochs.each_ref().map(std::slice::from_ref));
        assert_eq!(found, (vec![true], vec![0, 1, 1]));
    }
}
