"""What the libraries send, and what they conclude from replies that a real ledger seldom gives."""

import contextlib
import datetime
import decimal
import enum
import json
import os
import socket
import threading
import time
import unittest
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from unittest import mock
from urllib.parse import parse_qsl

from ledgerline_client import Client
from support import PATIENCE_S, Driver, eventually

OVERLOADED = (429, b'{"error":"overloaded"}')
UNAVAILABLE = (503, b'{"error":"unavailable"}')
UNKNOWN = (504, b'{"error":"outcome_unknown"}')
EXPIRED = (504, b'{"error":"outcome_unknown","expired":true}')
FORBIDDEN = (403, b'{"error":"forbidden"}')
HANG_UP, ECHO = "hang up", "echo"


class Copy(NamedTuple):
    port: int
    key: str
    time: str
    body: bytes
    path: str


class Replies:
    def serve(self, reply_to, nodes=1):
        """Starts nodes that share a script, which gets each copy's number. Returns their addresses."""
        self.copies, lock = [], threading.Lock()
        copies = self.copies

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with lock:
                    number = len(copies)
                    key, sent = self.headers["Idempotency-Key"], self.headers["Idempotency-Time"]
                    copies.append(Copy(self.server.server_port, key, sent, body, self.path))
                reply = reply_to(number)
                self.close_connection = reply == HANG_UP
                if reply != HANG_UP:
                    status, answer = (200, body) if reply == ECHO else reply
                    self.wfile.write(b"HTTP/1.1 %d Scripted\r\nContent-Length: %d\r\n\r\n%s" % (status, len(answer), answer))

            def do_GET(self):
                if self.path == "/readyz":
                    self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
                else:
                    self.do_POST()

        servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(nodes)]
        for server in servers:
            threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
            self.addCleanup(server.server_close)
            self.addCleanup(server.shutdown)
        return [f"http://127.0.0.1:{server.server_port}" for server in servers]

    def send_one(self, urls, **settings):
        [outcome] = Driver(self, self.language, urls, **settings).send("s", {"name": "Zoë"}).finish()
        return outcome

    def kind_after(self, *script, **settings):
        return self.send_one(self.serve(lambda number: script[min(number, len(script) - 1)]), **settings)[0]

    def test_pages_are_followed_to_the_last_and_a_prefix_stays_text(self):
        script = [(200, b'{"epoch":1,"position":0,"next":"a-_1","rows":[{"next":"row"}]}'), UNAVAILABLE,
                  (200, b'{"epoch":2,"position":0,"next":null,"rows":[{"next":"last"}]}')]
        driver = Driver(self, self.language, self.serve(script.__getitem__))
        [(_, pages)] = driver.send("pages", "a,b&c+|7").finish()
        self.assertEqual([row["next"] for page in pages for row in page["rows"]], ["row", "last"])
        route, query = self.copies[2].path.split("?")
        self.assertEqual(route, "/v1/tables/entries/rows")
        self.assertIn("prefix=a%2Cb%26c%2B,7", query)
        self.assertEqual(dict(parse_qsl(query)),
                         {"prefix": "a,b&c+,7", "limit": "1000", "order": "desc", "min": "5", "cursor": "a-_1"})

    def test_an_index_is_asked_for_a_value_that_stays_text(self):
        script = [UNAVAILABLE, (200, b'{"epoch":2,"position":1,"next":null,"rows":[{"id":7}]}')]
        [(_, page)] = Driver(self, self.language, self.serve(script.__getitem__)).send("find", "a,b&c+|7").finish()
        self.assertEqual(page["rows"], [{"id": 7}])
        route, query = self.copies[1].path.split("?")
        self.assertEqual(route, "/v1/indexes/by_name/rows")
        self.assertCountEqual(query.split("&"), ["value=a%2Cb%26c%2B,7", "limit=2", "order=desc", "cursor=a-_1"])

    def test_retries_have_the_same_key_time_and_body(self):
        script = [HANG_UP, OVERLOADED, UNAVAILABLE, UNKNOWN, (502, b"a proxy"), ECHO]
        self.assertEqual(self.send_one(self.serve(script.__getitem__)), ("ok", {"name": "Zoë"}))
        [copy] = set(self.copies)
        self.assertTrue(copy.key)
        self.assertAlmostEqual(int(copy.time) / 1000, time.time(), delta=PATIENCE_S)

    def test_a_slow_copy_is_hedged_to_another_node_and_still_counts(self):
        hedged = threading.Event()

        def reply_to(number):
            if number == 0:
                return hedged.wait(PATIENCE_S) and ECHO
            hedged.set()
            return UNAVAILABLE

        self.assertEqual(self.send_one(self.serve(reply_to, nodes=2))[0], "ok")
        first, second = self.copies[:2]
        self.assertNotEqual(first.port, second.port)
        self.assertEqual(first[1:], second[1:])

    def serve_zones(self, zones):
        """Starts a node for each letter, which is its zone. Those of the zones in `self.silent` answer nothing."""
        self.silent, self.asked, self.probed = set(), [], []
        test = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self, body):
                eventually("the zone is back", lambda: self.server.zone not in test.silent)
                head = f"HTTP/1.1 200 OK\r\nLedgerline-Zone: {self.server.zone}\r\nContent-Length: {len(body)}\r\n\r\n"
                with contextlib.suppress(OSError):
                    self.wfile.write(head.encode() + body)

            def do_GET(self):
                self.answer(b"ready\n")
                test.probed.append(self.path)

            def do_POST(self):
                test.asked.append((self.headers["Idempotency-Key"], self.server.zone))
                self.answer(self.rfile.read(int(self.headers["Content-Length"])))

        servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in zones]
        for server, zone in zip(servers, zones):
            server.zone = zone
            threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
            self.addCleanup(server.server_close)
            self.addCleanup(server.shutdown)
        self.addCleanup(self.silent.clear)
        return [f"http://127.0.0.1:{server.server_port}" for server in servers]

    def test_a_hedge_leaves_a_silent_zone_which_is_used_again_once_it_answers(self):
        zones = "aaaaaaaab"
        driver = Driver(self, self.language, self.serve_zones(zones), hedge_ms=900)

        def post():
            driver.send("s", {})
            eventually("it is answered", lambda: len(driver.outcomes) == driver.sent)

        for _ in range(30):
            post()
        eventually("every node has told its zone", lambda: self.probed.count("/readyz") >= len(zones))
        post()
        self.silent.add("a")
        earlier = {key for key, _ in self.asked}
        for _ in range(30):
            post()
        # If the live node is slow, a hedge may rightly go to the silent zone.
        later = {key for key, _ in self.asked} - earlier
        ways = ["".join(zone for asked, zone in self.asked if asked == key) for key in later]
        self.assertFalse([way for way in ways if way.startswith("aa")], "a hedge stayed in the silent zone")
        self.assertLessEqual(sum(way.startswith("a") for way in ways), zones.count("a"))
        self.silent.clear()
        self.asked.clear()
        eventually("the zone is asked first", lambda: post() or dict(reversed(self.asked))[self.asked[-1][0]] == "a")

    def test_retries_of_an_overloaded_ledger_keep_to_a_budget(self):
        streams, timeout_s = 40, 4
        driver = Driver(self, self.language, self.serve(lambda _: OVERLOADED), timeout_s=timeout_s)
        for stream in range(streams):
            driver.send(f"s{stream}", {})
        self.assertEqual(len(driver.finish()), streams)
        # The budget, what the requests add to it, and a free copy of each request every second.
        self.assertLessEqual(len(self.copies), 100 + streams * 0.2 + streams * (timeout_s + 1))

    def test_a_spent_budget_delays_a_retry_and_does_not_fail_it(self):
        driver = Driver(self, self.language, self.serve(lambda number: OVERLOADED if number < 200 else ECHO))
        for stream in range(40):
            driver.send(f"s{stream}", {})
        self.assertEqual({kind for kind, _ in driver.finish()}, {"ok"})

    def test_an_event_is_not_applied_only_if_every_copy_was_refused(self):
        self.assertEqual(self.kind_after(OVERLOADED, UNAVAILABLE, FORBIDDEN), "NotApplied")
        for doubt in [HANG_UP, UNKNOWN, (503, b"a proxy")]:
            self.assertEqual(self.kind_after(doubt, UNAVAILABLE, FORBIDDEN), "OutcomeUnknown", doubt)

    def test_an_expired_request_is_unknown_and_is_not_sent_again(self):
        self.assertEqual(self.kind_after(EXPIRED, ECHO), "OutcomeUnknown")

    def test_an_answer_with_too_many_results_is_not_believed(self):
        self.assertEqual(self.kind_after((200, b"{}\n{}\n")), "OutcomeUnknown")

    def test_a_timeout_is_unknown_only_if_a_node_may_have_the_request(self):
        with socket.socket() as node:
            node.bind(("127.0.0.1", 0))
            urls = [f"http://127.0.0.1:{node.getsockname()[1]}"]
            # The deadline can fall while a copy is connecting, which is a doubt too. So one refusal must do.
            driver = Driver(self, self.language, urls, timeout_s=2, batches_in_flight=8)
            # On a busy machine, a cold Java spends the whole timeout on its first connection.
            for _ in range(3):
                driver.send("first", {})
                eventually("it has an outcome", lambda: len(driver.outcomes) == driver.sent)
            for stream in "abcdefgh":
                driver.send(stream, {})
            self.assertIn("NotApplied", [kind for kind, _ in driver.finish()[3:]])
            node.listen()
            self.assertEqual(self.send_one(urls, timeout_s=2)[0], "OutcomeUnknown")

    def test_events_gather_into_bounded_batches_with_a_key_each(self):
        events = [{"n": n} for n in range(5000)] + [{"n": n, "pad": "x" * 400_000} for n in range(8)]
        all_sent = threading.Event()
        driver = Driver(self, self.language, self.serve(lambda _: all_sent.wait(PATIENCE_S) and ECHO))
        driver.send("s", *events)
        all_sent.set()
        self.assertTrue(driver.finish() == [("ok", event) for event in events])
        batches = list({copy.key: copy.body.splitlines() for copy in self.copies}.values())
        self.assertTrue([json.loads(line) for lines in batches for line in lines] == events)
        self.assertEqual(max(map(len, batches)), 1000)
        self.assertLessEqual(max(sum(map(len, lines)) for lines in batches), 1 << 20)

    def test_no_body_exceeds_a_mib_whatever_parts_its_events(self):
        def padded(size, space):
            return b'{%s"pad":"%s"}' % (space, b"x" * (size - 11))

        events = [padded(2048, b" ")] * 1100 + [padded(2048, b"\n")] * 1100 + [padded((1 << 20) - it, b" ") for it in (0, 3, 4)]
        all_sent = threading.Event()
        driver = Driver(self, self.language, self.serve(lambda _: all_sent.wait(PATIENCE_S) and ECHO))
        driver.send_bytes("s", *events)
        all_sent.set()
        self.assertTrue(driver.finish() == [("ok", json.loads(event)) for event in events])
        self.assertEqual(max(len(copy.body) for copy in self.copies), 1 << 20)

    def test_an_event_that_is_no_line_of_text_goes_in_a_frame(self):
        for event in [b"a\nb", b"\0", b"\xff"]:
            driver = Driver(self, self.language, self.serve(lambda _: (200, b'\0\0\0\7{"n":1}')))
            self.assertEqual(driver.send_bytes("s", event).finish(), [("ok", {"n": 1})])
            self.assertEqual(self.copies[0].body, len(event).to_bytes(4, "big") + event)
        driver = Driver(self, self.language, self.serve(lambda _: (200, b"\0\0\0\7{}")))
        self.assertEqual(driver.send_bytes("s", b"\0").finish()[0][0], "OutcomeUnknown")

    def test_the_buffer_holds_no_more_than_its_bytes(self):
        driver = Driver(self, self.language, self.serve(lambda _: time.sleep(0.05) or ECHO), buffer_bytes=40_000)
        outcomes = driver.send("s", *[{"pad": "x" * 10_000}] * 50).finish()
        self.assertEqual({kind for kind, _ in outcomes}, {"ok"})
        self.assertLessEqual(max(len(copy.body) for copy in self.copies), 40_000)


