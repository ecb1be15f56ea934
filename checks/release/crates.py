"""Reads what Cargo has made, for run.sh.

    crates.py includes CRATE...    fails if a packaged crate's src/ includes a file that it lacks
    crates.py externs NAME...      turns Cargo's messages into rustc's options for those libraries
"""

import json
import posixpath
import re
import sys
import tarfile

INCLUDE = re.compile(r'(?:include(?:_str|_bytes)?!\(\s*|#\[path = )"([^"]+)"')
FOR_TESTS = re.compile(r"^#\[cfg\((?:doc)?test\)]\nmod \w+ \{$.*?^}", re.M | re.S)


def includes(crates: list[str]) -> None:
    for crate in crates:
        with tarfile.open(crate) as archive:
            files = {it.name: content.read() for it in archive if (content := archive.extractfile(it))}
        for name, text in files.items():
            if re.fullmatch(r"[^/]+/src/.*\.rs", name):
                for path in INCLUDE.findall(FOR_TESTS.sub("", text.decode())):
                    if posixpath.normpath(posixpath.join(name, "..", path)) not in files:
                        sys.exit(f"{name} includes {path}, which is outside its crate.")
    print(f"{len(crates)} crates hold every file that they include.")


def externs(names: list[str]) -> None:
    for message in map(json.loads, sys.stdin):
        for path in message.get("linked_paths", []):
            print(f"-L{path}")
        # Build scripts and macros get unoptimised copies of their own.
        if message["reason"] == "compiler-artifact" and message["profile"]["opt_level"] != "0":
            name, file = message["target"]["name"], message["filenames"][0]
            if name in names and file.endswith(".rlib"):
                print(f"--extern={name}={file}\n-Ldependency={posixpath.dirname(file)}")


if __name__ == "__main__":
    (includes if sys.argv[1] == "includes" else externs)(sys.argv[2:])
