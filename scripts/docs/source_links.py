"""A hook for mkdocs that keeps links to the rest of the repository from being dead in the site.

Pages link there by relative paths, which work on a git host. The site gets a page for each linked
source file. A link to a folder, or to Markdown with links of its own, becomes its text and its path.
"""

import posixpath
import re
from pathlib import Path

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files, InclusionLevel
from mkdocs.structure.pages import Page

ROOT = Path(__file__).resolve().parents[2]
LINK = re.compile(r"\[((?:[^\[\]`]|`[^`]*`)+)\]\((\.\./[^)#]*)(?:#[^)]*)?\)")


def outside_path(page: File, link: str) -> str | None:
    path = posixpath.normpath(posixpath.join("docs", posixpath.dirname(page.src_uri), link))
    return None if path.startswith("docs/") else path


def copy_of(path: str) -> str | None:
    return f"source/{path}.md" if (ROOT / path).is_file() and not path.endswith(".md") else None


def on_files(files: Files, config: MkDocsConfig) -> Files:
    pages = files.documentation_pages()
    linked = {outside_path(page, link[2]) for page in pages for link in LINK.finditer(page.content_string)}
    for path in sorted(filter(None, linked)):
        if copy := copy_of(path):
            code = f"``````{Path(path).suffix[1:]}\n{(ROOT / path).read_text(encoding='utf-8')}\n``````"
            text = f"---\nsearch: {{exclude: true}}\nhide: [navigation, toc]\n---\n# {path}\n\n{code}\n"
            files.append(File.generated(config, copy, content=text, inclusion=InclusionLevel.NOT_IN_NAV))
    return files


def on_page_markdown(markdown: str, page: Page, config: MkDocsConfig, files: Files) -> str:
    def rewrite(link: re.Match[str]) -> str:
        text, path = link[1], outside_path(page.file, link[2])
        if path is None:
            return link[0]
        if copy := copy_of(path):
            return f"[{text}]({'../' * page.file.src_uri.count('/')}{copy})"
        return f"`{path}`" if text.strip("`/") == path else f"{text} (`{path}`)"

    if page.file.src_uri.startswith("source/"):
        return markdown
    # Markdown knows none of rustdoc's attributes, such as `no_run`.
    return re.sub(r"^```rust,\w+$", "```rust", LINK.sub(rewrite, markdown), flags=re.MULTILINE)
