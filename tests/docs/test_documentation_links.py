"""Every relative link in the Markdown files names an existing file and heading."""

import re

from support.harness import REPOSITORY

CODE_BLOCK = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")


def list_anchors(path):
    """Returns the anchors that GitHub derives from the headings."""
    headings = HEADING.findall(CODE_BLOCK.sub("", path.read_text()))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(path):
    text = CODE_SPAN.sub("", CODE_BLOCK.sub("", path.read_text()))
    for link in RELATIVE_LINK.findall(text):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def test_missing_files_and_anchors_are_reported(tmp_path):
    path = tmp_path / "page.md"
    path.write_text(
        "# The `[scheme]` table\n```sh\n# comment\n```\n"
        "[`a`](#the-scheme-table) [b](page.md#comment) [c](absent.md) `f[0](x)`\n"
    )
    assert list(find_broken_links(path)) == ["page.md#comment", "absent.md"]


def test_relative_links_resolve():
    paths = list(REPOSITORY.glob("*.md"))
    for directory in ("docs", "journal", "tests"):
        paths += (REPOSITORY / directory).rglob("*.md")
    assert [f"{path}: {link}" for path in paths for link in find_broken_links(path)] == []
