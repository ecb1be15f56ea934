"""Drives headless Chromium through its debugging pipe."""

import json
import subprocess

from rig import PORT, need

FLAGS = "--headless --no-sandbox --disable-gpu --disable-dev-shm-usage --disable-background-networking"


class Browser:
    def __init__(self, rig):
        "Opens the console of the first node."
        # Chromium reads commands from descriptor 3, and answers on 4.
        command = f'exec chromium {FLAGS} --remote-debugging-pipe --user-data-dir="$0" 3<&0 4>&1 </dev/null &>"$0.log"'
        self.process = subprocess.Popen(
            ["bash", "-c", command, rig.dir / "browser"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        rig.running["browser"], self.unread, self.count = self.process, b"", 0
        target = self.call("Target.createTarget", url=f"http://127.0.0.1:{PORT}/")["targetId"]
        self.session = self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]

    def call(self, method, session=None, **params):
        self.count += 1
        request = {"id": self.count, "method": method, "params": params} | ({"sessionId": session} if session else {})
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += need(self.process.stdout.read(1 << 16), "the browser ended")
            text, self.unread = self.unread.split(b"\0", 1)
            if (message := json.loads(text)).get("id") == self.count:
                return message.get("result", {})

    def run(self, script):
        answer = self.call("Runtime.evaluate", self.session, expression=script, returnByValue=True)
        return answer.get("result", {}).get("value")

    def text(self, id):
        return self.run(f"document.getElementById('{id}').innerText") or ""

    def shows(self, id):
        return self.run(f"document.getElementById('{id}').checkVisibility()") is True

    def submit(self, form, **fields):
        for id, value in fields.items():
            self.run(f"document.getElementById('{id}').value = {json.dumps(value)}")
        self.run(f"document.getElementById('{form}').requestSubmit()")
