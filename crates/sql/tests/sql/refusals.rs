//! A bad file gets its line and what to change, and no file breaks the compiler.

use ledgerline_sql::{Arena, compile};
use rand::prelude::*;

use crate::memory::MemoryLedger;
use crate::{BANK, TALLYWAY, generator};

const TABLES: &str = "CREATE TABLE t (k integer PRIMARY KEY, v text); \
    CREATE TABLE s (g integer, k integer, v text, PRIMARY KEY (g, k)); CALL ledgerline.ordered('s'); \
    CREATE TABLE o (k integer NOT NULL); CALL ledgerline.output('o');";

/// The statement is on line 4.
fn procedure(statement: &str) -> String {
    format!(
        "{TABLES}\nCREATE PROCEDURE p(_x integer) LANGUAGE plpgsql AS $$ DECLARE n integer; w text; g integer; r record;
         BEGIN IF _x > 0 THEN -- a comment;\n{statement}\nEND IF; END $$;\nCALL ledgerline.stream('p');"
    )
}

fn refusal(text: &str) -> String {
    compile(text).map(drop).expect_err(&text[..text.len().min(600)]).to_string()
}

#[test]
fn a_bad_statement_gets_its_line_and_code() {
    let cases: &[(&str, &[&str])] = &[
        (
            "syntax",
            &[
                "n := 1 +;",
                "SELEC 1;",
                "EXIT;",
                "n := 'a;",
                "RETURN 1;",
                "INSERT INTO t (k, v) VALUES (1);",
            ],
        ),
        (
            "unsupported",
            &[
                "n := random();",
                "n := 1::float8;",
                "n := round(_x);",
                "WHILE true LOOP NULL; END LOOP;",
                "CALL p(1);",
                "BEGIN NULL; END;",
                "SELECT 1 INTO n FROM t JOIN s USING (k);",
                "UPDATE t SET k = 2 WHERE k = 1;",
                "RAISE EXCEPTION 'Bad';",
                "RAISE NOTICE 'a';",
                "ASSERT true;",
                "n := (SELECT 1);",
                "DELETE FROM t WHERE k = 1 AND EXISTS (SELECT FROM t WHERE k = 2);",
                "DELETE FROM o WHERE k = 1;",
                "n := r.k;",
                "IF w ~ 'a|b' THEN NULL; END IF;",
                "IF w LIKE 'a' THEN NULL; END IF;",
                "INSERT INTO t VALUES (1), (2);",
                "COMMIT;",
            ],
        ),
        (
            "unknown_name",
            &[
                "m := 1;",
                "DELETE FROM t WHERE kk = 1;",
                "DELETE FROM u WHERE k = 1;",
                "n := later(1);",
                "CALL ledgerline.cancel_timer('q', 'a');",
            ],
        ),
        (
            "ambiguous_name",
            &[
                "DELETE FROM s WHERE g = 1 AND k = 1;",
                "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET v = v;",
            ],
        ),
        (
            "wrong_type",
            &[
                "n := w;",
                "w := n;",
                "n := 'a';",
                "IF n THEN NULL; END IF;",
                "SELECT * INTO n FROM t WHERE k = 1;",
                "CALL ledgerline.set_timer('p', 'a', now(), ROW(w));",
            ],
        ),
        (
            "no_key",
            &[
                "DELETE FROM t;",
                "DELETE FROM t WHERE k > 1;",
                "DELETE FROM s WHERE s.g = 1;",
                "DELETE FROM t WHERE k = length(v);",
                "SELECT v INTO w FROM t WHERE k = 1; CALL ledgerline.cancel_timer('p', w);",
                "IF now() > '2020-01-01' THEN w := 'a'; END IF; CALL ledgerline.cancel_timer('p', w);",
                "FOR i IN 1..2 LOOP CALL ledgerline.cancel_timer('p', w); SELECT v INTO w FROM t WHERE k = 1; END LOOP;",
            ],
        ),
        (
            "no_order",
            &[
                "SELECT v INTO w FROM s WHERE s.g = 1;",
                "FOR r IN SELECT v AS k FROM s WHERE s.g = 1 ORDER BY k LOOP NULL; END LOOP;",
            ],
        ),
    ];
    for (code, statements) in cases {
        for statement in *statements {
            let refusal = refusal(&procedure(statement));
            assert!(refusal.starts_with(&format!("4: {code}: ")), "{statement} got {refusal}");
        }
    }
}

