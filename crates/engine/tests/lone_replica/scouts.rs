//! A handler that looks nothing up is never given a row that another has only guessed.

use ledgerline_api::Index;

use super::*;

#[derive(Default, Serialize, Deserialize)]
struct Amount {
    amount: u32,
}

const PLANS: Table<u32, Amount> = Table::new("plans", &["id"]);
const REQUESTS: Table<u32, Amount> = Table::new("requests", &["loan"]);
const LOANS: Table<u32, Amount> = Table::new("loans", &["loan"]);
const FORECASTS: Table<u32, Amount> = Table::new("forecasts", &["loan"]);
const BY_AMOUNT: Index<u32, Amount, u32> = Index::new("by_amount", FORECASTS, &["amount"]).unique();

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Offer(u32),
    Ask(u32),
    Approve(u32),
    Inspect(u32),
    /// Its unique index gives it a scope that its handler knows nothing of.
    Forecast(u32),
}

thread_local! {
    /// The instalment of each loan that a handler without a scope has read. None is ever committed as 0.
    static SEEN: RefCell<BTreeSet<u32>> = const { RefCell::new(BTreeSet::new()) };
}

impl Event for Step {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        match self {
            Step::Offer(plan) => keys.write(PLANS, plan),
            Step::Ask(loan) => keys.write(REQUESTS, loan),
            Step::Approve(loan) => keys.read(REQUESTS, loan).write(LOANS, loan).read_any(PLANS),
            Step::Inspect(loan) => keys.read(LOANS, loan),
            Step::Forecast(loan) => keys.read(LOANS, loan).write(FORECASTS, loan),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        match self {
            Step::Offer(plan) => transaction.put(PLANS, plan, &Amount { amount: 100 + plan }),
            Step::Ask(loan) => transaction.put(REQUESTS, loan, &Amount { amount: *loan }),
            Step::Approve(loan) => {
                let plan = transaction.get(REQUESTS, loan).ok_or("not_asked")?.amount;
                let instalment = transaction.get_or_default(PLANS, &plan);
                transaction.put(LOANS, loan, &instalment);
            }
            Step::Inspect(loan) | Step::Forecast(loan) => {
                let instalment = transaction.get(LOANS, loan).ok_or("unknown_loan")?;
                SEEN.with_borrow_mut(|seen| seen.insert(instalment.amount));
                if let Step::Forecast(_) = self {
                    transaction.put(FORECASTS, loan, &instalment);
                }
            }
        }
        Ok(())
    }
}

fn instalments_seen(reader: &str, replicas: u8, logs_old_batches: bool) -> Vec<u32> {
    let mut bench = Bench::new(1, &[], |setup| {
        let builder = Application::builder("loans", 1).table(PLANS).table(REQUESTS).table(LOANS);
        let builder = builder.table(FORECASTS).index(BY_AMOUNT).stream::<Step>("steps", 1);
        setup.application = Arc::new(builder.build().unwrap());
        setup.layout = Layout::new(&setup.application, 1, replicas, 1);
    });
    bench.logs_old_batches = logs_old_batches;
    bench.order(0, Boundary::None, &[1, 2].map(|plan| json!({"offer": plan})));
    let steps = [1, 2].map(|loan| ["ask", "approve", reader].map(|step| json!({step: loan})));
    bench.order(0, Boundary::None, steps.as_flattened());
    assert_eq!(bench.replica.report().done, Epoch(2));
    Vec::from_iter(SEEN.take())
}

#[test]
fn only_a_replay_of_an_older_batch_shows_impossible_rows_to_a_handler_without_a_scope() {
    // A node with a sibling takes rounds, and a lone one looks rows up where they are.
    for reader in ["inspect", "forecast"] {
        assert_eq!(instalments_seen(reader, 1, false), [101, 102], "{reader}");
        assert_eq!(instalments_seen(reader, 1, true), [101, 102], "{reader}");
        assert_eq!(instalments_seen(reader, 2, false), [101, 102], "{reader}");
        assert_eq!(instalments_seen(reader, 2, true), [0, 101, 102], "{reader}");
    }
}
