//! The sink under random foreign keys and random commits, beside a model of what must remain.

use std::collections::BTreeMap;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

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

const TWO: &[(u32, Option<u32>)] = &[(1, None), (2, None)];
const ONE: &[(u32, Option<u32>)] = &[(1, None)];

impl Story<'_> {
    /// `first` has the rows 1 and 2, `second` has the row 1, and the user has run these statements.
    fn with<'a>(site: &'a Site, statements: &str) -> Story<'a> {
        let mut story = Story::begin(site);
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

pub fn cascade_through_a_users_table(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE middle (code bigint PRIMARY KEY
            REFERENCES bank.first (code) ON UPDATE CASCADE);
        INSERT INTO middle VALUES (1), (2);
        ALTER TABLE bank.second ADD owner bigint DEFAULT 1
            REFERENCES middle ON UPDATE CASCADE ON DELETE CASCADE",
    );
    let mut next = story.tables.clone();
    next[0].get_mut(&1).unwrap().code = 5;
    story.check(next.clone(), false, "a new code");
    assert_eq!(story.sql("SELECT owner FROM bank.second"), "5");

    // Now the key has to go, and nothing makes up for it.
    story.sql("ALTER SYSTEM SET track_counts = off");
    story.sql("SELECT pg_reload_conf()");
    next[2].insert(1, Link { code: 1, link: None });
    story.check(next.clone(), false, "an unchanged parent");
    next[0].get_mut(&1).unwrap().code = 4;
    story.check_refusal(next, "refers to a row that this commit changes");
    site.control_postgres("stop");
}

pub fn check_an_unvalidated_key(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE payouts (code bigint); INSERT INTO payouts VALUES (1), (9);
        ALTER TABLE payouts ADD FOREIGN KEY (code) REFERENCES bank.first (code) NOT VALID",
    );
    story.check(story.traded(), false, "a trade");
    story.sql(
        "ALTER TABLE payouts DROP CONSTRAINT payouts_code_fkey,
            ADD CONSTRAINT mine FOREIGN KEY (code) REFERENCES bank.first ON UPDATE RESTRICT NOT VALID",
    );
    story.check_refusal(tables([&TWO[1..], ONE, &[]]), "the foreign key mine is in the way");
    site.control_postgres("stop");
}

pub fn drop_no_innocent_key(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE teams (id bigint PRIMARY KEY);
        ALTER TABLE bank.second ADD FOREIGN KEY (link) REFERENCES bank.first ON DELETE CASCADE,
            ADD FOREIGN KEY (link) REFERENCES teams ON DELETE SET NULL ON UPDATE CASCADE,
            ADD reviewer bigint REFERENCES bank.first ON DELETE SET NULL;
        UPDATE bank.second SET reviewer = 2;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE bank.second SET reviewer = 1 WHERE id = NEW.id; RETURN NULL; END $$;
        CREATE TRIGGER stamp AFTER INSERT ON bank.second FOR EACH ROW EXECUTE FUNCTION stamp()",
    );
    story.sql(crate::sink::FORBID_ALTERING);
    story.check(tables([TWO, TWO, &[]]), false, "a trigger's update");
    story.check(tables([ONE, TWO, &[]]), false, "another key's update");
    assert_eq!(story.sql("SELECT id, reviewer FROM bank.second ORDER BY id"), "1|\n2|1");
    site.control_postgres("stop");
}

pub fn delete_first_and_in_order(site: &Site) {
    let mut story = Story::with(
        site,
        "ALTER TABLE bank.third ADD FOREIGN KEY (link) REFERENCES bank.first,
            ADD FOREIGN KEY (link) REFERENCES bank.second;
        CREATE TABLE seen (number serial, what text);
        CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO seen (what) VALUES (TG_OP || ' ' || TG_TABLE_NAME); RETURN NULL; END $$;
        CREATE TRIGGER see AFTER INSERT OR DELETE ON bank.first FOR EACH ROW EXECUTE FUNCTION see();
        CREATE TRIGGER see AFTER DELETE ON bank.second FOR EACH ROW EXECUTE FUNCTION see()",
    );
    story.check(tables([&[(2, None), (3, None)], &[], &[]]), false, "triggers");
    let seen = story.sql("SELECT what FROM seen ORDER BY number");
    assert_eq!(seen, "DELETE first\nDELETE second\nINSERT first");
    site.control_postgres("stop");
}

