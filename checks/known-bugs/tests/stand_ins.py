"""Stand-ins for the services that a ledger calls over HTTP."""

import json
import struct
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import PORT, varint

STAND_IN = PORT + 90
FIELDS = {"id": "string", "time": "long", "from": "long", "to": "long", "amount": "long", "currency": "string"}
TRANSFER = json.dumps(
    {"type": "record", "name": "Transfer", "fields": [{"name": name, "type": kind} for name, kind in FIELDS.items()]}
)


def serve_http(answer):
    "Answers each GET with the status and text that `answer` gives for it. Returns the server's URL."

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, text = answer(self)
            self.send_response(status)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode())

        def log_message(self, *_):
            pass

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", STAND_IN), Handler).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{STAND_IN}"


class Registry:
    "A schema registry in which every id is the Avro schema of a transfer."

    def __init__(self):
        self.is_up, self.has_schemas = True, True
        url = serve_http(self.answer)
        self.section = f'\n[schema_registry]\nurl = "{url}"\n[streams.transfers]\nregistry = true\n'

    def answer(self, _):
        if not self.is_up:
            return 503, ""
        return (200, json.dumps({"schema": TRANSFER})) if self.has_schemas else (404, '{"error_code": 40403}')

    def event(self, schema_id):
        return struct.pack(">bi", 0, schema_id) + b"\2t" + b"".join(map(varint, (0, 1, 2, 1))) + b"\6USD"
