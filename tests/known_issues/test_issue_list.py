"""The README, docs/known-issues.md and the markers in this directory name the same issues."""

import re
from pathlib import Path

import pytest
from support.harness import REPOSITORY


def find_issue_ids(markdown: str) -> list[str]:
    return re.findall(r"(?m)^\| ([a-z]+-\d+) \|", markdown)


def read_readme_ids() -> tuple[list[str], list[str]]:
    """Returns the IDs that claim a test, and those of the table of bugs without one."""
    section = (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1]
    tested_text, untested_text = section.split("\n## ")[0].split("\n### Bugs without a test\n")
    return find_issue_ids(tested_text), find_issue_ids(untested_text)


def test_readme_lists_exactly_the_marked_issues() -> None:
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    marked_ids = set(re.findall(r'(?m)^@known_issue\("(.+?)"', sources))
    tested_ids, _ = read_readme_ids()
    assert set(tested_ids) == marked_ids


def test_readme_has_one_row_for_each_issue() -> None:
    tested_ids, untested_ids = read_readme_ids()
    issue_ids = tested_ids + untested_ids
    assert [issue_id for issue_id in issue_ids if issue_ids.count(issue_id) > 1] == []


@pytest.mark.parametrize("page_name", ["README.md", "docs/known-issues.md"])
def test_page_names_only_issues_of_the_readme(page_name: str) -> None:
    tested_ids, untested_ids = read_readme_ids()
    page = (REPOSITORY / page_name).read_text()
    page_ids = set(re.findall(r"\b(?:loss|wrong|input|security|hang|promise|test)-\d+", page))
    assert page_ids
    assert page_ids <= {*tested_ids, *untested_ids}
