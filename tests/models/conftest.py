"""The isolation of the models of model_environment."""

import pytest
from support.isolation import NAMESPACE_ERROR

# Their models signal to the tests through no file or process ID, so a sandbox hides nothing.
SANDBOXED_MODULE_NAMES = {
    "test_earlier_bundles",
    "test_false_bounds",
    "test_gang_rounding_mode",
    "test_initial_files",
    "test_models_before_slots",
    "test_plugin_symbols",
    "test_result_labels",
    "test_slow_validation",
    "test_tile_crashes",
}


@pytest.fixture
def isolation(request: pytest.FixtureRequest) -> str:
    is_sandboxed = NAMESPACE_ERROR is None and request.path.stem in SANDBOXED_MODULE_NAMES
    return "namespace" if is_sandboxed else "none"
