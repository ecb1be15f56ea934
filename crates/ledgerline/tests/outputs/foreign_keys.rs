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
const ACTIONS: [&str; 3] = ["CASCADE", "SET NULL", "SET DEFAULT"];
const CHECKS: [&str; 2] = ["RESTRICT", "NO ACTION"];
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
    /// The command that runs the sink.
    command: String,
    sink: Option<Process>,
    events: u64,
    tables: Tables,
    /// The table and id of each row that has a note.
    noted: Vec<(usize, u32)>,
}

impl Story<'_> {
    /// The sink's user `is_privileged` if it may set `session_replication_role`.
    fn begin(site: &Site, is_privileged: bool) -> Story<'_> {
        site.start(&format!("--change-feed {}", LINKED.join(",")));
        site.start_postgres();
        site.sql("CREATE ROLE plain LOGIN; GRANT CREATE ON DATABASE postgres TO plain").unwrap();
        let command = site.sink().replace("test@", if is_privileged { "test@" } else { "plain@" });
        let sink = Some(site.spawn(&command));
        eventually("it is loaded", || copied_epoch(site));
        let story =
            Story { site, command, sink, events: 0, tables: Tables::default(), noted: vec![] };
        story.sql(&for_tables(|_, name| {
            format!("ALTER TABLE bank.{name} ADD UNIQUE (code), ADD note text DEFAULT 'new';")
        }));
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

    /// Gives every row a note, and runs these statements.
    fn annotate(&mut self, statements: &str) {
        let notes = for_tables(|_, name| format!("UPDATE bank.{name} SET note = 'kept';"));
        self.sql(&notes);
        self.sql(statements);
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
        let rows = LINKED
            .iter()
            .enumerate()
            .map(|(place, name)| format!("SELECT {place}, id, code, link, note FROM bank.{name}"));
        self.sql(&format!("{} ORDER BY 1, 2", Vec::from_iter(rows).join(" UNION ALL ")))
    }

    fn expected(&self) -> String {
        let mut lines = Vec::new();
        for (place, rows) in self.tables.iter().enumerate() {
            for (&id, Link { code, link }) in rows {
                let link = link.map(|link| link.to_string()).unwrap_or_default();
                let note = if self.noted.contains(&(place, id)) { "kept" } else { "new" };
                lines.push(format!("{place}|{id}|{code}|{link}|{note}"));
            }
        }
        lines.join("\n")
    }

    /// The first commit that changes the copy must bring all the right rows.
    fn check(&mut self, next: Tables, reloads: bool, context: &str) {
        let (before, is_same) = (self.copy(), next == self.tables);
        if reloads {
            self.sink = None;
            self.sql(r#"DROP TABLE bank."ledgerline.progress""#);
        }
        self.commit(next);
        self.sink.get_or_insert_with(|| self.site.spawn(&self.command));
        let after = eventually("the copy changes", || {
            let has_ended = self.sink.as_mut()?.0.try_wait().unwrap().is_some();
            assert!(!has_ended, "the sink has ended under {context}: {}", self.log());
            copied_epoch(self.site)?;
            Some(self.copy()).filter(|copy| is_same || *copy != before)
        });
        assert_eq!(after, self.expected(), "under {context}, from\n{before}");
    }

    /// The sink must end with these `words`, and so must the next one.
    fn check_refusal(&mut self, words: &str) {
        for _ in 0..2 {
            let mut sink = self.sink.take().unwrap_or_else(|| self.site.spawn(&self.command));
            assert!(!eventually("the sink ends", || sink.0.try_wait().unwrap()).success());
            assert!(self.log().contains(words), "{}", self.log());
            fs::write(self.site.path("commands.log"), "").unwrap();
        }
    }

    fn resume(&mut self) {
        self.sink = Some(self.site.spawn(&self.command));
        let epoch = crate::export(self.site);
        eventually("it goes on", || copied_epoch(self.site).filter(|copied| *copied >= epoch));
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

pub fn follow_under_random_keys(site: &Site) {
    follow_under_keys(site, true, (&CHECKS, &TIMINGS));
}

pub fn follow_under_deferrable_keys(site: &Site) {
    follow_under_keys(site, false, (&CHECKS[1..], &TIMINGS[2..]));
}

fn follow_under_keys(site: &Site, is_privileged: bool, (checks, timings): (&[&str], &[&str])) {
    let mut story = Story::begin(site, is_privileged);
    story.sql(crate::sink::FORBID_ALTERING);
    for seed in 0..ROUNDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let targets =
            [(); 3].map(|()| Target { table: random.random_range(0..3), is_code: random.random() });
        story.check(next_tables(random, &story.tables, &targets), false, "no keys");
        let mut keys = String::new();
        for (name, Target { table, is_code }) in LINKED.iter().zip(targets) {
            let [deleting, updating] = [(); 2].map(|()| checks.choose(random).unwrap());
            let timing = timings.choose(random).unwrap();
            let column = if is_code { "code" } else { "id" };
            keys += &format!(
                "ALTER TABLE bank.{name} ADD CONSTRAINT link FOREIGN KEY (link) REFERENCES bank.{} ({column})
                    ON DELETE {deleting} ON UPDATE {updating} {timing};",
                LINKED[table]
            );
        }
        story.annotate(&keys);
        let context = format!("seed {seed}, {keys}");
        for _ in 0..COMMITS {
            let next = next_tables(random, &story.tables, &targets);
            story.check(next, random.random_bool(0.1), &context);
        }
        story.sql(&for_tables(|_, name| format!("ALTER TABLE bank.{name} DROP CONSTRAINT link;")));
    }
    site.control_postgres("stop");
}

/// Tables with rows of these ids and links. A row's code is its id.
fn tables(rows: [&[(u32, Option<u32>)]; 3]) -> Tables {
    rows.map(|rows| rows.iter().map(|&(id, link)| (id, Link { code: id, link })).collect())
}

const TWO: &[(u32, Option<u32>)] = &[(1, None), (2, None)];
const ONE: &[(u32, Option<u32>)] = &[(1, None)];

impl Story<'_> {
    /// `first` has the rows 1 and 2, `second` has the row 1, and the user has run these statements.
    fn with<'a>(site: &'a Site, is_privileged: bool, statements: &str) -> Story<'a> {
        let mut story = Story::begin(site, is_privileged);
        story.check(tables([TWO, ONE, &[]]), false, "no keys");
        story.annotate(statements);
        story
    }

    /// The present rows, but those of `first` have traded their codes.
    fn traded(&self) -> Tables {
        let mut next = self.tables.clone();
        next[0].values_mut().for_each(|row| row.code = 3 - row.code);
        next
    }
}

