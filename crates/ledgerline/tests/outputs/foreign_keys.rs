//! The sink under random foreign keys and random commits, beside a model of what must remain.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::application::{LINKED, Link};
use crate::site::{Process, Site};
use crate::{copied_epoch, eventually, pay};

const ROUNDS: u64 = 30;
const COMMITS: usize = 5;
/// Ids and codes are below this, so that rows often take each other's.
const VALUES: u32 = 6;
const ACTIONS: [&str; 6] =
    ["CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"];
const TIMINGS: [&str; 4] = ["", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"];

/// The rows of each of the tables [`LINKED`].
type Tables = [BTreeMap<u32, Link>; 3];

/// What one table's column `link` refers to.
#[derive(Clone, Copy)]
struct Target {
    table: usize,
    is_code: bool,
}

struct Story<'a> {
    site: &'a Site,
    sink: Option<Process>,
    events: u64,
    tables: Tables,
    /// The table and id of each row that has a note, and a row in the user's table `remarks`.
    noted: Vec<(usize, u32)>,
}

impl Story<'_> {
    fn begin(site: &Site) -> Story<'_> {
        site.start(&format!("--change-feed {}", LINKED.join(",")));
        site.start_postgres();
        let sink = Some(site.spawn(&site.sink()));
        eventually("it is loaded", || copied_epoch(site));
        let mut story = Story { site, sink, events: 0, tables: Tables::default(), noted: vec![] };
        story.sql(&for_tables(|_, name| {
            format!("ALTER TABLE bank.{name} ADD UNIQUE (code), ADD note text;")
        }));
        story.sql("CREATE TABLE remarks (place int, id bigint)");
        story.annotate("");
        story
    }

    /// It may lose a deadlock with the sink.
    fn sql(&self, statements: &str) -> String {
        let run = || match self.site.sql(statements) {
            Err(error) if error.contains("deadlock") => None,
            outcome => Some(outcome),
        };
        eventually("no deadlock is left", run).unwrap()
    }

    /// Gives every row a note, and a remark that cascades. The remarks also get `plain` keys.
    fn annotate(&mut self, plain: &str) {
        let columns = for_tables(|_, name| {
            let actions = "ON UPDATE CASCADE ON DELETE CASCADE";
            format!(", {name} bigint REFERENCES bank.{name} (code) {actions}")
        });
        let rows = for_tables(|place, name| {
            format!(
                "UPDATE bank.{name} SET note = 'kept';
                INSERT INTO remarks (place, id, {name}) SELECT {place}, id, code FROM bank.{name};"
            )
        });
        self.sql(&format!(
            "DROP TABLE remarks; CREATE TABLE remarks (place int, id bigint {columns}); {rows} {plain}"
        ));
        let ids = |place: usize| self.tables[place].keys().map(move |id| (place, *id));
        self.noted = (0..LINKED.len()).flat_map(ids).collect();
    }

    /// Changes the ledger's rows in one transaction.
    fn commit(&mut self, next: Tables) {
        let rows = (0..LINKED.len()).flat_map(|place| (0..VALUES).map(move |id| (place, id)));
        let edits = rows
            .filter(|(place, id)| self.tables[*place].get(id) != next[*place].get(id))
            .map(|(place, id)| (place, id, next[place].get(&id)));
        self.events += 1;
        pay(self.site, self.events, json!({ "amount": 0, "edits": Vec::from_iter(edits) }));
        self.noted.retain(|(place, id)| next[*place].contains_key(id));
        self.tables = next;
    }

    fn copy(&self) -> String {
        let rows = for_tables(|place, name| {
            format!(
                "SELECT {place}, id, code, link, note,
                    (SELECT {name} FROM remarks WHERE (place, id) = ({place}, own.id))
                FROM bank.{name} AS own UNION ALL "
            )
        });
        let count = "SELECT 9, count(*), NULL, NULL, NULL, NULL FROM remarks";
        self.sql(&format!("{rows} {count} ORDER BY 1, 2"))
    }

    fn expected(&self) -> String {
        let mut lines = String::new();
        for (place, rows) in self.tables.iter().enumerate() {
            for (&id, Link { code, link }) in rows {
                let link = link.map(|link| link.to_string()).unwrap_or_default();
                let is_noted = self.noted.contains(&(place, id));
                let users = if is_noted { format!("kept|{code}") } else { "|".into() };
                lines += &format!("{place}|{id}|{code}|{link}|{users}\n");
            }
        }
        format!("{lines}9|{}||||", self.noted.len())
    }

    /// The first commit that changes the copy must bring all the right rows.
    fn check(&mut self, next: Tables, reloads: bool, context: &str) {
        let (before, is_same) = (self.copy(), next == self.tables);
        if reloads {
            self.sink = None;
            self.sql(r#"DROP TABLE bank."ledgerline.progress""#);
        }
        self.commit(next);
        self.sink.get_or_insert_with(|| self.site.spawn(&self.site.sink()));
        let after = eventually("the copy changes", || {
            let has_ended = self.sink.as_mut()?.0.try_wait().unwrap().is_some();
            assert!(!has_ended, "the sink has ended under {context}: {}", self.log());
            copied_epoch(self.site)?;
            Some(self.copy()).filter(|copy| is_same || *copy != before)
        });
        assert_eq!(after, self.expected(), "under {context}, from\n{before}");
    }

    /// The sink must end with these `words`, and commit nothing.
    fn check_refusal(&mut self, next: Tables, words: &str) {
        let (before, logged) = (self.copy(), self.log().len());
        self.commit(next);
        let mut sink = self.sink.take().unwrap();
        eventually("the sink ends", || {
            let status = sink.0.try_wait().unwrap();
            assert_eq!(self.copy(), before);
            status
        });
        assert!(self.log()[logged..].contains(words), "{}", self.log());
    }

    fn log(&self) -> String {
        fs::read_to_string(self.site.path("commands.log")).unwrap()
    }
}