class Python(Replies, unittest.TestCase):
    language = "python"

    def test_an_enum_or_a_decimal_is_looked_up_by_its_value(self):
        name, rank = enum.Enum("Name", {"ADA": "ada"}, type=str), enum.Enum("Rank", {"FIRST": 1}, type=int)
        with Client(self.serve(lambda _: (200, b'{"rows":[]}'))) as client:
            client.find("by_name", name.ADA, rank.FIRST, decimal.Decimal("1E+3"))
        self.assertIn("?value=ada,1,1000&", self.copies[0].path)

    def test_events_and_keys_may_hold_decimals_uuids_times_and_enums(self):
        moment = datetime.datetime(2027, 1, 8, 15, 4, 5, tzinfo=datetime.timezone.utc)
        values = [decimal.Decimal("1.000000000000000001E+3"), uuid.UUID(int=7), moment, enum.Enum("Rank", "FIRST").FIRST]
        expected = ["1000.000000000000001", "00000000-0000-0000-0000-000000000007", "2027-01-08T15:04:05+00:00", 1]
        with Client(self.serve(lambda _: ECHO)) as client:
            self.assertEqual(client.send("s", {"values": values}).result(PATIENCE_S), {"values": expected})
            self.assertEqual(client.read(("t", values)), [{"table": "t", "key": expected}])
            for unclear in (moment.replace(tzinfo=None), object()):
                self.assertRaises(TypeError, client.send, "s", {"value": unclear})


class Java(Replies, unittest.TestCase):
    language = "java"

    @mock.patch.dict(os.environ, JAVA_TOOL_OPTIONS="-Djdk.httpclient.enableAllMethodRetry=true")
    def test_a_refusal_of_what_the_jdk_resends_by_itself_leaves_the_doubt(self):
        self.assertEqual(self.kind_after(HANG_UP, FORBIDDEN), "OutcomeUnknown")
        self.assertEqual(self.kind_after(OVERLOADED, FORBIDDEN), "NotApplied")

    @mock.patch.dict(os.environ, JAVA_TOOL_OPTIONS="-Djdk.httpclient.enableAllMethodRetry=true")
    def test_a_node_that_dies_with_the_request_leaves_a_doubt_though_the_jdk_resends_it(self):
        with socket.create_server(("127.0.0.1", 0)) as node:
            node.settimeout(PATIENCE_S)
            driver = Driver(self, self.language, [f"http://127.0.0.1:{node.getsockname()[1]}"], timeout_s=8).send("s", {})
            connection, request = node.accept()[0], b""
        with connection:
            while not request.endswith(b"{}\n") and (more := connection.recv(4096)):
                request += more
        self.assertEqual(driver.finish()[0][0], "OutcomeUnknown")