const TEAMS: &str = "CREATE TABLE teams (id bigint PRIMARY KEY); INSERT INTO teams VALUES (1)";
const ADD_KEY: &str = "ALTER TABLE bank.second ADD CONSTRAINT mine FOREIGN KEY";

pub fn repair_what_a_users_cascade_took(site: &Site) {
    let mut story = Story::with(site, true, TEAMS);
    story.sql(&format!("{ADD_KEY} (code) REFERENCES teams ON DELETE CASCADE; DELETE FROM teams"));
    story.check_refusal("foreign key mine of bank.second");
    story.sql("ALTER TABLE bank.second DROP CONSTRAINT mine");
    story.noted.retain(|(place, _)| *place != 1);
    story.resume();
    assert_eq!(story.copy(), story.expected());
    site.control_postgres("stop");
}

pub fn refuse_actions_on_the_copy(site: &Site) {
    let owners =
        "ALTER TABLE bank.second ADD owner bigint; ALTER TABLE bank.first ADD UNIQUE (link, code)";
    let mut story = Story::with(site, true, &format!("{TEAMS}; {owners}"));
    let inherited = "CREATE TABLE whole (LIKE bank.second) PARTITION BY LIST (id);
        ALTER TABLE whole ATTACH PARTITION bank.second DEFAULT;
        ALTER TABLE whole ADD CONSTRAINT mine FOREIGN KEY (code) REFERENCES teams ON UPDATE CASCADE";
    let mixed = "(link, owner) REFERENCES bank.first (link, code) ON UPDATE CASCADE";
    let plain = ACTIONS.map(|action| format!("(link) REFERENCES teams ON DELETE {action}"));
    let own = plain.iter().map(String::as_str).chain([mixed]);
    let own = own.map(|key| (format!("{ADD_KEY} {key}"), "bank.second"));
    for (key, table) in own.chain([(inherited.into(), "whole")]) {
        story.sql(&key);
        story.check_refusal(&format!("foreign key mine of {table}"));
        story.sql(&format!("ALTER TABLE {table} DROP CONSTRAINT mine"));
        story.resume();
        assert_eq!(story.copy(), story.expected());
    }
    site.control_postgres("stop");
}

