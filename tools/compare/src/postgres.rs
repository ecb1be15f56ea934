//! Tallyway on PostgreSQL, with the tables and the function in `postgres/`.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use ledgerline_trials::load::{Accounts, CURRENCIES, Draft, Generator, Load, fresh_seed};
use ledgerline_trials::model::{Model, Outcome, Reason};
use tokio::task::JoinSet;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{NoTls, Statement};

use crate::audit::{Audit, Verdict, credit};
use crate::drive::Client;

const LOADERS: u64 = 8;
const DAY_MS: u64 = 86_400_000;
const MAX_TRIES: u32 = 10;
/// Failures that come from a race with another batch.
const PASSING: [SqlState; 2] = [SqlState::T_R_DEADLOCK_DETECTED, SqlState::CHECK_VIOLATION];

pub struct Connection {
    client: tokio_postgres::Client,
    run_events: Statement,
}

pub async fn load(server: &str, accounts: Accounts) -> Result<()> {
    let mut loaders = JoinSet::new();
    for share in 0..LOADERS {
        loaders.spawn(Connection::open(server).await?.copy_accounts(accounts, share));
    }
    ledgerline_load::finish(loaders).await?;
    let (client, position) = (Connection::open(server).await?.client, Accounts::FX_POSITION);
    let currencies = CURRENCIES.len();
    for statement in [
        &format!("INSERT INTO fx_positions SELECT generate_series(1, {currencies}), {position}"),
        "ALTER TABLE wallets ADD PRIMARY KEY (id)",
        "ALTER TABLE merchants ADD PRIMARY KEY (id)",
        "VACUUM (FREEZE, ANALYZE) wallets, merchants, fx_positions",
        "CHECKPOINT",
    ] {
        client.batch_execute(statement).await?;
    }
    Ok(())
}

impl Connection {
    pub async fn open(server: &str) -> Result<Connection> {
        let (client, connection) = tokio_postgres::connect(server, NoTls).await?;
        tokio::spawn(connection);
        let call = "SELECT * FROM run_events($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)";
        Ok(Connection { run_events: client.prepare(call).await?, client })
    }

    async fn copy_accounts(self, accounts: Accounts, share: u64) -> Result<()> {
        let numbers = |count: u64| count * share / LOADERS..count * (share + 1) / LOADERS;
        let id = |number| Accounts::id(number) as i64;
        let currency = |number: u64| (number % CURRENCIES.len() as u64) as i32 + 1;
        let types = [Type::INT8, Type::INT4, Type::INT8, Type::INT8];

        let copy = "COPY wallets (id, currency, balance, daily_limit) FROM STDIN BINARY";
        let mut rows = pin!(BinaryCopyInWriter::new(self.client.copy_in(copy).await?, &types));
        for number in numbers(accounts.wallets()) {
            let (balance, limit) =
                (accounts.balance(number) as i64, accounts.daily_limit(number) as i64);
            rows.as_mut().write(&[&id(number), &currency(number), &balance, &limit]).await?;
        }
        rows.finish().await?;

        let copy = "COPY merchants (id, currency, balance) FROM STDIN BINARY";
        let mut rows = pin!(BinaryCopyInWriter::new(self.client.copy_in(copy).await?, &types[..3]));
        let balance = Accounts::MERCHANT_BALANCE as i64;
        for number in numbers(accounts.merchants()) {
            rows.as_mut().write(&[&id(number), &currency(number), &balance]).await?;
        }
        rows.finish().await?;
        Ok(())
    }

    /// With one connection there is one serial order, so every reason and balance is known.
    pub async fn check_rules(&self, accounts: Accounts) -> Result<()> {
        let tables = tempfile::tempdir()?;
        accounts.write_tables(tables.path())?;
        let mut model = Model::load(tables.path())?;
        let mut generator = Generator::new(accounts, Load::STANDARD, fresh_seed())?;
        let around_midnight = DAY_MS - 100_000..DAY_MS + 100_000;
        let events = Vec::from_iter(around_midnight.map(|time_ms| generator.next(time_ms)));
        for batch in events.chunks(1000) {
            for (event, found) in batch.iter().zip(self.outcomes(batch).await?) {
                let json = event.json();
                let expected = model.run(event.stream, json.as_bytes());
                ensure!(found == expected, "{json} came to {found}, and not to {expected}");
            }
        }
        println!("{} answers equal the serial model's", events.len());
        Ok(())
    }

    async fn outcomes(&self, events: &[Draft]) -> Result<Vec<Outcome>> {
        let (ids, payments): (Vec<_>, Vec<_>) = (events.iter().map(Draft::id_numbers))
            .map(|(id, payment)| (bytes(id), payment.map(bytes)))
            .unzip();
        let kinds = Vec::from_iter(events.iter().map(|event| event.stream.kind()));
        let numbers: [fn(&Draft) -> u64; 7] = [
            |event| event.time_ms / DAY_MS,
            |event| Accounts::id(event.payer.account),
            |event| event.payer.currency + 1,
            |event| event.payer.amount,
            |event| Accounts::id(event.payee.account),
            |event| event.payee.currency + 1,
            credit,
        ];
        let columns = numbers.map(|of| Vec::from_iter(events.iter().map(|it| of(it) as i64)));
        let mut arguments: Vec<&(dyn ToSql + Sync)> = vec![&ids, &payments, &kinds];
        arguments.extend(columns.iter().map(|column| column as &(dyn ToSql + Sync)));
        let mut tries = 1;
        let row = loop {
            match self.client.query_one(&self.run_events, &arguments).await {
                Err(error)
                    if tries < MAX_TRIES && error.code().is_some_and(|it| PASSING.contains(it)) =>
                {
                    tries += 1;
                }
                answer => break answer?,
            }
        };
        let (statuses, balances): (Vec<&str>, Vec<Option<i64>>) = (row.get(0), row.get(1));
        let outcome = |(status, balance): (&str, _)| match balance {
            Some(balance) => Ok(Outcome::Applied { balance }),
            None => {
                Reason::parse(status.as_bytes()).map(Outcome::Rejected).context("no such reason")
            }
        };
        statuses.into_iter().zip(balances).map(outcome).collect()
    }
}

fn bytes(id: u128) -> Vec<u8> {
    id.to_be_bytes().to_vec()
}

impl Client for Connection {
    async fn run(&mut self, events: &[Draft]) -> Result<Vec<Verdict>> {
        let verdict = |outcome| match outcome {
            Outcome::Applied { .. } => Verdict::Applied,
            Outcome::Rejected(Reason::Duplicate) => Verdict::Duplicate,
            Outcome::Rejected(_) => Verdict::Rejected,
        };
        Ok(self.outcomes(events).await?.into_iter().map(verdict).collect())
    }

    async fn audit(&mut self, _: Accounts) -> Result<Audit> {
        let entries = self.client.query_one("SELECT count(*) FROM entries", &[]).await?.get(0);
        let mut audit = Audit { entries: Some(entries), ..Audit::default() };
        let positions = "(SELECT currency, currency AS id, position AS balance FROM fx_positions)";
        for (table, rows) in ["wallets", "merchants", positions].into_iter().enumerate() {
            let sums = format!(
                "SELECT currency, sum(balance)::text, sum(balance::numeric * id)::text \
                 FROM {rows} AS accounts GROUP BY currency"
            );
            for row in self.client.query(&sums, &[]).await? {
                let sum = |column: usize| row.get::<_, &str>(column).parse::<i128>();
                audit.totals[row.get::<_, i32>(0) as usize - 1] += sum(1)?;
                audit.weighted[table] += sum(2)?;
            }
        }
        Ok(audit)
    }
}
