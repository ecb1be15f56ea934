//! The starting tables of the specification's clause 4.3.3, as CSV.

use std::collections::BTreeMap;
use std::fmt::{Arguments, Write as _};
use std::fs::{self, File};
use std::io::Write as _;
use std::path::PathBuf;

use anyhow::{Context, Result};
use ledgerline::Application;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::random::{Random, last_name};
use crate::tables::{CUSTOMERS, DISTRICTS, ITEMS, Money};

const DATE: &str = "2027-01-01T00:00:00Z";
const FIRST_NEW_ORDER: u32 = 2101;

#[derive(clap::Args)]
pub struct Generate {
    /// Each takes about 75 MB
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    warehouses: u32,
    /// The folder for the tables. It must not have any of them yet
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Decides the rows
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Lines of CSV, by table.
#[derive(Default)]
pub struct Rows(pub BTreeMap<&'static str, String>);

impl Generate {
    pub fn run(self, application: &Application) -> Result<()> {
        let unwritable = || format!("cannot write the tables to {}", self.out.display());
        fs::create_dir_all(&self.out).with_context(unwritable)?;
        let mut files = BTreeMap::new();
        for table in application.primary_tables() {
            let path = self.out.join(format!("{}.csv", table.name()));
            let mut file = File::create_new(&path).with_context(|| {
                format!("cannot create {}; name an empty folder", path.display())
            })?;
            let header = Vec::from_iter(table.columns().iter().map(|column| column.name));
            writeln!(file, "{}", header.join(",")).with_context(unwritable)?;
            files.insert(table.name(), Mutex::new(file));
        }
        let write = |w_id: u32| {
            let random = &mut Random::new(self.seed, w_id.into());
            let Rows(rows) = if w_id == 0 { items(random) } else { warehouse(w_id, random) };
            rows.iter()
                .try_for_each(|(table, lines)| files[table].lock().write_all(lines.as_bytes()))
        };
        (0..=self.warehouses).into_par_iter().try_for_each(write).with_context(unwritable)
    }
}

impl Rows {
    fn add(&mut self, table: &'static str, line: Arguments) {
        writeln!(self.0.entry(table).or_default(), "{line}").expect("it is written to memory");
    }
}

pub fn items(random: &mut Random) -> Rows {
    let mut rows = Rows::default();
    for i_id in 1..=ITEMS {
        let (image, name) = (random.within(1..=10_000), random.letters(14..=24));
        let (price, data) = (random.cents(100..=10_000), random.data());
        rows.add("item", format_args!("{i_id},{image},{name},{price},{data}"));
    }
    rows
}

pub fn warehouse(w_id: u32, random: &mut Random) -> Rows {
    let mut rows = Rows::default();
    let mut place =
        || format!("{},{},{}", random.letters(6..=10), random.address(), random.rate(2000));
    rows.add("warehouse", format_args!("{w_id},{},300000.00", place()));
    for d_id in 1..=DISTRICTS {
        rows.add("district", format_args!("{w_id},{d_id},{},30000.00,{}", place(), CUSTOMERS + 1));
    }
    for i_id in 1..=ITEMS {
        let dists = Vec::from_iter((0..DISTRICTS).map(|_| random.letters(24..=24))).join(",");
        let (quantity, data) = (random.within(10..=100), random.data());
        rows.add("stock", format_args!("{w_id},{i_id},{quantity},{dists},0,0,0,{data}"));
    }
    for d_id in 1..=DISTRICTS {
        add_customers((w_id, d_id), random, &mut rows);
        add_orders((w_id, d_id), random, &mut rows);
    }
    rows
}

fn add_customers((w_id, d_id): (u32, u8), random: &mut Random, rows: &mut Rows) {
    for c_id in 1..=CUSTOMERS {
        let key = format!("{w_id},{d_id},{c_id}");
        let last = if c_id <= 1000 { last_name(c_id - 1) } else { random.name_to_load() };
        let name = format!("{},OE,{}", random.letters(8..=16), &*last);
        let contact = format!("{},{}", random.address(), random.digits(16));
        let credit = if random.percent(10) { "BC" } else { "GC" };
        let terms = format!("{DATE},{credit},50000.00,{}", random.rate(5000));
        let data = random.letters(300..=500);
        rows.add(
            "customer",
            format_args!("{key},{name},{contact},{terms},-10.00,10.00,1,0,{data}"),
        );
        let data = random.letters(12..=24);
        rows.add("history", format_args!("{key},1,{d_id},{w_id},{DATE},10.00,{data}"));
    }
}

fn add_orders((w_id, d_id): (u32, u8), random: &mut Random, rows: &mut Rows) {
    let mut buyers = Vec::from_iter(1..=CUSTOMERS);
    buyers.shuffle(&mut random.0);
    for (o_id, c_id) in (1..).zip(buyers) {
        let (key, lines) = (format!("{w_id},{d_id},{o_id}"), random.within(5..=15));
        let is_new = o_id >= FIRST_NEW_ORDER;
        let carrier = if is_new { String::new() } else { random.within(1..=10).to_string() };
        rows.add("orders", format_args!("{key},{c_id},{DATE},{carrier},{lines},1"));
        rows.add("last_order", format_args!("{w_id},{d_id},{c_id},{o_id}"));
        if is_new {
            rows.add("new_order", format_args!("{key},{c_id}"));
        }
        for number in 1..=lines {
            let (date, amount) =
                if is_new { ("", random.cents(1..=999_999)) } else { (DATE, Money::ZERO) };
            let (i_id, info) = (random.within(1..=ITEMS), random.letters(24..=24));
            rows.add(
                "order_line",
                format_args!("{key},{number},{i_id},{w_id},{date},5,{amount},{info}"),
            );
        }
    }
}
