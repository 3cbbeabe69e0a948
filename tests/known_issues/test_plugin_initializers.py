"""Symbols of a plug-in that are not bound to its own definitions."""

import pytest
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from support.scenarios import assert_promise, known_issue
from support.symbol_conflicts import compile_plugin_with_library, compute_first_value


@known_issue("wrong-27")
@pytest.mark.parametrize("call", ["tzset()", "localtime(&(long){0})"])
def test_libc_replaces_no_variable_without_value(
    model_environment, model_directory, make_job, tmp_path, call
):
    fine_body = f'daylight = 7; setenv("TZ", "CET-1", 1); {call}; state[0] = daylight;'
    header = "void tzset(void), *localtime(long*); int daylight;"
    compile_slab_plugin(model_directory, fine_body, header=header)
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")


@known_issue("wrong-27")
def test_client_uses_operator_new_of_plugin(model_environment, model_directory, make_job, tmp_path):
    header = """
#include <cstdlib>
static int allocation_count = 0;
void* operator new(std::size_t size_bytes) { ++allocation_count; return std::malloc(size_bytes); }
void operator delete(void* address) noexcept { std::free(address); }
"""
    body = "operator delete(operator new(8)); return allocation_count > 0 ? 7 : 0;"
    compile_plugin_with_library(model_directory, tmp_path, header, body)
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")


@known_issue("wrong-27")
def test_opened_library_without_start_files_uses_its_variable(
    model_environment, model_directory, make_job, tmp_path
):
    source = "double step = 7; double get_value(void) { return step; }"
    compile_library(library_path := tmp_path / "module.so", source, "-nostartfiles")
    symbol = f'dlsym(dlopen("{library_path}", RTLD_NOW), "get_value")'
    fine_body = f"state[0] = ((double (*)(void)){symbol})();"
    compile_slab_plugin(model_directory, fine_body, header="#include <dlfcn.h>")
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")


@known_issue("wrong-27")
def test_own_init_function_calls_function_of_its_library(
    model_environment, model_directory, make_job, tmp_path
):
    header = """
double gamma(double height) { return 7; }
static double lapse_rate;
void set_up(void) { lapse_rate = gamma(10); }
"""
    options = ["-fno-builtin", "-Wl,-init,set_up"]
    compile_slab_plugin(model_directory, "state[0] = lapse_rate;", header=header, options=options)
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")


@known_issue("wrong-27")
@pytest.mark.parametrize("declaration", ["int ffs(int index)", "double y0(double height)"])
def test_library_calls_function_of_plugin_with_name_in_libc(
    model_environment, model_directory, make_job, tmp_path, declaration
):
    name = declaration.split("(")[0].split()[1]
    source = f"{declaration}; double get_value(void) {{ return {name}(1); }}"
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin", "-lm")
    header = f"{declaration} {{ return 7; }} double get_value(void);"
    options = ["-fno-builtin", "-xnone", library_path]
    compile_slab_plugin(model_directory, "state[0] = get_value();", header=header, options=options)
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")


@known_issue("wrong-27")
def test_static_pointer_of_library_points_to_variable_of_plugin(
    model_environment, model_directory, make_job, tmp_path
):
    source = """
extern double y0;
double* volatile parameter = &y0;
double get_value(void) { return *parameter; }
"""
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin", "-lm")
    header = "double y0 = 7, get_value(void);"
    options = ["-fno-builtin", "-xnone", library_path]
    compile_slab_plugin(model_directory, "state[0] = get_value();", header=header, options=options)
    value = compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)
    assert_promise(value == 7, f"the plug-in computed {value=}; expected 7")
