"""Writes generated.jsonl: random Protobuf schemas, a message of each as Google's library encodes it, and its fields.

It needs `pip install grpcio-tools googleapis-common-protos`.
"""

import base64
import importlib
import json
import random
import site
import sys
import tempfile
from pathlib import Path

import grpc_tools
from grpc_tools import protoc

FILES = {
    "protobuf": "any api duration empty field_mask source_context struct timestamp type wrappers",
    "type": "calendar_period color date datetime dayofweek decimal expr fraction interval latlng localized_text money month phone_number postal_address quaternion timeofday",
}
SCALARS = "double float int32 int64 uint32 uint64 sint32 sint64 fixed32 fixed64 sfixed32 sfixed64 bool string bytes"
dice = random.Random(1)


def types():
    """Each type's name, after the import that it needs."""
    yield from [("", name) for name in SCALARS.split()]
    for package, files in FILES.items():
        for name in files.split():
            file = importlib.import_module(f"google.{package}.{name}_pb2").DESCRIPTOR
            for kind in [*file.message_types_by_name.values(), *file.enum_types_by_name.values()]:
                yield f'import "{file.name}";', kind.full_name


def scalar(field):
    if field.enum_type:
        return dice.choice(field.enum_type.values).number
    if field.cpp_type == field.CPPTYPE_STRING:
        return dice.randbytes(2) if field.type == field.TYPE_BYTES else f"é{dice.randrange(100)}"
    if field.cpp_type in (field.CPPTYPE_DOUBLE, field.CPPTYPE_FLOAT):
        return dice.randrange(-999, 999) / 8
    if field.cpp_type == field.CPPTYPE_BOOL:
        return dice.random() < 0.7
    bits = 32 if field.cpp_type in (field.CPPTYPE_INT32, field.CPPTYPE_UINT32) else 64
    is_signed = field.cpp_type in (field.CPPTYPE_INT32, field.CPPTYPE_INT64)
    return (dice.getrandbits(bits) - is_signed * 2 ** (bits - 1)) >> dice.choice([0, dice.randrange(bits)])


def is_map(field):
    return field.message_type and field.message_type.GetOptions().map_entry


def fill(message, depth=0):
    message.SetInParent()
    if message.DESCRIPTOR.name == "Timestamp":
        message.FromMicroseconds(dice.randrange(-(2**54), 2**54))
        return
    for field in dice.sample(list(message.DESCRIPTOR.fields), len(message.DESCRIPTOR.fields) if depth < 4 else 0):
        held = getattr(message, field.name)
        if is_map(field):
            key, value = field.message_type.fields
            if value.message_type:
                fill(held[scalar(key)], depth + 1)
            else:
                held[scalar(key)] = scalar(value)
        elif field.message_type:
            fill(held.add() if field.is_repeated else held, depth + 1)
        elif field.is_repeated:
            held.extend([scalar(field), scalar(field)])
        elif dice.random() < 0.9:
            setattr(message, field.name, scalar(field))


def shown(field, value):
    if field.message_type:
        return fields_of(value)
    if field.enum_type:
        return field.enum_type.values_by_number[value].name
    return list(value) if isinstance(value, bytes) else value


def fields_of(message):
    """As docs/reference/schemas.md maps them."""
    kind, members = message.DESCRIPTOR, {}
    if kind.name == "Timestamp":
        return message.ToJsonString()
    for field in kind.fields:
        held = getattr(message, field.name)
        if is_map(field):
            members[field.name] = {str(key).lower(): shown(field.message_type.fields[1], held[key]) for key in held}
        elif field.is_repeated:
            members[field.name] = [shown(field, item) for item in held]
        elif not field.has_presence or message.HasField(field.name):
            members[field.name] = shown(field, held)
    if kind.file.name.endswith("decimal.proto"):
        # Its specification says that the empty text is zero.
        return members["value"] or "0"
    return members["value"] if kind.file.name.endswith("wrappers.proto") else members


with tempfile.TemporaryDirectory() as folder, Path(__file__).with_name("generated.jsonl").open("w") as out:
    sys.path.append(folder)
    includes = [f"-I{path}" for path in [folder, Path(grpc_tools.__file__).with_name("_proto"), *site.getsitepackages()]]
    for number, (imported, name) in enumerate(types()):
        key = dice.choice(["string", "bool", "sint32", "fixed64"])
        second = dice.choice([f"optional {name} b = 2;", f"map<{key}, {name}> b = 2;", f"oneof o {{ {name} b = 2; bool d = 4; }}"])
        text = f'syntax = "proto3"; package p{number}; {imported} message R {{ repeated {name} c = 300; {name} a = 1; {second} }}'
        Path(folder, f"m{number}.proto").write_text(text)
        assert protoc.main(["protoc", *includes, f"--python_out={folder}", f"m{number}.proto"]) == 0
        message = importlib.import_module(f"m{number}_pb2").R()
        fill(message)
        case = [text, base64.b64encode(message.SerializeToString()).decode(), fields_of(message)]
        print(json.dumps(case, separators=(",", ":"), ensure_ascii=False), file=out)
