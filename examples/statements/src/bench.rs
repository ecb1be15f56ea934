//! Tallyway's standard load, with readers of statements beside it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use ledgerline::Application;
use ledgerline_load::{Config, Meter, Nodes, Options, SENDERS};
use ledgerline_trials::load::{Generator, Load};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{History, holder_name};
use crate::model::{Event, Party};
use crate::{STREAMS, verify};

pub const PAGE_ROWS: u64 = 20;

#[derive(clap::Args)]
pub struct Bench {
    #[command(flatten)]
    options: Options,
    /// The starting tables. The ledger must have run no event since
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Pages of an account's 20 newest lines a second. Half are of busy accounts, and half of any
    #[arg(long, default_value_t = 5000)]
    pages: u64,
    /// Sends payments in place of the refunds, so that no event declares a whole table
    #[arg(long)]
    no_refunds: bool,
}

/// A page that was read, with a hash of its `rows`.
pub struct Page {
    pub account: Party,
    pub epoch: u64,
    pub digest: u64,
}

/// The accounts of some recent event.
type Busy = Mutex<[Party; 2]>;

impl Bench {
    pub async fn run(self, application: &Arc<Application>) -> Result<()> {
        let Bench { options, from, pages, no_refunds } = self;
        let refund_share = if no_refunds { 0.0 } else { Load::STANDARD.refund_share };
        let load = Load { refund_share, ..Load::STANDARD };
        let (config, history) = (Config::load(&options.config)?, History::read(&from)?);
        let nodes = Nodes::connect(&config).await?;
        let source = |number| {
            let seed = options.seed.wrapping_mul(SENDERS) + number;
            let mut generator = Generator::new(history.accounts, load, options.seed)?;
            generator.draw_from(seed);
            Ok(move |batches: &mut [Vec<u8>]| {
                let draft =
                    generator.next(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
                let batch = &mut batches[draft.stream as usize];
                draft.write_json_by_payment(batch);
                batch.push(b'\n');
            })
        };
        let (exchanges, busy) =
            (Arc::new(Mutex::new(Vec::new())), Arc::new(Busy::new([history.account(0); 2])));
        let (kept, noted) = (exchanges.clone(), busy.clone());
        let receive = move |exchange: ledgerline_load::Exchange| {
            let first = ledgerline_load::lines(&exchange.events).next().unwrap_or_default();
            if let Some(parties) = serde_json::from_slice::<Event>(first)?.parties() {
                *noted.lock() = parties;
            }
            kept.lock().push(exchange);
            Ok(())
        };
        let [of_events, of_pages] = [options.rate, pages].map(|rate| Meter::start(rate, &options));
        let sending = ledgerline_load::send((&nodes, &of_events), &STREAMS, source, receive);
        let ((), pages) =
            tokio::try_join!(sending, read_pages((&nodes, &of_pages), history, &busy))?;
        let figures = format!("pages: {}\nevents: {}", of_pages.figures(), of_events.figures());
        eprintln!("{figures}\nverifying seed {}", options.seed);
        let (tables, exchanges) = (
            ledgerline::snapshot::stream(application, &config).await?,
            std::mem::take(&mut *exchanges.lock()),
        );
        let verified = tokio::task::block_in_place(|| {
            let (model, summary) = verify::replay(&from, &exchanges, pages)?;
            let scan = |table: &str, visit: verify::Visit| {
                tables.scan(application.table_named(table).context("it is a table")?, 1, visit)
            };
            verify::compare_tables(&model, scan)
                .map(|rows| format!("{summary}, and all {rows} rows"))
        });
        println!("verified: {}\n{figures}", verified?);
        Ok(())
    }
}

async fn read_pages(
    (nodes, meter): (&Arc<Nodes>, &Arc<Meter>),
    history: History,
    busy: &Busy,
) -> Result<Vec<Page>> {
    /// Each takes a connection.
    const MOST_UNANSWERED: usize = 2000;
    let (mut reads, mut pages) = (JoinSet::new(), Vec::new());
    for (number, time) in (0..).map_while(|number| Some((number, meter.time_of(number)?))) {
        if let Some(early) = time.checked_sub(meter.elapsed()) {
            tokio::time::sleep(early).await;
        }
        if reads.len() >= MOST_UNANSWERED {
            pages.push(reads.join_next().await.context("there are some")???);
        }
        let account = match number % 4 {
            side @ (0 | 1) => busy.lock()[side as usize],
            _ => history.account(rand::random_range(0..history.account_count())),
        };
        let (nodes, meter) = (nodes.clone(), meter.clone());
        reads.spawn(
            async move { read_page(&nodes, account).await.inspect(|_| meter.record(&[time])) },
        );
    }
    pages.into_iter().map(Ok).chain(reads.join_all().await).collect()
}

async fn read_page(nodes: &Nodes, account @ (is_merchant, id): Party) -> Result<Page> {
    let query = format!("prefix={},{id}&order=desc&limit={PAGE_ROWS}", holder_name(is_merchant));
    let page = nodes.get(&format!("/v1/tables/statements/rows?{query}")).await?;
    let read = || {
        let (head, rows) = str::from_utf8(&page).ok()?.split_once(r#""rows":"#)?;
        let epoch = head.strip_prefix(r#"{"epoch":"#)?.split_once(',')?.0.parse().ok()?;
        Some(Page {
            account,
            epoch,
            digest: xxh3_64(rows.trim_end().strip_suffix('}')?.as_bytes()),
        })
    };
    read().with_context(|| format!("this is no page: {page:?}"))
}
