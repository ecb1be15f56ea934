//! The application of `checks/independent/scopes.py`. Each event is a script, whose result has all
//! that it read.
//!
//! `DESK_VERSION` names its newest version. Version 2 adds a column and indexes to tables that have
//! rows, and keeps its handler. Version 3 adds an index that cannot be built. `DESK_HOTFIX`
//! changes its logic under the same version.

mod script;

use std::time::Duration;

use ledgerline::{Application, ApplicationBuilder, BuildError};
use ledgerline::{Index, Output, Record, Table, Timers};
use serde::{Deserialize, Serialize};

use crate::script::Script;

type Key = (u64, i64);

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    name: Option<String>,
    team: u64,
    rank: i64,
}

#[derive(Serialize, Deserialize)]
struct WiderRow {
    name: Option<String>,
    team: u64,
    rank: i64,
    #[serde(default)]
    level: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Tick {
    count: u64,
}

#[derive(Serialize)]
struct Echo {
    tag: String,
}

const LIFETIME: Duration = Duration::from_secs(2);
/// Each script on `leases` leaves a tick that expires with its rows, and reports the oldest one. So
/// the check knows which rows have expired, without knowing the ledger's time.
const TICKS: Table<(u64, u64), Tick> =
    Table::new("ticks", &["clock", "number"]).ordered_under(1).expires_after(LIFETIME);
const CLOCKS: Table<u64, Tick> = Table::new("clocks", &["id"]);
const LATER: Timers<Script> = Timers::of("scripts");
const ECHOES: Output<Echo> = Output::new("echoes");

/// A table and its indexes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    /// It has no order.
    Users,
    Notes,
    /// Its rows expire.
    Leases,
    /// It has only a local index, so its parents run side by side.
    Lines,
}

impl Kind {
    const WITH_ALL_INDEXES: [Kind; 3] = [Kind::Users, Kind::Notes, Kind::Leases];

    fn table<R>(self) -> Table<Key, R> {
        let name = ["users", "notes", "leases", "lines"][self as usize];
        let table = Table::new(name, &["parent", "number"]);
        match self {
            Kind::Users => table,
            Kind::Notes | Kind::Lines => table.ordered_under(1),
            Kind::Leases => table.ordered_under(1).expires_after(LIFETIME),
        }
    }

    fn by_name<R>(self) -> Index<Key, R, String> {
        let name = ["users_by_name", "notes_by_name", "leases_by_name"][self as usize];
        Index::new(name, self.table(), &["name"]).unique()
    }

    fn by_team<R>(self) -> Index<Key, R, u64> {
        let name = ["users_by_team", "notes_by_team", "leases_by_team"][self as usize];
        Index::new(name, self.table(), &["team"]).sorted_by(&["rank"])
    }

    fn by_pair<R>(self) -> Index<Key, R, (u64, u64)> {
        let names = ["users_by_pair", "notes_by_pair", "leases_by_pair", "lines_by_pair"];
        Index::new(names[self as usize], self.table(), &["parent", "team"]).sorted_by(&["rank"])
    }
}

fn first<R: Record>(version: u32) -> ApplicationBuilder {
    let mut desk = Application::builder("desk", version).table(TICKS).table(CLOCKS);
    for kind in Kind::WITH_ALL_INDEXES {
        desk = desk.table(kind.table::<R>()).index(kind.by_name::<R>()).index(kind.by_pair::<R>());
    }
    let desk = desk.table(Kind::Lines.table::<R>()).stream::<Script>("scripts", 4);
    desk.timers(LATER).output(ECHOES, 3)
}

fn second(version: u32) -> ApplicationBuilder {
    let mut desk = first::<WiderRow>(version).index(Kind::Lines.by_pair::<WiderRow>());
    for kind in Kind::WITH_ALL_INDEXES {
        desk = desk.index(kind.by_team::<WiderRow>());
    }
    desk.index(users_by("users_by_level", &["level"]))
}

fn users_by(name: &'static str, columns: &'static [&'static str]) -> Index<Key, WiderRow, u64> {
    Index::new(name, Kind::Users.table(), columns)
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    let newest = std::env::var("DESK_VERSION").map_or(1, |it| it.parse().expect("it is a number"));
    let mut desk = first::<Row>(1).build()?;
    if newest >= 2 {
        desk = second(2).upgrades(desk).build()?;
    }
    if newest >= 3 {
        desk = second(3).index(users_by("captains", &["team"]).unique()).upgrades(desk).build()?;
    }
    Ok(ledgerline::main(desk))
}
