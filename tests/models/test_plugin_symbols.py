"""A plug-in uses its own symbols, or is refused with the name that libc would replace."""

import subprocess

import pytest
from support.harness import Client, read_state
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin, declare_files

# The name, the definitions of a C++ library, and the body of its get_value, which must return 7.
CONFLICTS = {
    "variable": ("daylight", "int daylight = 7;", "return daylight;"),
    "dynamic_initializer": ("timezone", "int hours = 7, timezone = hours;", "return timezone;"),
    "inline_variable": ("step", "inline double step = 7;", "return step;"),
    "thread_local_variable": ("step", "__thread double step = 7;", "return step;"),
    "other_size": ("optind", "double optind = 7;", "return optind;"),
    "variable_that_libc_writes": (
        "daylight",
        'extern "C" void tzset(); int daylight;',
        "daylight = 7; tzset(); return daylight;",
    ),
    "weak_function": (
        "gamma",
        'extern "C" [[gnu::weak]] double gamma(double) { return 7; } double height = 10;',
        "return gamma(height);",
    ),
    "call_in_initializer": (
        "gamma",
        'extern "C" double gamma(double) { return 7; } double height = 10, value = gamma(height);',
        "return value;",
    ),
    "function_table": (
        "step",
        'extern "C" int step() { return 7; } int (*steps[])() = {step};',
        "return steps[0]();",
    ),
    "indirect_function": (
        "step",
        'extern "C" [[gnu::target_clones("avx2", "default")]] double step() { return 7; }',
        "return step();",
    ),
}
# The service's executables have these names, but a host does not.
SERVICE_NAMES = {
    "zlib": ("double compress = 7;", "return compress;"),
    "operator_new": (
        "#include <cstdlib>\n"
        "int count; void* operator new(size_t n) { ++count; return malloc(n); }",
        "free(operator new(8)); return count > 0 ? 7 : 0;",
    ),
    "libstdcxx": (
        "#include <sstream>",
        'double value = 1; std::istringstream("7") >> value; return value;',
    ),
}


@pytest.fixture
def evaluate_in_plugin(model_environment, model_directory, make_job, tmp_path):
    def evaluate_expression(header, expression, *options):
        """Returns its value, or the message of the refusal."""
        options = ["-fno-builtin", "-xnone", *options]
        compile_slab_plugin(model_directory, f"state[0] = {expression};", "", header, "", options)
        arguments = ["serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw"]
        process = Client(environment=model_environment).run(*arguments, exit_code=None)
        assert process.returncode in (0, 2), process.stderr
        return process.stderr if process.returncode else read_state(min(tmp_path.glob("raw/*")))[0]

    return evaluate_expression


@pytest.fixture
def evaluate_in_library(evaluate_in_plugin, tmp_path):
    def evaluate_body(header, body, *options):
        path = tmp_path / "libocean.so"
        source = f'{header}\nextern "C" double get_value() {{ {body} }}'
        command = ["c++", "-std=c++17", "-shared", "-fPIC", "-xc++", "-", "-o", path, *options]
        subprocess.run(command, input=source, text=True, check=True)
        return evaluate_in_plugin("double get_value(void);", "get_value()", path)

    return evaluate_body


@pytest.mark.parametrize(("name", "header", "body"), CONFLICTS.values(), ids=CONFLICTS)
def test_conflict_is_refused_by_name(evaluate_in_library, tmp_path, name, header, body):
    assert f"'{name}' of libocean.so" in evaluate_in_library(header, body)
    (tmp_path / "exports").write_text("{ global: get_value; local: *; };")
    assert evaluate_in_library(header, body, f"-Wl,--version-script={tmp_path}/exports") == 7


@pytest.mark.parametrize(("header", "body"), SERVICE_NAMES.values(), ids=SERVICE_NAMES)
def test_service_replaces_no_symbol(evaluate_in_library, header, body):
    assert evaluate_in_library(header, body, "-static-libstdc++") == 7


@pytest.mark.parametrize("option", ["-nostartfiles", "-Wl,-init,set_up", "-fno-plt"])
def test_linker_option_hides_no_conflict(evaluate_in_plugin, option):
    header = "double gamma(double height) { return 7; } void set_up(void) {}"
    assert "'gamma' of slab.so" in evaluate_in_plugin(header, "gamma(10)", option)


@pytest.mark.parametrize(
    ("name", "definition", "declaration", "expression"),
    [
        ("ffs", "int ffs(int index) { return 7; }", "int ffs(int);", "ffs(1)"),
        ("y0", "double y0(double height) { return 7; }", "double y0(double);", "y0(1)"),
        ("y0", "double y0 = 7;", "extern double y0; double* volatile pointer = &y0;", "*pointer"),
    ],
)
def test_use_by_another_library_is_refused(
    evaluate_in_plugin, tmp_path, name, definition, declaration, expression
):
    source = f"{declaration} double get_value(void) {{ return {expression}; }}"
    compile_library(path := tmp_path / "libocean.so", source, "-fno-builtin", "-lm")
    header = f"{definition} double get_value(void);"
    assert f"'{name}' of slab.so" in evaluate_in_plugin(header, "get_value()", path)


def test_conflict_in_an_opened_library_is_refused(evaluate_in_plugin, model_directory):
    (model_directory / "slab.d").mkdir()
    source = "double step = 7; double get_value(void) { return step; }"
    compile_library(model_directory / "slab.d/module.so", source, "-nostartfiles")
    symbol = 'dlsym(dlopen("$ORIGIN/slab.d/module.so", RTLD_NOW), "get_value")'
    message = evaluate_in_plugin("#include <dlfcn.h>", f"((double (*)(void)){symbol})()")
    assert "'step' of module.so" in message


@pytest.mark.parametrize("declared_path", ["installed/module.so", "installed/", "link"])
def test_conflict_in_a_library_with_a_declared_absolute_path_is_refused(
    evaluate_in_plugin, model_directory, tmp_path, declared_path
):
    (path := tmp_path / "installed/module.so").parent.mkdir()
    (tmp_path / "link").symlink_to(path.parent)
    compile_library(path, "double step = 7; double get_value(void) { return step; }")
    declare_files(model_directory, paths=[f"{tmp_path}/{declared_path}"])
    symbol = f'dlsym(dlopen("{path}", RTLD_NOW), "get_value")'
    message = evaluate_in_plugin("#include <dlfcn.h>", f"((double (*)(void)){symbol})()")
    assert "'step' of module.so" in str(message)
