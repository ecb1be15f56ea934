//! Prints how many messages the busiest node handles in an epoch, on ever larger simulated clusters.

use clap::Parser;
use ledgerline_simulator::Scenario;
use rayon::prelude::*;

#[derive(Parser)]
struct Arguments {
    /// The numbers of nodes, two to a shard.
    #[arg(default_values_t = [64, 128, 250, 500, 1000])]
    nodes: Vec<u16>,
    /// How many groups of events use a row of every shard.
    #[arg(long, default_value_t = 4)]
    groups: usize,
    /// Kills one replica as counting begins.
    #[arg(long)]
    lose_replica: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let run = |&nodes: &u16| {
        let mut scenario = Scenario::fan_out(nodes / 2, arguments.groups);
        scenario.loses_replicas = arguments.lose_replica;
        let busiest = scenario.run().expect("the ledger keeps its promises").busiest_node_messages;
        let (epochs, median) = (busiest.len(), busiest[busiest.len() / 2]);
        let (worst, ratio) = (busiest[epochs - 1], f64::from(median) / f64::from(nodes));
        format!("{nodes:>5} {epochs:>7} {median:>7} {worst:>6} {ratio:>14.1}")
    };
    println!("nodes  epochs  median  worst   median/nodes");
    let lines: Vec<_> = arguments.nodes.par_iter().map(run).collect();
    lines.iter().for_each(|line| println!("{line}"));
}
