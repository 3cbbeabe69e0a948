"""README.md and the markers in this directory name the same issues."""

import re
from pathlib import Path

from support.harness import REPOSITORY


def test_readme_lists_exactly_the_marked_issues():
    section = (
        (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    )
    tested_ids, untested_ids = (
        re.findall(r"(?m)^\| ([a-z]+-\d+) \|", table)
        for table in section.split("These have no test")
    )
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    marked_ids = set(re.findall(r'(?m)^@known_issue\("(.+?)"', sources))
    assert sorted(tested_ids) == sorted(marked_ids)
    assert not marked_ids & set(untested_ids)
