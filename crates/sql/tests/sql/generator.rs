//! Random applications, from a grammar. In a rule, `<name>` stands for one of that name's rules.

use rand::prelude::*;

/// The first rules of each name do not lead back to it, and so end the recursion.
#[rustfmt::skip]
const GRAMMAR: &[(&str, usize, &[&str])] = &[
    ("int", 9, &[
        "_i", "_j", "_i", "vi", "<small>", "<small>", "_p.n", "r.i", "<column i>",
        "(<int> <op> <int>)", "(<int> + <int>)", "abs(<int>)", "(- <int>)", "length(<text>)", "cardinality(<array>)", "(<array>)[<int>]",
        "(<number>)::integer", "coalesce(<int>, <int>)", "nullif(<int>, <big>)", "least(<int>, NULL, <int>)",
        "CASE WHEN <bool> THEN <int> WHEN <bool> THEN 2147483647 ELSE <int> END", "(CASE <int> WHEN 1 THEN <int> WHEN <big> THEN 0 END)", "(<pair>).n",
    ]),
    ("big", 5, &[
        "_b", "_vb", "3000000000", "r.b", "<column b>",
        "(<big> <op> <int>)", "(<int> <op> <big>)", "(<numeric>)::bigint", "greatest(<big>, <int>)", "coalesce(<big>, <int>)", "abs(<big>)", "steps(<int>)",
    ]),
    ("numeric", 9, &[
        "_n", "_m", "_vn", "_vx", "1.50", "0.0007", "12345.678e2", "_p.m", "<column n>",
        "(<numeric> <op> <number>)", "(<number> <op> <numeric>)", "(<numeric> / <numeric>)", "(<numeric> * <numeric>)", "round(<numeric>)",
        "round(<numeric>, <small> - 2)", "trunc(<numeric>, <small>)", "floor(<numeric>)", "ceil(<numeric>)", "abs(<numeric>)", "(- <numeric>)",
        "(<number>)::numeric(14,3)", "(<big>)::numeric", "coalesce(<numeric>, <int>)", "nullif(<int>, <numeric>)", "least(<number>, <numeric>)",
        "(CASE WHEN <bool> THEN <int> ELSE <numeric> END)", "half(<number>)", "half(_by => <int>, _x => <number>)", "(<number>)::cents",
    ]),
    ("number", 3, &["<int>", "<big>", "<numeric>"]),
    ("text", 6, &[
        "_t", "_vt", "'a'::text", "'é b'::text", "r.t", "<column t>",
        "(<text> || <number>)", "(<int> || 'x')", "(<text> || <text>)", "(<number>)::text", "('u' || _u)", "coalesce(<text>, 'none')", "nullif(<text>, 'a')", "greatest(<text>, <text>)",
    ]),
    ("time", 4, &[
        "_w", "now()", "_vw", "'2024-02-29 23:59:59.5+00'::timestamptz",
        "(<time> + interval '90 minutes')", "(<time> - (<int> % 500) * interval '1 day')", "date_trunc('hour', <time>)", "date_trunc('day', <time>)", "date_trunc('month', <time>)", "least(<time>, <time>)",
    ]),
    ("array", 3, &["_l", "_vl", "r.l", "ARRAY[<int>, <int>]", "array_append(<array>, <int>)", "ARRAY[<numeric>]::integer[]", "coalesce(<array>, '{}')"]),
    ("pair", 2, &["_p", "r.p", "ROW(<int>, <number>)::pair"]),
    ("bool", 5, &[
        "_f", "_vf", "FOUND", "(_i < _j)", "(vi > 1)",
        "(<number> <compare> <number>)", "(<int> <compare> <int>)", "(<text> <compare> <text>)", "(<time> <compare> <time>)", "(<bool> AND <bool>)", "(<bool> OR <bool>)", "(NOT <bool>)",
        "(<number> IS NULL)", "(<pair> IS NOT NULL)", "(r IS NULL)", "(<number> IS DISTINCT FROM <int>)", "(<text> IS NOT DISTINCT FROM <text>)",
        "(<number> BETWEEN <int> AND <number>)", "(<int> NOT BETWEEN 1 AND <int>)", "(<number> IN (1, 2.0, _j))", "(<int> NOT IN (_i, vi))", "(<number> = ANY (<array>))",
        "(<text> ~ '^[a-c0-9]{1,2}$')", "(<text> ~ '[^a]+ ?b*$')", "(_u < '80000000-0000-0000-0000-000000000000')", "<exists>",
    ]),
    ("small", 5, &["0", "1", "2", "3", "4"]),
    ("op", 7, &["+", "-", "*", "+", "-", "/", "%"]),
    ("compare", 6, &["=", "!=", "<", "<=", ">", ">="]),
    // No key or filter can fail: whether PostgreSQL evaluates one depends on its plan and on other rows.
    ("key", 8, &["_i", "_j", "_i", "_j", "vi", "<small>", "(_i % 4 + 1) % 4", "coalesce(r.i, vi) % 4"]),
    ("sought", 4, &["<key>", "<key>", "<key>", "_n", "_b", "<key> * 1.0", "<key> * 0.5"]),
    ("filter", 3, &["", "", "", " AND i <compare> _j", " AND _f", " AND (t IS NULL OR b > vi)", " AND i IN (b, 1)"]),
    ("one", 4, &["a WHERE k = <sought><filter>", "a WHERE <sought> = a.k<filter>", "s WHERE g = <key> AND k = <sought><filter>", "a WHERE t = _t<filter>"]),
    ("many", 4, &["s WHERE g = <key><filter>", "s WHERE g = <key> AND k <compare> <sought>", "s WHERE k BETWEEN _j AND <sought> AND g = <key>", "s WHERE i = <key>"]),
    ("ordered", 3, &["s WHERE g = <key><filter> ORDER BY k", "s WHERE g = <key> AND k <compare> <sought> ORDER BY k DESC", "s WHERE i = <key> ORDER BY g DESC, k DESC", "s WHERE g = <key> ORDER BY g, k LIMIT <key>"]),
    ("strict", 5, &["", "", "", "", "STRICT"]),
    ("returning", 2, &["", "", " RETURNING i, n INTO <strict> vi, _vn", " RETURNING <row text> INTO _vt"]),
    ("set", 3, &["i = <row int>", "n = <row number>, b = <row number>", "t = <row text>, i = DEFAULT", "b = coalesce(b, 0) + 1"]),
    ("statement", 27, &[
        "vi := <number>;", "vi := <int>;", "_vb := <number>;", "_vn := <number>;", "_vx := <numeric>;", "_vx := <number>;", "_vt := <text>;", "_vf := <bool>;", "_vw := <time>;", "_vl := <array>;", "r.i := <int>;",
        "SELECT * INTO <strict> r FROM a WHERE k = <sought><filter>;", "SELECT i, <row number> INTO vi, _vx FROM <one> FOR UPDATE;", "SELECT k, t INTO <strict> _vx, _vt FROM <ordered>;",
        "SELECT count(*), sum(n), max(t), min(i) INTO _vb, _vx, _vt, vi FROM <many>;", "SELECT sum(b), sum(i), count(t) INTO _vx, _vb, vi FROM <many>;",
        "INSERT INTO a (k, t, i, n, l, p) VALUES (<key>, <query text>, <query int>, <query number>, <query array>, ROW(_j, <query number>)) ON CONFLICT (k) DO NOTHING<returning>;",
        "INSERT INTO a AS x (k, i, b, t) VALUES (<key>, <key>, <query int>, _t) ON CONFLICT (k) DO UPDATE SET n = x.n + excluded.i, t = excluded.t WHERE x.i IS DISTINCT FROM _j<returning>;",
        "INSERT INTO s VALUES (<key>, <sought>, <key>, <query big>, <query numeric>, <query text>) ON CONFLICT (g, k) DO UPDATE SET i = excluded.i;",
        "INSERT INTO s VALUES (<key>, _m, _j)<returning>;", "INSERT INTO o VALUES (_j, <query number>, <query time>);",
        "UPDATE a SET <set> WHERE k = <sought><filter><returning>;", "UPDATE s SET <set> WHERE g = <key> AND k = <sought><returning>;", "UPDATE a SET <set> WHERE t = _t;", "DELETE FROM <one><returning>;",
        "<call>", "<jump>",
        "IF (<bool>) THEN <block> END IF;", "IF (<bool>) THEN <block> ELSIF (<bool>) THEN <block> ELSE <block> END IF;", "IF FOUND THEN <block> ELSE <block> END IF;",
        "IF (<bool>) AND _f THEN <leave> END IF;", "IF vi = 1 THEN <leave> END IF;",
        "FOR x IN coalesce(<key>, 0) % 4..2 LOOP vi := x; <loop> END LOOP;", "FOR x IN REVERSE 3..1 LOOP <loop> vi := x; END LOOP;", "FOREACH vi IN ARRAY _l LOOP <loop> END LOOP;",
        "FOR vi, _vn IN SELECT i, n FROM <ordered> LOOP <loop> END LOOP;", "FOR q IN SELECT g, k AS other FROM <ordered> LOOP DELETE FROM s WHERE g = q.g AND k = q.other + 1; _vx := q.other; END LOOP;",
    ]),
    ("leave", 3, &["RETURN;", "RAISE EXCEPTION 'no' USING DETAIL = <text>;", "_reason := 'kept'; RETURN;"]),
    ("block", 2, &["<statement>", "<statement>\n<statement>"]),
    ("rule", 3, &["", "", "", "CHECK (i != 3)", "CONSTRAINT zero CHECK (i != 0) CHECK (i > 0 OR b > 1)", "NOT NULL DEFAULT 2"]),
    ("size", 4, &["(38,20)", "(12,2)", "(20,0)", "(7,3)"]),
];

