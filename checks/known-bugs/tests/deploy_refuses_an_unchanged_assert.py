"""`deploy` refuses a procedure that only gains a variable, and blames an ASSERT that has not changed.

`has_condition` in crates/sql/src/engine/versions.rs compares compiled conditions. BETWEEN keeps its operand in a temporary slot,
whose number follows those of the variables. The control spells the same ASSERT with >= and <=.
"""

from rig import IS_CONTROL, PATIENCE_S, Rig, cli, need, verdict
from sql import application

BOUNDS = "cardinality(_legs) >= 1 AND cardinality(_legs) <= 20" if IS_CONTROL else "cardinality(_legs) BETWEEN 1 AND 20"
FIRST = f"""
CREATE TABLE payments (id text PRIMARY KEY, legs integer NOT NULL);
CREATE PROCEDURE transfer(_id text, _legs bigint[]) LANGUAGE plpgsql AS $$
DECLARE total integer;
BEGIN
    ASSERT {BOUNDS}, 'a transfer has 1 to 20 legs';
    total := cardinality(_legs);
    INSERT INTO payments VALUES (_id, total);
END $$;
CALL ledgerline.stream('transfer', once_per_id => '24 hours');
"""

with Rig() as rig:
    rig.serve(application(rig, FIRST))
    second = application(rig, FIRST.replace("DECLARE", "DECLARE fee numeric := 0;"), "second.sql")
    code, said = cli("deploy", "--config", rig.config, second, timeout=PATIENCE_S)
    need(code == 0 or "ASSERT" in said, said)
    verdict(code, "one more variable was refused for its ASSERT" if code else "one more variable was deployed")
