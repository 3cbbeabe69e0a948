"""docs/internals/invariants.md against the layers and sources of src/protocol."""

import re

from support.harness import REPOSITORY

PROTOCOL_DIRECTORY = REPOSITORY / "src/protocol"


def test_each_layer_is_listed_with_existing_checks():
    page = (REPOSITORY / "docs/internals/invariants.md").read_text()
    layers = []
    for layer, reference in re.findall(r"(?m)^\| (?:`(\w+)`:[^|]*)?\|.*\| (?:`(\S+)` )?\|$", page):
        if layer:
            layers.append(layer)
        directory = PROTOCOL_DIRECTORY / layers[-1]
        if reference.endswith(".cpp"):
            assert "CHECK(" in (directory / reference).read_text(), reference
        elif reference:
            tests = "".join(path.read_text() for path in directory.glob("*_test.cpp"))
            assert reference in tests
    build_file = (PROTOCOL_DIRECTORY / "CMakeLists.txt").read_text()
    assert layers == re.search(r"LAYERS([a-z_\s]+)", build_file)[1].split()