fn for_tables(text: impl Fn(usize, &str) -> String) -> String {
    LINKED.iter().enumerate().map(|(place, name)| text(place, name)).collect()
}

/// Rows that satisfy the keys to these `targets`, and that are much like the `last` ones.
fn next_tables(random: &mut StdRng, last: &Tables, targets: &[Target; 3]) -> Tables {
    let mut next = last.clone();
    for rows in &mut next {
        let mut codes = Vec::from_iter(0..VALUES);
        codes.shuffle(random);
        if random.random_bool(0.3) {
            rows.values_mut().zip(&codes).for_each(|(row, code)| row.code = *code);
        }
        rows.retain(|_, _| random.random_bool(0.8));
        for id in (0..VALUES).filter(|_| random.random_bool(0.3)) {
            let free = codes.iter().find(|code| rows.values().all(|row| row.code != **code));
            if let Some(&code) = free {
                rows.entry(id).or_insert(Link { code, link: None });
            }
        }
    }
    for (place, target) in targets.iter().enumerate() {
        let parents = next[target.table].iter();
        let values =
            Vec::from_iter(parents.map(|(id, row)| if target.is_code { row.code } else { *id }));
        for row in next[place].values_mut() {
            if !row.link.is_some_and(|link| values.contains(&link)) || random.random_bool(0.2) {
                row.link = values.choose(random).copied();
            }
        }
    }
    next
}

const LIST_KEYS: &str = "SELECT conname, pg_get_constraintdef(oid), obj_description(oid)
    FROM pg_constraint WHERE contype IN ('f', 'u') AND connamespace <> 'pg_catalog'::regnamespace ORDER BY 1, 2";

