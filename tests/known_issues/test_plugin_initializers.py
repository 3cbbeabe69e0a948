"""Symbols of a plug-in that the worker binds after their use by an initializer, or never."""

import pytest
from harness import Client, read_state
from model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from symbol_conflicts import UNBOUND_FORMS, compile_unbound_form, compute_first_value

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


@known_issue("wrong-27")
@pytest.mark.parametrize("form", UNBOUND_FORMS)
def test_libc_replaces_no_symbol_of_linked_library(
    model_environment, model_directory, make_job, tmp_path, form
):
    compile_unbound_form(model_directory, tmp_path, form)
    client = Client(environment=model_environment)
    # A thread-local variable resolves to an arbitrary address, so the model may also crash.
    process = client.run(
        "serial", make_job(**SLAB_JOB), "--raw", "raw", cwd=tmp_path, exit_code=None
    )
    assert_promise(process.returncode == 0, f"serial failed: {process.stderr}")
    value = read_state(tmp_path / "raw/slice_00000.f64")[0]
    assert_promise(value == 7, f"the library computed {value=}; expected 7")


@known_issue("wrong-27")
def test_libc_replaces_no_symbol_of_library_opened_with_dlopen(
    model_environment, model_directory, make_job, tmp_path
):
    library_path = tmp_path / "libocean.so"
    compile_library(library_path, "double step = 7; double get_value(void) { return step; }")
    fine_body = f"""
double (*get_value)(void) = dlsym(dlopen("{library_path}", RTLD_NOW), "get_value");
state[0] = get_value();
"""
    compile_slab_plugin(model_directory, fine_body, header="#include <dlfcn.h>")
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the library computed {value=}; expected 7")
