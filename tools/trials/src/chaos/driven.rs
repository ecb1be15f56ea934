//! A stage that another program drives, so that it can bring its own clients and its own judge.
//!
//! Each line of input is one [`Order`]. Each gets one line of JSON when it has been carried out, and
//! so does the start of the cluster.

use std::io::{BufRead, Write};

use anyhow::{Context, Result};
use clap::Parser;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde_json::json;
use tokio::runtime::Handle;

use super::operator::Operator;
use super::stage::{Act, Stage};
use super::{Fault, Operation, Shape, Trial};

#[derive(Parser)]
#[command(no_binary_name = true)]
enum Order {
    /// Brings a fault about, and leaves it so.
    Strike { fault: Fault },
    /// Carries an operation through.
    Operate { operation: Operation },
    /// Does something to the named processes at once.
    Do { act: Act, names: Vec<String> },
    /// Kills everything, and cuts the last seconds off the results and `.posted` topics.
    LoseResultTails,
    /// Changes a line of `[tuning]` for each process's next start.
    Tune { line: String },
    /// Gives the clients' file this many lanes. Whoever drives the stage must then apply it.
    Lanes { count: usize },
    /// Ends every fault, and waits until every process has recovered.
    Mend,
    /// Only reports, and so fails if a process has stopped by itself.
    Look,
}

impl Trial {
    /// Starts a cluster on this machine, and obeys `orders` until they end. It sends no load.
    pub fn drive(
        &self,
        shape: &Shape,
        runtime: &Handle,
        orders: impl BufRead,
        mut reports: impl Write,
    ) -> Result<()> {
        let mut stage = Stage::start(self, shape, runtime).context("cannot start the cluster")?;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        for line in std::iter::once(Ok("look".into())).chain(orders.lines()) {
            let outcome = obey(&mut stage, &line?, &mut random);
            if outcome.is_err() {
                stage.save_statuses()?;
            }
            let report = json!({
                "done": outcome.as_ref().ok(),
                "error": outcome.as_ref().err().map(|error| format!("{error:#}")),
                "kafka": stage.bootstrap(),
                "s3": stage.servers.s3_endpoint(),
                "processes": stage.describe(),
            });
            writeln!(reports, "{report}")?;
            reports.flush()?;
        }
        Ok(())
    }
}

/// Returns whatever the stage chose by itself, such as a fault's victim.
fn obey(stage: &mut Stage, line: &str, random: &mut Xoshiro256PlusPlus) -> Result<String> {
    stage.supervise()?;
    match Order::try_parse_from(line.split_whitespace())? {
        Order::Strike { fault } => {
            if fault.needs_relays() {
                stage.return_to_relays()?;
            }
            return stage.strike(fault, random);
        }
        Order::Operate { operation } => {
            return Operator { stage, random, clients: None }.operate(operation);
        }
        Order::Do { act, names } => stage.act(act, &names)?,
        Order::LoseResultTails => stage.lose_result_tails(random)?,
        Order::Tune { line } => {
            stage.shape.tuning.push(line);
            stage.hand_out_configs()?;
        }
        Order::Lanes { count } => {
            stage.lanes.push(count);
            stage.hand_out_clients_config()?;
        }
        Order::Mend => stage.repair().and_then(|()| stage.await_recovery())?,
        Order::Look => {}
    }
    Ok(String::new())
}
