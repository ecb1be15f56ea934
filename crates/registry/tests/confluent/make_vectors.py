"""Writes vectors.json with Confluent's own serializers. It needs checks/formats/requirements.txt."""

import base64
import importlib
import json
import sys
import tempfile
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import grpc_tools
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from grpc_tools import protoc

HERE = Path(__file__).parent
AT = datetime(2027, 1, 8, 15, 4, 5, 250000, UTC)
ID = UUID("67e55044-10b1-426f-9247-bb680e5fe0c8")
FULL = dict(
    name='é"\n', count=-(2**63), small=-7, is_open=True, rate=0.25, blob=b"\0\xff", colour="green", at=AT,
    sizes=[1, -2, 300], limits={7: "seven"}, note="hello",
)  # fmt: skip


def write(name, serializer, value):
    return base64.b64encode(serializer(value, SerializationContext(name, MessageField.VALUE))).decode()


registry = SchemaRegistryClient.new_client({"url": "mock://"})
avro = AvroSerializer(registry, (HERE / "order.avsc").read_text())
with tempfile.TemporaryDirectory() as folder:
    includes = Path(grpc_tools.__file__).parent / "_proto"
    assert protoc.main(["", f"-I{HERE}", f"-I{includes}", f"--python_out={folder}", "order.proto"]) == 0
    sys.path.append(folder)
    Order = importlib.import_module("order_pb2").Shop.Order
protobuf = ProtobufSerializer(Order, registry)
in_avro = dict(id=ID, price=Decimal("-1.29"), limits={"7": "seven"}, payment=("shop.Card", {"number": 2**53 + 1}))
in_protobuf = dict(id=str(ID), price="-1.29", note={"value": "hello"}, payment={"card": {"number": 2**53 + 1}})
vectors = {
    "avro": write("a", avro, FULL | in_avro),
    "avro with little": write("a", avro, FULL | in_avro | dict(sizes=[], limits={}, note=None, payment=("shop.Cash", {}))),
    "protobuf": write("p", protobuf, Order(**FULL | in_protobuf)),
    "protobuf with zeros": write("p", protobuf, Order(id=str(ID), price="0", at={}, payment={"cash": {}})),
}
(HERE / "vectors.json").write_text(json.dumps(vectors, indent=2) + "\n")
