"""A schema registry behind TLS and a password, which can fail in several ways.

It is a stand-in, unless it is given a real one to pass requests on to.
"""

import base64
import json
import ssl
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

PASSWORD = "se:cret"
LEDGERS_USER, CLIENTS_USER = "ledger", "client"
# None of these says that a schema is missing.
FAILURES = [(503, b""), (404, b"<h1>Not Found</h1>"), (404, b'{"error_code":404}'), (403, b'{"error_code":40301}'), (200, b"<h1>Log in</h1>")]


class Registry:
    def __init__(self, secrets: Path, real: str | None) -> None:
        self.real = real
        self.schemas: list[dict[str, Any]] = []
        self.subjects: dict[str, list[int]] = {}
        self.fails_the_ledger = False
        self.requests_of_the_ledger = 0
        self.delay_s = 0.0
        self.lock = threading.Lock()
        registry = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                login = base64.b64decode(self.headers.get("authorization", "")[6:]).decode()
                status, body = registry.answer(login, self.path, self.rfile.read(int(self.headers.get("content-length", 0))))
                self.send_response(status)
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_POST = do_GET

            def log_message(self, format: str, *args: Any) -> None:
                pass

        server, tls = ThreadingHTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(secrets / "node.pem", secrets / "node.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        server.socket.listen(128)
        self.url = f"https://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def answer(self, login: str, path: str, body: bytes) -> tuple[int, bytes]:
        user, _, password = login.partition(":")
        if password != PASSWORD:
            return 401, b'{"error_code":401,"message":"Unauthorized"}'
        time.sleep(self.delay_s)
        with self.lock:
            self.requests_of_the_ledger += user == LEDGERS_USER
            if user == LEDGERS_USER and self.fails_the_ledger:
                return FAILURES[self.requests_of_the_ledger % len(FAILURES)]
            if not self.real:
                status, answer = self.stand_in(path.split("?")[0].strip("/").split("/"), body)
                return status, json.dumps(answer).encode()
        request = urllib.request.Request(self.real + path, body or None, {"content-type": "application/vnd.schemaregistry.v1+json"})
        try:
            with urllib.request.urlopen(request) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def stand_in(self, path: list[str], body: bytes) -> tuple[int, dict[str, Any]]:
        match path:
            case ["schemas", "ids", digits] if 1 <= int(digits) <= len(self.schemas):
                return 200, self.schemas[int(digits) - 1]
            case ["subjects", subject, "versions", version] if subject in self.subjects:
                number = self.subjects[subject][-1 if version == "latest" else int(version) - 1]
                return 200, self.schemas[number - 1] | {"id": number, "subject": subject, "version": self.subjects[subject].index(number) + 1}
            case ["subjects", subject, "versions"]:
                if json.loads(body) not in self.schemas:
                    self.schemas.append(json.loads(body))
                number = self.schemas.index(json.loads(body)) + 1
                self.subjects.setdefault(subject, []).append(number)
                return 200, {"id": number}
        return 404, {"error_code": 40403, "message": "Schema not found"}
