"""Symbols of a plug-in that the worker never binds."""

from model_builders import SLAB_JOB, compile_slab_plugin
from symbol_conflicts import compute_first_value

from .support import assert_promise, known_issue


@known_issue("wrong-27")
def test_libc_replaces_no_variable_without_value(
    model_environment, model_directory, make_job, tmp_path
):
    fine_body = 'daylight = 7; setenv("TZ", "CET-1", 1); tzset(); state[0] = daylight;'
    compile_slab_plugin(model_directory, fine_body, header="void tzset(void); int daylight;")
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")
