"""The console says that any role will do. With a `metrics` token it says that the node does not answer, and never asks again.

`poll` in crates/server/console/main.js handles 401 and not 403. The control signs in with the role `read`.
"""

from browser import Browser
from rig import IS_CONTROL, Rig, eventually, until, verdict

with Rig() as rig:
    tokens = rig.serve_with_tokens(["metrics", "read"])
    page = Browser(rig)
    eventually(lambda: page.shows("login"), "the console asks for a token")
    page.submit("login", token=tokens["read" if IS_CONTROL else "metrics"])
    page.run("window.isOld = true; location.reload()")
    eventually(lambda: page.run("!window.isOld && document.readyState == 'complete'"), "the page has reloaded")
    is_usable = until(lambda: page.shows("login") or page.shows("ledger"), 10)
    says = page.text("verdict")
    verdict(not is_usable and "does not answer" in says, f"after a reload the page says {says!r}; usable: {is_usable}")
