//! The engine applies events by flat steps, and the ledger in memory by trees. These are the corners of the
//! steps that random programs do not reach.

use serde_json::json;

use crate::engine::compare;

#[test]
fn steps_agree_with_trees() {
    let many = String::from_iter((0..20).map(|_| "CALL add(_a, 1, false);"));
    let text = format!(
        "CREATE TABLE t (k bigint PRIMARY KEY, n bigint NOT NULL);
         CREATE PROCEDURE add(_k bigint, _by bigint, _moves boolean) LANGUAGE plpgsql AS $$
         BEGIN
             UPDATE t SET n = n + _by WHERE k = _k;
             IF _moves THEN _k := _k + 1; _by := _by * 2; END IF;
             UPDATE t SET n = n + _by WHERE k = _k;
             FOR i IN 1..2 LOOP IF _by = 1 THEN RETURN; END IF; END LOOP;
             DELETE FROM t WHERE k = _k AND n > 60;
         END $$;
         CREATE PROCEDURE p(OUT _n bigint, OUT _found boolean, _a bigint DEFAULT NULL, _b bigint DEFAULT NULL)
         LANGUAGE plpgsql AS $$
         BEGIN
             SELECT n INTO _n FROM t WHERE k = _a;
             INSERT INTO t VALUES (coalesce(_b, 0), 1) ON CONFLICT (k) DO NOTHING;
             UPDATE t SET n = n * 2 WHERE k = _a AND FOUND RETURNING n + 1 INTO _n;
             CALL add(_b, 1, true);
             {many}
             IF _a > 1 AND 6 / _b > 0 OR NOT (_a = 1 OR _b < 2) THEN DELETE FROM t WHERE k = _b; END IF;
             SELECT false INTO found FROM t WHERE k = _a;
             _found := FOUND;
             SELECT coalesce(n, _n) INTO _n FROM t WHERE k = _b;
         END $$;
         CALL ledgerline.stream('p');"
    );
    let keys = [None, Some(0), Some(1), Some(2)];
    let events =
        (0..48).map(|at| ("p", json!({"a": keys[at % 4], "b": keys[at / 4 % 4]}).to_string()));
    let results = compare(&text, &Vec::from_iter(events));
    // Its first condition is NULL, and does not spare the second.
    assert_eq!(results[4]["reason"], "division_by_zero");
    assert!(results.iter().filter(|result| result["found"] == true).count() > 10);
}
