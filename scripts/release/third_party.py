"""Prints the licences of everything that goes into a release's binary, each text once."""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

FEATURES = ["--locked", "--features", "ledgerline-cli/vendored-openssl"]
LICENCE_FILE = re.compile(r"(licen[cs]e|unlicense|copying|copyright|notice)(?!.*\.(rs|c|h|py|sh|pl|pm)$)", re.I)
OPENING = """\
The ledgerline binary is built from these packages, and its console includes uPlot.
Some bundle C or C++ libraries, such as RocksDB, librdkafka, OpenSSL, AWS-LC, LZ4 and Zstandard.
Every licence file in them follows the list, also those of parts that are not compiled in.
Where there is a choice of licences, Ledgerline takes a permissive one.
"""


def cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, *FEATURES], encoding="utf-8")


def main() -> None:
    # Build dependencies count too, because OpenSSL's source comes as one.
    tree = cargo("tree", "--package", "ledgerline-cli", "--edges", "normal,build", "--prefix", "none")
    used = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = json.loads(cargo("metadata", "--format-version", "1", "--filter-platform", "host-tuple"))
    holders: dict[bytes, list[str]] = defaultdict(list)
    holders[Path("crates/server/console/uplot/LICENSE").read_bytes()].append("uPlot")
    write = sys.stdout.buffer.write
    write(f"{OPENING}\n".encode())
    for package in metadata["packages"]:
        name, version = package["name"], package["version"]
        if package["source"] is None or (name, f"v{version}") not in used:
            continue
        authors = "".join(f"; {author}" for author in package["authors"])
        write(f"{name} {version}: {package['license']}{authors}\n".encode())
        folder = Path(package["manifest_path"]).parent
        for file in sorted(folder.rglob("*")):
            if LICENCE_FILE.match(file.name) and file.is_file():
                holders[file.read_bytes()].append(f"{name} {version}: {file.relative_to(folder)}")
    for text, names in holders.items():
        write("\n".join(["", "=" * 100, *names, "-" * 100, ""]).encode() + text)


if __name__ == "__main__":
    main()
