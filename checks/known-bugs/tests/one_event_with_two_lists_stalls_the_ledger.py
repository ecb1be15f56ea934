"""One SQL event within every limit costs the product of its two lists' lengths, and all other events wait for it.

crates/sql/src/run counts passes of loops, calls and allocated bytes, but charges nothing for `= ANY`. The script compares one event
with many that have as many bytes in all. In the control, the second list is short.
"""

from rig import IS_CONTROL, Rig, verdict
from sql import application, apply, cpu_seconds

ITEMS, PIECES = 14_000, 20
APPLICATION = """
CREATE PROCEDURE screen(_payees bigint[], _blocked bigint[], OUT _allowed integer) LANGUAGE plpgsql AS $$
DECLARE payee bigint;
BEGIN
    _allowed := 0;
    FOREACH payee IN ARRAY _payees LOOP
        CONTINUE WHEN payee = ANY (_blocked);
        _allowed := _allowed + 1;
    END LOOP;
END $$;
CALL ledgerline.stream('screen');
"""


def screen(events):
    items = ITEMS // events
    apply("screen", [{"payees": [1] * items, "blocked": [2] * (10 if IS_CONTROL else items)}] * events)


with Rig() as rig:
    process = rig.serve(application(rig, APPLICATION))
    pieces = cpu_seconds(process, lambda: screen(PIECES))
    whole = cpu_seconds(process, lambda: screen(1))
    verdict(
        whole > 4 * pieces + 0.1,
        f"{ITEMS} payees took {whole:.2f} s of CPU in one event, and {pieces:.2f} s in {PIECES}",
    )