#[test]
fn a_bad_declaration_gets_its_line_and_code() {
    let routine = |head: &str, body: &str| {
        format!("CREATE {head} LANGUAGE plpgsql AS $$ BEGIN {body} END $$;")
    };
    let stream = |head: &str, options: &str| {
        routine(&format!("PROCEDURE p({head})"), "")
            + &format!("CALL ledgerline.stream('p'{options});")
    };
    let cases = [
        ("syntax", "CREATE TABEL u ();".into()),
        ("syntax", "CREATE DOMAIN d AS text CHECK (VALUE = 'a);".into()),
        ("syntax", routine("PROCEDURE p(_a integer = 1, OUT _b text)", "")),
        ("no_key", "CREATE TABLE u (k integer);".into()),
        ("unsupported", "CREATE TABLE u (k integer PRIMARY KEY REFERENCES t);".into()),
        ("unsupported", "CREATE TABLE u (k numeric PRIMARY KEY);".into()),
        ("unsupported", "CREATE TABLE u (k numeric(39,2) PRIMARY KEY);".into()),
        ("unsupported", "CREATE TYPE line AS (a text);".into()),
        ("unsupported", "CREATE INDEX i ON t (v) WHERE k > 0;".into()),
        ("unsupported", "DROP TABLE t;".into()),
        ("unsupported", routine("PROCEDURE p(_a numeric(5,2))", "")),
        ("unsupported", routine("PROCEDURE p(_a integer)", "ASSERT _a > 0;")),
        ("unsupported", routine("PROCEDURE p()", "NULL; EXCEPTION WHEN OTHERS THEN NULL;")),
        ("unsupported", routine("FUNCTION f() RETURNS integer", "DELETE FROM t WHERE k = 1;")),
        ("unsupported", routine("FUNCTION lower(_a text) RETURNS text", "RETURN _a;")),
        ("unsupported", stream("OUT _status text", "")),
        ("unsupported", stream("_key text", ", once_per_id => '1 hour'")),
        ("unknown_name", "CALL ledgerline.stream('p');".into()),
    ];
    for (code, declaration) in cases {
        let refusal = refusal(&format!("{TABLES}\n/* ; */\n{declaration}\n"));
        assert!(refusal.starts_with(&format!("3: {code}: ")), "{declaration} got {refusal}");
    }
}

#[test]
fn a_huge_or_deep_file_is_refused() {
    for count in [300, 4900, 30_000] {
        let around = |open: &str, middle: &str, close: &str| {
            format!("{}{middle}{}", open.repeat(count), close.repeat(count))
        };
        for statement in [
            format!("n := {};", around("", "1", "+1")),
            format!("n := {};", around("abs(", "1", ")")),
            format!("n := {};", around("", "n", "::int")),
            format!("IF {} THEN NULL; END IF;", around("NOT ", "true", "")),
            around("IF true THEN ", "NULL;", " END IF;"),
            around("FOR i IN 1..2 LOOP ", "NULL;", " END LOOP;"),
            format!("IF true THEN {} END IF;", around("ELSIF true THEN ", "", "")),
        ] {
            assert!(
                refusal(&procedure(&statement)).starts_with("4: unsupported: "),
                "{statement:.60}"
            );
        }
    }
    assert!(refusal(&" ".repeat((1 << 20) + 1)).starts_with("1: unsupported: "));
    let wide = format!(
        "CREATE TABLE w (k integer PRIMARY KEY, v text DEFAULT '{}');",
        "x".repeat(100_000)
    );
    for costly in ["INSERT INTO w VALUES (1);", "IF w ~ 'a{255}' THEN END IF;"] {
        assert!(
            refusal(&(wide.clone() + &procedure(&costly.repeat(5000))))
                .contains("shorten the file")
        );
    }
    let chain = (1..1000).map(|level| {
        format!(
            "CREATE PROCEDURE p{level}() LANGUAGE plpgsql AS 'BEGIN CALL p{}(); END';",
            level - 1
        )
    });
    let chain = format!(
        "CREATE PROCEDURE p0() LANGUAGE plpgsql AS 'BEGIN END';{}",
        chain.collect::<String>()
    );
    assert!(refusal(&chain).contains("200 deep"));
}

/// Whatever still compiles is run too, so a hole in the type checks would panic.
#[test]
fn a_mutated_file_compiles_or_gets_one_of_its_lines() {
    let mut compiled = 0;
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let original = match seed % 4 {
            0 => BANK.into(),
            1 => TALLYWAY.into(),
            _ => generator::application(random),
        };
        let words: Vec<_> =
            original.split_inclusive([' ', '(', ')', ',', ';', '.', '\n']).collect();
        let mut mutated = words.clone();
        for _ in 0..random.random_range(1..3) {
            let at = random.random_range(mutated.len() / 5..mutated.len());
            let variables: Vec<_> =
                words.iter().filter(|word| word.starts_with('_') && word.ends_with(' ')).collect();
            match random.random_range(0..12) {
                _ if mutated[at].starts_with('_') && mutated[at].ends_with(' ') => {
                    mutated[at] = variables.choose(random).unwrap()
                }
                0 => mutated.truncate(at + 1),
                1 => mutated.insert(
                    at,
                    ["'", "\"", "$$", "/*", "\0", "é", "[", "$1 ", "<<"].choose(random).unwrap(),
                ),
                2..5 => drop(mutated.remove(at)),
                5..8 => mutated.insert(at, words.choose(random).unwrap()),
                _ => mutated[at] = words.choose(random).unwrap(),
            }
        }
        let text = mutated.concat();
        match compile(&text) {
            Err(mistake) => assert!(
                (1..=text.lines().count()).contains(&mistake.line),
                "seed {seed}: {mistake}"
            ),
            Ok(program) => {
                compiled += 1;
                let arena = Arena::default();
                let mut ledger = MemoryLedger::new(&program, &arena);
                for stream in program.streams.iter().cycle().take(12) {
                    ledger.post(&stream.name, &generator::event(random));
                }
            }
        }
    }
    assert!((100..2900).contains(&compiled), "{compiled} compiled");
}
