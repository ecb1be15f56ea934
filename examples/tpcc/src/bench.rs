//! The standard mix, with the inputs of the specification's clauses 2.4.1 to 2.8.1.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use ledgerline::Timestamp;
use ledgerline_load::{Config, Exchange, Meter, Nodes, Options, lines};

use crate::STREAM;
use crate::random::Random;
use crate::tables::{DISTRICTS, ITEMS};
use crate::transactions::{Delivery, NewOrder, OrderStatus, Payment, Request, StockLevel, Who};

#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten)]
    options: Options,
    /// As many as were generated, or fewer
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    warehouses: u32,
    /// Makes this share of orders take one line from another warehouse, and no payment cross. By
    /// default 1% of lines and 15% of payments do, as in the specification
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(..=100))]
    remote_orders: Option<u32>,
    /// Writes a line for each transaction to this file: its event, a tab, and its result
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

/// Makes transactions.
pub struct Terminal {
    pub random: Random,
    pub warehouses: u32,
    pub remote_orders: Option<u32>,
}

impl Bench {
    pub async fn run(self) -> Result<()> {
        let Bench { options, warehouses, remote_orders, record } = self;
        let create = |path: PathBuf| {
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))
        };
        let record = record.map(create).transpose()?.map(parking_lot::Mutex::new);
        let nodes = Nodes::connect(&Config::load(&options.config)?).await?;
        let source = |number| {
            let random = Random::new(options.seed, number);
            let mut terminal = Terminal { random, warehouses, remote_orders };
            Ok(move |batches: &mut [Vec<u8>]| {
                let now = Timestamp::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap_or_default();
                serde_json::to_writer(&mut batches[0], &terminal.next(now)).expect("it is JSON");
                batches[0].push(b'\n');
            })
        };
        let counts = Arc::new([AtomicU64::new(0), AtomicU64::new(0)]);
        let (counted, unused_item) = (counts.clone(), format!("[{},", ITEMS + 1));
        let receive = move |Exchange { events, results, .. }| {
            let mut recorded = Vec::new();
            for (event, result) in lines(&events).zip(lines(&results)) {
                let (event, result) = (str::from_utf8(event)?, str::from_utf8(result)?);
                let rolls_back = event.contains(&unused_item);
                let expected = if rolls_back { r#""unknown_item""# } else { r#""applied""# };
                ensure!(result.contains(expected), "{event} has the result {result}");
                counted[usize::from(rolls_back)].fetch_add(1, Relaxed);
                if record.is_some() {
                    writeln!(recorded, "{event}\t{result}")?;
                }
            }
            Ok(record.iter().try_for_each(|file| file.lock().write_all(&recorded))?)
        };
        let meter = Meter::start(options.rate, &options);
        ledgerline_load::send((&nodes, &meter), &[STREAM], source, receive).await?;
        let [applied, rolled_back] = [0, 1].map(|it| counts[it].load(Relaxed));
        println!(
            "seed {}: {applied} applied, and {rolled_back} rolled back on purpose",
            options.seed
        );
        println!("transactions: {}", meter.figures());
        Ok(())
    }
}

impl Terminal {
    pub fn next(&mut self, date: Timestamp) -> Request {
        let (w_id, d_id) = (self.random.within(1..=self.warehouses), self.district());
        match self.random.within(1..=100) {
            1..=45 => {
                let (c_id, lines) = (self.random.customer(), self.lines(w_id));
                Request::NewOrder(NewOrder { w_id, d_id, c_id, date, lines })
            }
            46..=88 => {
                let (c_w_id, c_d_id) = match self.remote_orders.is_none() && self.random.percent(15)
                {
                    true => (self.other_than(w_id), self.district()),
                    false => (w_id, d_id),
                };
                let (customer, amount) = (self.customer(), self.random.cents(100..=500_000));
                Request::Payment(Payment { w_id, d_id, c_w_id, c_d_id, customer, amount, date })
            }
            89..=92 => Request::OrderStatus(OrderStatus { w_id, d_id, customer: self.customer() }),
            93..=96 => Request::Delivery(Delivery {
                w_id,
                carrier_id: self.random.within(1..=10) as u8,
                date,
            }),
            _ => {
                let threshold = self.random.within(10..=20).cast_signed();
                Request::StockLevel(StockLevel { w_id, d_id, threshold })
            }
        }
    }

    /// An order's lines, each of another item.
    fn lines(&mut self, w_id: u32) -> Vec<(u32, u32, u8)> {
        let (count, mut lines) = (self.random.within(5..=15) as usize, Vec::<(u32, _, _)>::new());
        while lines.len() < count {
            let is_remote = match self.remote_orders {
                None => self.random.percent(1),
                Some(share) => lines.is_empty() && self.random.percent(share),
            };
            let (i_id, supplier) =
                (self.random.item(), if is_remote { self.other_than(w_id) } else { w_id });
            if lines.iter().all(|line| line.0 != i_id) {
                lines.push((i_id, supplier, self.random.within(1..=10) as u8));
            }
        }
        if self.random.percent(1) {
            lines[count - 1].0 = ITEMS + 1;
        }
        lines
    }

    fn district(&mut self) -> u8 {
        self.random.within(1..=DISTRICTS.into()) as u8
    }

    fn customer(&mut self) -> Who {
        match self.random.percent(60) {
            true => Who::LastName(self.random.name_to_find()),
            false => Who::Number(self.random.customer()),
        }
    }

    /// Another warehouse, if there is one.
    fn other_than(&mut self, w_id: u32) -> u32 {
        (w_id - 1 + self.random.within(1..=(self.warehouses - 1).max(1))) % self.warehouses + 1
    }
}
