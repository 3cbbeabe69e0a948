"""Symbols of a plug-in's libraries that the worker never binds."""

from model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from symbol_conflicts import compute_first_value

from .support import assert_promise, known_issue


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
