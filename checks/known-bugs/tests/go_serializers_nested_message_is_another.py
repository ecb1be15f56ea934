"""A nested Protobuf message with the indexes of Confluent's Go serializer is read as the next one, so the payee pays.

That serializer counts a `map` field's hidden entry, and Java's does not. The control declares the map last.
"""

import json
import struct

from native import Client
from rig import IS_CONTROL, PORT, Rig, batch, eventually, fetch_json, verdict
from stand_ins import Registry

REST = "int64 amount = 3; string currency = 4; string id = 5; int64 time = 6;"
NESTED = f"message Pay {{ int64 from = 1; int64 to = 2; {REST} }} message Refund {{ int64 to = 1; int64 from = 2; {REST} }}"
PARTS = [NESTED, "map<string, string> labels = 1;"][:: 1 if IS_CONTROL else -1]


class ProtobufRegistry(Registry):
    def answer(self, _):
        schema = f'syntax = "proto3"; message Events {{ {" ".join(PARTS)} }}'
        return 200, json.dumps({"schemaType": "PROTOBUF", "schema": schema})


def balance():
    return fetch_json(PORT, "/v1/tables/wallets/rows/1")["balance"]


with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512" + ProtobufRegistry().section, native=True)
    rig.create(*rig.wallets(100, 100))
    event = struct.pack(">bi3b", 0, 1, 4, 0, 2 * PARTS.index(NESTED)) + b"\x08\x01\x10\x02\x18\x1e\x22\x03USD\x2a\x01t"
    eventually(lambda: Client().produce("transfers", {0: batch([event])}), "the event is taken")
    eventually(lambda: balance() != 100, "it has run")
    verdict(balance() > 100, f"wallet 1 had 100, paid 30, and has {balance()}")
