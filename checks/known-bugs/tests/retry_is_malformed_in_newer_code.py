"""A payment is applied, and a stricter application starts from the ledger's tables. The retry is rejected as `malformed`.

An event is parsed before its id is looked up, as in a later Rust version too. The control's new limit admits the payment.
"""

import json

from rig import IS_CONTROL, PORT, Rig, fetch_json, must, need, verdict

APPLICATION = """
CREATE PROCEDURE pay(_id text, _amount bigint) LANGUAGE plpgsql AS $$ BEGIN ASSERT _amount <= {limit}; END $$;
CALL ledgerline.stream('pay', once_per_id => '24 hours');
"""


def pay():
    return fetch_json(PORT, "/v1/streams/pay/events", json.dumps({"id": "a", "amount": 500}))


with Rig() as rig:
    file, export = rig.dir / "shop.sql", rig.dir / "export"
    file.write_text(APPLICATION.format(limit=1000))
    rig.serve(file)
    need(pay()["status"] == "applied", "the payment was not applied")
    must("snapshot", "export", "--config", rig.config, "--final", "--out", export)
    rig.kill("serve")
    file.write_text(APPLICATION.format(limit=900 if IS_CONTROL else 100))
    rig.serve(file, "--from", export, "--tables-only", folder="new")
    retry = pay()
    verdict(retry.get("reason") == "malformed", f"the retry of an applied payment got {retry}")
