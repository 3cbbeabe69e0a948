"""docs/known-issues.md and the markers in this directory name the same issues."""

import re
from pathlib import Path

from support.harness import REPOSITORY

ISSUE_PAGE_PATH = REPOSITORY / "docs/known-issues.md"


def find_issue_ids(markdown: str) -> set[str]:
    return set(re.findall(r"(?m)^\| ([a-z]+-\d+) \|", markdown))


def test_page_lists_exactly_the_marked_issues() -> None:
    tested_ids, untested_ids = map(
        find_issue_ids, ISSUE_PAGE_PATH.read_text().split("\n## Without a test\n")
    )
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    marked_ids = set(re.findall(r'(?m)^@known_issue\("(.+?)"', sources))
    assert tested_ids == marked_ids
    assert not marked_ids & untested_ids


def test_readme_names_exactly_the_open_losses_and_wrong_answers() -> None:
    listed_ids = find_issue_ids(ISSUE_PAGE_PATH.read_text())
    expected_ids = {issue_id for issue_id in listed_ids if issue_id.startswith(("loss-", "wrong-"))}
    readme = (REPOSITORY / "README.md").read_text()
    assert set(re.findall(r"\b(?:loss|wrong)-\d+", readme)) == expected_ids