pub fn follow_under_random_keys(site: &Site) {
    let mut story = Story::begin(site);
    for seed in 0..ROUNDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let targets =
            [(); 3].map(|()| Target { table: random.random_range(0..3), is_code: random.random() });
        story.check(next_tables(random, &story.tables, &targets), false, "no keys");
        let mut keys = String::new();
        for (name, Target { table, is_code }) in LINKED.iter().zip(targets) {
            let [deleting, updating] = [(); 2].map(|()| ACTIONS.choose(random).unwrap());
            let (timing, column) =
                (TIMINGS.choose(random).unwrap(), if is_code { "code" } else { "id" });
            keys += &format!(
                "ALTER TABLE bank.{name} ADD CONSTRAINT link FOREIGN KEY (link) REFERENCES bank.{} ({column})
                    ON DELETE {deleting} ON UPDATE {updating} {timing};
                COMMENT ON CONSTRAINT link ON bank.{name} IS 'it''s mine';",
                LINKED[table]
            );
        }
        // This key holds only once the remark's cascade has run.
        let (place, action) = (random.random_range(0..3), ACTIONS[4..].choose(random).unwrap());
        keys += &format!(
            "ALTER TABLE remarks ADD plain bigint REFERENCES bank.{} ON DELETE {action};
            UPDATE remarks SET plain = id WHERE place = {place};",
            LINKED[place]
        );
        if random.random() {
            keys += "ALTER TABLE remarks ADD CONSTRAINT duplicate FOREIGN KEY (first)
                REFERENCES bank.first (code) ON UPDATE CASCADE ON DELETE CASCADE;";
        }
        if seed == ROUNDS - 5 {
            story.sql("ALTER SYSTEM SET track_counts = off");
            story.sql("SELECT pg_reload_conf()");
        }
        story.annotate(&keys);
        let (listed, context) = (story.sql(LIST_KEYS), format!("seed {seed}, {keys}"));
        for _ in 0..COMMITS {
            let next = next_tables(random, &story.tables, &targets);
            story.check(next, random.random_bool(0.1), &context);
        }
        assert_eq!(story.sql(LIST_KEYS), listed);
        story.sql(&for_tables(|_, name| format!("ALTER TABLE bank.{name} DROP CONSTRAINT link;")));
    }
    site.control_postgres("stop");
}

/// Tables with rows of these ids and links. A row's code is its id.
fn tables(rows: [&[(u32, Option<u32>)]; 3]) -> Tables {
    rows.map(|rows| rows.iter().map(|&(id, link)| (id, Link { code: id, link })).collect())
}

pub fn let_no_key_change_the_ledgers_rows(site: &Site) {
    let mut story = Story::begin(site);
    let both: &[_] = &[(1, None), (2, None)];
    let (whole, orphaned) =
        (tables([both, &[(1, Some(1))], &[]]), tables([&both[1..], &[(1, Some(1))], &[]]));

    // The ledger deletes a parent, and keeps its child as it was.
    let key = "ALTER TABLE bank.second ADD CONSTRAINT mine FOREIGN KEY";
    let through_a_table = format!(
        "CREATE TABLE middle (id bigint PRIMARY KEY REFERENCES bank.first ON DELETE CASCADE);
        INSERT INTO middle VALUES (1); {key} (link) REFERENCES middle ON DELETE CASCADE"
    );
    let from_a_column = format!(
        "ALTER TABLE bank.second ADD owner bigint DEFAULT 1;
        {key} (owner) REFERENCES bank.first ON DELETE CASCADE"
    );
    for keys in [
        format!("{key} (link) REFERENCES bank.first ON DELETE CASCADE"),
        format!("{key} (link) REFERENCES bank.first ON DELETE SET NULL"),
        format!("{key} (code) REFERENCES bank.first ON DELETE SET NULL"),
        through_a_table,
        from_a_column,
    ] {
        story.check(whole.clone(), false, &keys);
        story.annotate(&keys);
        story.check_refusal(orphaned.clone(), r#"violates foreign key constraint "mine""#);
        story.sql("ALTER TABLE bank.second DROP CONSTRAINT mine");
        story.sink = Some(site.spawn(&site.sink()));
        eventually("it goes on", || (story.copy() == story.expected()).then_some(()));
    }

    // A key still acts on a column of the user's, and a move needs no table to be altered.
    story.check(whole, false, "no keys");
    story.annotate(&format!(
        "{key} (link) REFERENCES bank.first ON DELETE CASCADE;
        ALTER TABLE bank.first ADD friend bigint REFERENCES bank.first ON DELETE SET NULL;
        UPDATE bank.first SET friend = 1"
    ));
    story.check(tables([&[(2, None), (3, None)], &[(1, Some(3))], &[]]), true, "a reload");
    story.sql(crate::sink::FORBID_ALTERING);
    story.check(tables([&[(2, None), (4, None)], &[(1, Some(4))], &[]]), false, "a move");
    story.check(tables([&both[1..], &[], &[]]), false, "a delete of both");
    assert_eq!(site.sql("SELECT id, friend FROM bank.first").unwrap(), "2|");
    site.control_postgres("stop");
}