pub fn read_what_is_committed(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE seen (level text);
        CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO seen VALUES (current_setting('transaction_isolation')); RETURN NULL; END $$;
        CREATE TRIGGER see AFTER DELETE ON bank.first FOR EACH ROW EXECUTE FUNCTION see();
        ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'repeatable read'",
    );
    story.check(tables([ONE, ONE, &[]]), true, "another default");
    assert_eq!(story.sql("TABLE seen"), "read committed");
    site.control_postgres("stop");
}

pub fn end_at_an_inherited_cascade(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE whole (LIKE bank.second) PARTITION BY LIST (id);
        ALTER TABLE whole ATTACH PARTITION bank.second DEFAULT;
        ALTER TABLE whole ADD FOREIGN KEY (link) REFERENCES bank.first ON DELETE CASCADE",
    );
    story.check(tables([TWO, &[(1, Some(1)), (2, Some(2))], &[]]), false, "links");
    story.check(tables([ONE, &[(1, Some(1))], &[]]), false, "a delete of both");
    story.check_refusal(tables([&[], &[(1, Some(1))], &[]]), "inherits");
    site.control_postgres("stop");
}

/// What `should_panic` does in a test harness. It marks a known issue.
fn should_panic(expected: &str, check: impl FnOnce()) {
    let panic = catch_unwind(AssertUnwindSafe(check)).expect_err("a known issue is gone");
    assert!(panic.downcast_ref::<String>().is_some_and(|message| message.contains(expected)));
}

pub fn follow_a_key_of_mixed_columns(site: &Site) {
    let mut story = Story::with(site, "ALTER TABLE bank.first ADD UNIQUE (link, code)");
    story.check(tables([&[(1, Some(1))], &[(1, Some(1))], &[]]), false, "links");
    story.sql(
        "ALTER TABLE bank.second ADD owner bigint DEFAULT 1,
            ADD FOREIGN KEY (link, owner) REFERENCES bank.first (link, code) ON UPDATE CASCADE",
    );
    let mut next = tables([&[(1, Some(2))], &[(1, Some(2))], &[]]);
    next[0].get_mut(&1).unwrap().code = 5;
    should_panic("cannot keep the foreign key", || story.check(next, false, "mixed columns"));
    site.control_postgres("stop");
}

pub fn outlast_the_users_cascade(site: &Site) {
    let mut story = Story::with(
        site,
        "CREATE TABLE teams (id bigint PRIMARY KEY); INSERT INTO teams VALUES (1);
        ALTER TABLE bank.second ADD FOREIGN KEY (code) REFERENCES teams ON DELETE CASCADE;
        DELETE FROM teams; INSERT INTO teams VALUES (1)",
    );
    let next = tables([ONE, ONE, &[]]);
    should_panic("the user's delete, from", || story.check(next, false, "the user's delete"));
    site.control_postgres("stop");
}

pub fn follow_a_row_whose_parent_goes(site: &Site) {
    let mut story = Story::with(
        site,
        "ALTER TABLE bank.second ADD FOREIGN KEY (link) REFERENCES bank.first DEFERRABLE,
            ADD UNIQUE (id, link)",
    );
    story.check(tables([TWO, &[(1, Some(2))], &[]]), false, "a link");
    story.sql(
        "CREATE TABLE reviews AS SELECT id, link FROM bank.second;
        ALTER TABLE reviews ADD FOREIGN KEY (link) REFERENCES bank.first ON DELETE CASCADE,
            ADD FOREIGN KEY (id, link) REFERENCES bank.second (id, link) ON UPDATE CASCADE",
    );
    story.check(tables([ONE, &[(1, Some(1))], &[]]), false, "a move and a delete");
    let reviews = story.sql("TABLE reviews");
    should_panic("the review is gone", || assert_eq!(reviews, "1|1", "the review is gone"));
    site.control_postgres("stop");
}
