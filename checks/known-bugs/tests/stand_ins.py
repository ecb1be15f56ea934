"""Stand-ins for the services that a ledger calls over HTTP."""

import json
import struct
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import PORT

STAND_IN = PORT + 90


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
    "A schema registry in which every id is the Avro schema of one number."

    def __init__(self):
        self.is_up = True
        url = serve_http(lambda _: (200, json.dumps({"schema": '"int"'})) if self.is_up else (503, ""))
        self.section = f'\n[schema_registry]\nurl = "{url}"\n[streams.transfers]\nregistry = true\n'

    def event(self, schema_id):
        return struct.pack(">bib", 0, schema_id, 0)
