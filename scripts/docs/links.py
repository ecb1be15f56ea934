"""Fails if any file of the repository points to a page, a file or a heading that does not exist.

It checks the links in Markdown, and in every file the paths of pages, as error messages and alerts name them.
"""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILT = {"target", "dist", "node_modules", "__pycache__"}
FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")
# A page's path, perhaps after one of its headings in quotes.
MENTION = re.compile(
    r'(?:"([A-Z][\w ,\'-]*)" in |(?<![\w/.-]))(?:\.\./)*((?:docs|journal|tools|crates|checks)/[\w/.-]+\.md)(?:#([\w-]+))?'
)


def files() -> Iterator[Path]:
    for folder, folders, names in os.walk(ROOT):
        folders[:] = sorted(it for it in folders if it not in BUILT and (it == ".github" or not it.startswith(".")))
        yield from (Path(folder, name) for name in sorted(names))


def anchor_of(heading: str) -> str:
    """The anchor that a git host gives a heading. The strict build checks the site's own."""
    text = re.sub(r"\]\([^)]*\)", "", heading)
    return re.sub(r"[^\w -]", "", text.strip().lower()).replace(" ", "-")


@cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", FENCED.sub("", page.read_text(encoding="utf-8")), re.MULTILINE)
    counts = Counter(map(anchor_of, headings))
    return {f"{anchor}-{n}" if n else anchor for anchor, count in counts.items() for n in range(count)}


def exists(target: Path, anchor: str | None) -> bool:
    if anchor and target.is_dir():
        target /= "README.md"
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def dead_in(file: Path) -> Iterator[str]:
    text = file.read_text(encoding="utf-8", errors="replace")
    if file.suffix == ".md":
        for link in LINK.finditer(CODE.sub("", FENCED.sub("", text))):
            if not exists(file.parent / link[1] if link[1] else file, link[2]):
                yield link[0][2:-1]
        text = LINK.sub("]", text)
    # Rust's strings escape their quotes, and continue over lines.
    for mention in MENTION.finditer(re.sub(r"\\\n\s*", "", text).replace('\\"', '"')):
        heading, path, anchor = mention.groups()
        if not exists(ROOT / path, anchor_of(heading) if heading else anchor):
            yield mention[0]


if __name__ == "__main__":
    dead = [f"{file.relative_to(ROOT)}: there is no {target}" for file in files() for target in dead_in(file)]
    sys.exit("\n".join(dead) or None)