const APPLICATION: &str = "
CREATE DOMAIN tally AS bigint CHECK (VALUE > -5) CHECK (VALUE BETWEEN -7 AND 5000000000 AND VALUE < 4999999999) CHECK (VALUE != 4);
CREATE DOMAIN cents AS numeric(16,2) CHECK (VALUE > -1000);
CREATE TYPE pair AS (n integer, m cents);
CREATE TABLE a (k integer PRIMARY KEY, i integer <rule>, b tally, n numeric<size> DEFAULT 1.005, t text UNIQUE,
    w timestamptz DEFAULT now(), l integer[], p pair, CHECK (n < 1e9));
CREATE TABLE s (g integer, k numeric(12,1), i integer <rule>, b bigint, n numeric<size>, t text, PRIMARY KEY (g, k));
CREATE INDEX by_i ON s (i);
CALL ledgerline.ordered('s');
CREATE TABLE o (k integer NOT NULL, n numeric(38,4), w timestamptz);
CALL ledgerline.output('o');
CREATE FUNCTION half(_x numeric, _by integer DEFAULT 2) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN IF _by = 0 THEN RETURN NULL; END IF; RETURN _x / _by; END $$;
CREATE FUNCTION steps(_x integer) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..4 LOOP IF _x * i > 5 THEN RETURN i * 1.5; END IF; END LOOP; IF _x IS DISTINCT FROM -1 THEN RETURN 0; END IF; END $$;
";