pub fn refuse_keys_without_the_privilege(site: &Site) {
    let mut story = Story::with(site, false, &format!("{TEAMS}; CREATE TABLE tags (id bigint)"));
    for (table, key) in [
        ("tags", "bank.first"),
        ("tags", "bank.first ON DELETE CASCADE DEFERRABLE"),
        ("tags", "bank.first ON UPDATE RESTRICT DEFERRABLE"),
        ("bank.second", "teams"),
    ] {
        story.sql(&format!(
            "ALTER TABLE {table} ADD CONSTRAINT mine FOREIGN KEY (id) REFERENCES {key}"
        ));
        story.check_refusal(&format!("foreign key mine of {table}"));
        story.sql(&format!("ALTER TABLE {table} DROP CONSTRAINT mine"));
        story.resume();
    }

    // A deferrable key is checked.
    story.sql("INSERT INTO tags VALUES (2)");
    story.sql("ALTER TABLE tags ADD FOREIGN KEY (id) REFERENCES bank.first DEFERRABLE");
    story.commit(tables([ONE, ONE, &[]]));
    story.check_refusal("violates foreign key constraint");
    story.sql("GRANT SET ON PARAMETER session_replication_role TO plain");
    story.resume();
    assert_eq!(story.copy(), story.expected());
    site.control_postgres("stop");
}

pub fn leave_the_users_rows_alone(site: &Site) {
    let mut story = Story::with(site, true, "ALTER TABLE bank.second ADD UNIQUE (id, link)");
    story.check(tables([TWO, &[(1, Some(2))], &[]]), false, "a link");
    story.sql(
        "CREATE TABLE reviews AS SELECT id, link FROM bank.second;
        ALTER TABLE reviews ADD FOREIGN KEY (link) REFERENCES bank.first ON DELETE CASCADE,
            ADD FOREIGN KEY (id, link) REFERENCES bank.second (id, link) ON UPDATE CASCADE",
    );
    for (reloads, context) in [(false, "a trade"), (true, "a trade in a reload")] {
        story.check(story.traded(), reloads, context);
        assert_eq!(story.sql("TABLE reviews"), "1|2", "after {context}");
    }
    story.check(tables([ONE, &[(1, Some(1))], &[]]), false, "a move and a delete");
    assert_eq!(story.sql("TABLE reviews"), "1|2");
    site.control_postgres("stop");
}

pub fn fire_only_triggers_for_replicas(site: &Site) {
    let mut story = Story::with(
        site,
        true,
        "CREATE TABLE seen (number serial, what text);
        CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO seen (what) VALUES (TG_OP || ' ' || current_setting('transaction_isolation'));
            RETURN NULL; END $$;
        CREATE TRIGGER see AFTER INSERT OR DELETE ON bank.first FOR EACH ROW EXECUTE FUNCTION see();
        CREATE TRIGGER see AFTER DELETE ON bank.second FOR EACH ROW EXECUTE FUNCTION see();
        ALTER TABLE bank.first ENABLE ALWAYS TRIGGER see;
        ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'repeatable read'",
    );
    story.check(tables([&[(2, None), (3, None)], &[], &[]]), true, "a reload");
    story.check(tables([TWO, &[], &[]]), false, "a commit");
    let seen = story.sql("SELECT what FROM seen ORDER BY number");
    assert_eq!(seen, ["DELETE read committed\nINSERT read committed"; 2].join("\n"));

    // The trigger must not be told of deletes that never were.
    story.commit(story.traded());
    story.check_refusal("DEFERRABLE");
    story
        .sql("ALTER TABLE bank.first DROP CONSTRAINT first_code_key, ADD UNIQUE (code) DEFERRABLE");
    story.resume();
    assert_eq!(story.copy(), story.expected());
    assert_eq!(story.sql("SELECT what FROM seen ORDER BY number"), seen);
    site.control_postgres("stop");
}
