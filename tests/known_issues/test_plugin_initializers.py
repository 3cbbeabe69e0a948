"""The dynamic linker runs a plug-in's initializers before the worker binds its symbols."""

import pytest
from harness import Client, read_state
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import assert_promise, known_issue

HEADERS = {
    "initializer": """
double gamma(double height) { return 7; }
static volatile double value = 10;
__attribute__((constructor)) static void compute_value(void) { value = gamma(value); }
static double get_value(void) { return value; }
""",
    "variable_without_value": """
void tzset(void);
int daylight;
static double get_value(void) { daylight = 7; setenv("TZ", "CET-1", 1); tzset(); return daylight; }
""",
}


@known_issue("wrong-27")
@pytest.mark.parametrize("form", HEADERS)
def test_libc_replaces_no_symbol_of_plugin(
    model_environment, model_directory, make_job, tmp_path, form
):
    compile_slab_plugin(model_directory, "state[0] = get_value();", header=HEADERS[form])
    client = Client(environment=model_environment)
    client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", cwd=tmp_path)
    value = read_state(tmp_path / "raw/slice_00000.f64")[0]
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")