const PARAMETERS: &str = "_i integer, _j integer, _b bigint, _n numeric, _m numeric, _t text, _f boolean, _w timestamptz, _u uuid, _l integer[], _p pair";

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Default)]
struct Setting {
    depth: usize,
    in_query: bool,
    has_columns: bool,
    in_loop: bool,
    may_call: bool,
}

fn expand(random: &mut StdRng, rule: &str, setting: Setting) -> String {
    let is_name = |name: &str| {
        name.starts_with(char::is_alphabetic)
            && name.chars().all(|letter| letter.is_alphabetic() || letter == ' ')
    };
    let mut parts = rule.split('<');
    let mut text = parts.next().unwrap().to_string();
    for part in parts {
        match part.split_once('>').filter(|(name, _)| is_name(name)) {
            Some((name, rest)) => text += &(choose(random, name, setting) + rest),
            None => text += &format!("<{part}"),
        }
    }
    text
}

fn choose(random: &mut StdRng, name: &str, mut setting: Setting) -> String {
    let rule = match name.split_once(' ').unwrap_or((name, "")) {
        ("column", column) if setting.has_columns => column,
        ("column", "i") => "_j",
        ("column", column) => &format!("_{column}"),
        (place @ ("row" | "query"), inner) => {
            return choose(
                random,
                inner,
                Setting { in_query: true, has_columns: place == "row", ..setting },
            );
        }
        ("exists", _) if setting.in_query => "_f",
        ("exists", _) => ["EXISTS (SELECT 1 FROM <one>)", "EXISTS (SELECT * FROM <many>)"]
            .choose(random)
            .unwrap(),
        ("loop", _) => {
            return expand(
                random,
                "<block> <jump> <statement>",
                Setting { in_loop: true, ..setting },
            );
        }
        ("jump", _) if setting.in_loop => {
            ["EXIT WHEN <bool>;", "CONTINUE WHEN <bool>;", "IF FOUND THEN vi := 2; EXIT; END IF;"]
                .choose(random)
                .unwrap()
        }
        ("call", _) if setting.may_call => {
            "CALL helper(<key>, <query int>, _b, _n, _m, _t, _f, _w, _u, _l, _p, vi, _reason);"
        }
        ("call" | "jump", _) => "NULL;",
        _ => {
            let (_, leaves, rules) = GRAMMAR.iter().find(|entry| entry.0 == name).unwrap();
            setting.depth += 1;
            let recurses = random.random_range(0..9) >= setting.depth;
            rules[..if recurses { rules.len() } else { *leaves }].choose(random).unwrap()
        }
    };
    expand(random, rule, setting)
}

