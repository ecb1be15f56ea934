//! Members and their badges. Version 2 adds indexes to both tables.

use std::path::Path;
use std::time::Duration;

use ledgerline::{Application, Event, Index, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Deserializer, Serialize};

/// Names the test's folder to its processes.
pub const FOLDER_VARIABLE: &str = "ADDED_INDEXES_FOLDER";
/// No event touches the member with this address, so only building an index reads it.
pub const GATE: &str = "gate";

#[derive(Serialize, Deserialize)]
struct Member {
    #[serde(deserialize_with = "wait_at_gate")]
    email: String,
    team: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Badge {
    colour: String,
}

const MEMBERS: Table<u64, Member> = Table::new("members", &["id"]);
const BADGES: Table<u64, Badge> =
    Table::new("badges", &["member"]).expires_after(Duration::from_secs(3600));
const BY_EMAIL: Index<u64, Member, String> = Index::new("by_email", MEMBERS, &["email"]).unique();
const BY_TEAM: Index<u64, Member, u32> = Index::new("by_team", MEMBERS, &["team"]);
const BY_COLOUR: Index<u64, Badge, String> = Index::new("by_colour", BADGES, &["colour"]);

/// While the file `command.closed` or `node.closed` exists, such a process says that it is here, and waits.
fn wait_at_gate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let email = String::deserialize(deserializer)?;
    if email == GATE {
        let role = if std::env::args().any(|it| it == "activate") { "command" } else { "node" };
        let gate = Path::new(&std::env::var(FOLDER_VARIABLE).unwrap()).join(role);
        while gate.with_extension("closed").exists() {
            std::fs::write(gate.with_extension("reached"), "").unwrap();
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(email)
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Put(u64, String, Option<u32>),
    Delete(u64),
    /// Replaces the first member by the second, who is in this team.
    Relieve(u64, u64, u32),
    /// Gives the id of the member with an address.
    Find(String),
}

impl Event for Change {
    type Output = Option<u64>;

    fn declare(&self, keys: &mut Keys) {
        match self {
            Change::Put(id, ..) | Change::Delete(id) => keys.write(MEMBERS, id),
            Change::Relieve(old, new, _) => keys.write(MEMBERS, old).write(MEMBERS, new),
            Change::Find(email) => keys.read_by(BY_EMAIL, email),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Option<u64>, Rejection> {
        match self {
            Change::Put(id, email, team) => {
                transaction.put(MEMBERS, id, &Member { email: email.clone(), team: *team });
            }
            Change::Delete(id) => transaction.delete(MEMBERS, id),
            Change::Relieve(old, new, team) => {
                transaction.delete(MEMBERS, old);
                let member = Member { email: new.to_string(), team: Some(*team) };
                transaction.put(MEMBERS, new, &member);
            }
            Change::Find(email) => return Ok(transaction.get_by(BY_EMAIL, email).map(|it| it.0)),
        }
        Ok(None)
    }
}

/// It has version 2 once the test's folder has a file `released`.
pub fn build() -> Application {
    let has_file = |name| Path::new(&std::env::var(FOLDER_VARIABLE).unwrap()).join(name).exists();
    if has_file("coins") {
        return crate::coins::build(has_file);
    }
    let version = |number| {
        Application::builder("club", number)
            .table(MEMBERS)
            .table(BADGES)
            .stream::<Change>("changes", 1)
    };
    let first = version(1).build().unwrap();
    if !has_file("released") {
        return first;
    }
    version(2).index(BY_TEAM).index(BY_EMAIL).index(BY_COLOUR).upgrades(first).build().unwrap()
}