/// An application with the streams `first`, `second` and `third`.
pub fn application(random: &mut StdRng) -> String {
    let mut text = expand(random, APPLICATION, Setting::default());
    let outputs =
        "_vb bigint;_vn cents;_vx numeric;_vt text;_vf boolean;_vw timestamptz;_vl integer[]";
    let body = expand(random, "<block>\n<block>", Setting::default());
    text += &format!(
        "CREATE PROCEDURE helper({PARAMETERS}, INOUT vi integer, OUT _reason text) LANGUAGE plpgsql AS $$
DECLARE {outputs}; r a%ROWTYPE; q record;\nBEGIN\n{body}\nEND $$;\n"
    );
    let outputs = outputs.replace(';', ", OUT ");
    for stream in ["first", "second", "third"] {
        let body = expand(
            random,
            "<block>\n<block>\n<block>",
            Setting { may_call: true, ..Setting::default() },
        );
        text += &format!(
            "CREATE PROCEDURE {stream}({PARAMETERS}, OUT {outputs}, OUT _r a, OUT _found boolean, OUT _vi integer, OUT _reason text) LANGUAGE plpgsql AS $$
DECLARE vi integer := _j; r a; q record;
BEGIN\n_vb := _i; _vn := 0.5; _vx := _m; _vt := _t; _vl := _l;\n{body}\n_r := r; _found := FOUND; _vi := vi;\nEND $$;
CALL ledgerline.stream('{stream}');\n"
        );
    }
    text
}

/// Up to so many digits before the point, and as many after it.
pub fn decimal(random: &mut StdRng, most: usize) -> String {
    let mut digits = |least: usize| -> String {
        let pool: &[u8] =
            [&b"0123456789"[..], b"0", b"09", b"05", b"0123456789"].choose(random).unwrap();
        (0..random.random_range(least..=most))
            .map(|_| char::from(*pool.choose(random).unwrap()))
            .collect()
    };
    let number = format!("{}.{}", digits(1), digits(0));
    format!("{}{}", if random.random_bool(0.3) { "-" } else { "" }, number.trim_end_matches('.'))
}

pub fn event(random: &mut StdRng) -> String {
    let mut small = || {
        if random.random_bool(0.04) {
            *[-1, i32::MAX, i32::MIN].choose(random).unwrap()
        } else {
            random.random_range(0..4)
        }
    };
    let [i, j, n, first, second] = [(); 5].map(|()| small());
    let length = random.random_range(0..3);
    serde_json::json!({
        "i": i, "j": j, "l": &[first, second][..length], "p": {"n": n, "m": "2.25"},
        "b": ([0, 1, 2, 3, -7, 5_000_000_000, i64::MAX, i64::MIN].choose(random)),
        "n": if random.random() { format!("{}.0", n % 4) } else { decimal(random, 6) }, "m": decimal(random, 2),
        "t": (["a", "b", "c1", "", "é b", "it's \"x\""].choose(random)), "f": random.random_bool(0.6),
        "w": (["2027-03-31T23:30:00.123456-02:00", "1969-12-15T00:00:01Z"].choose(random)),
        "u": format!("{:08X}-0000-4000-8000-00000000abcd", random.random::<u32>()),
    })
    .to_string()
}
