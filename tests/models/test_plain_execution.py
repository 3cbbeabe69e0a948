"""A bundled model sees the programs, packages and files that it sees without a bundle."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest
from support.flux_model import read_values
from support.harness import Client, write_job
from support.isolation import parametrize_isolation
from support.model_builders import SLAB_JOB, declare_files, write_script, write_slab_python_model

SITE_PATH = f"lib/python3.{sys.version_info.minor}/site-packages"


def write_file(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def compare_with_plain_execution(
    directory: Path, environment: dict[str, object], header: str, source: str = "slab.model.py"
) -> float:
    """`header` defines VALUE, which this function returns."""
    write_slab_python_model(directory, "heat[0] = VALUE", header=f"{header}\nprint(VALUE)")
    variables = os.environ | {name: str(value) for name, value in environment.items()}
    command = [variables["PARAREAL_PYTHON"], "-B", directory / "slab.model.py"]
    expected_value = float(subprocess.check_output(command, env=variables))
    job = SLAB_JOB | {"model": {"source": str(directory / source)}}
    job_path = write_job(directory.with_name("job.toml"), **job)
    Client(environment=environment).run("serial", job_path, "--raw", directory.with_name("raw"))
    assert read_values(directory.with_name("raw"))[-1] == expected_value
    return expected_value


@pytest.fixture
def isolation() -> str:
    return "none" if os.environ.get("PARAREAL_NO_ISOLATION") == "1" else "namespace"


@pytest.fixture
def environment(model_environment: dict[str, object], tmp_path: Path) -> dict[str, object]:
    cache_directory = os.environ.get("PARAREAL_CACHE_DIRECTORY", Path.home() / ".cache/parareal")
    home = {"HOME": tmp_path / "home", "PARAREAL_CACHE_DIRECTORY": cache_directory}
    return model_environment | home


@parametrize_isolation
@pytest.mark.parametrize("seed", range(3))
def test_programs_come_from_the_directories_that_the_shell_selects(
    environment: dict[str, object], model_directory: Path, tmp_path: Path, seed: int
) -> None:
    generator = random.Random(seed)
    names = ["factor", "regrid", "solve", "split", "interpreter"]  # /usr/bin has two of them.
    directories = [tmp_path / f"bin-{index}" for index in range(4)]
    for name in names:
        for index in generator.sample(range(4), 2):
            write_script(directories[index] / name, f"echo {index + 1}")
    write_file(model_directory / "slab.d/script", "#!/usr/bin/env interpreter\n")
    (model_directory / "slab.d/script").chmod(0o755)
    declare_files(model_directory, programs=generator.sample(names[:-1], 4))
    environment["PATH"] = ":".join([*map(str, directories), "/usr/bin", "/bin"])
    header = f"programs = [*{names[:-1]}, DIRECTORY / 'slab.d/script']\n"
    header += "VALUE = int(''.join(subprocess.getoutput(str(name)) for name in programs))"
    compare_with_plain_execution(model_directory, environment, header)


@pytest.mark.parametrize("seed", range(4))
def test_linked_directory_has_all_its_files(
    environment: dict[str, object], model_directory: Path, seed: int
) -> None:
    generator = random.Random(seed)
    paths = [f"{directory}/{name}.txt" for directory in ("a", "a/b", "c") for name in "xy"]
    for index, path in enumerate(paths):
        write_file(model_directory / path, str(2**index))
    (model_directory / "slab.d").mkdir()
    (model_directory / "slab.d/data").symlink_to(["../a", "../a/b", "../c", ".."][seed])
    (model_directory / "a/b/other").symlink_to("../../c")
    declare_files(model_directory, paths=[generator.choice(paths[2:4]), paths[4]])
    header = (
        "import glob\npatterns = [str(DIRECTORY / 'slab.d/data') + n * '/*' for n in range(4)]\n"
    )
    header += "paths = [path for pattern in patterns for path in glob.glob(pattern + '/*.txt')]\n"
    header += "VALUE = sum(int(open(path).read()) for path in paths)"
    assert compare_with_plain_execution(model_directory, environment, header) > 0


@pytest.mark.parametrize("importer", ["declaration", "installed package", "PYTHONPATH"])
def test_local_module_precedes_an_installed_one_without_an_import_statement(
    environment: dict[str, object], model_directory: Path, tmp_path: Path, importer: str
) -> None:
    site_directory = tmp_path / "home/.local" / SITE_PATH
    write_file(site_directory / "physics/__init__.py", "VALUE = 1")
    write_file(site_directory / "framework.py", "from physics import VALUE")
    local_directory = model_directory / ("src" if importer == "PYTHONPATH" else "")
    write_file(local_directory / "physics/__init__.py", "VALUE = 2")
    header = "from framework import VALUE"
    if importer == "declaration":
        declare_files(model_directory, python_packages=["physics"])
        header = "VALUE = __import__('physics').VALUE"
    elif importer == "PYTHONPATH":
        declare_files(model_directory, variables={"PYTHONPATH": "/model/src"})
        environment["PYTHONPATH"] = local_directory
    assert compare_with_plain_execution(model_directory, environment, header) == 2


@parametrize_isolation
def test_declared_variable_names_the_model_layer_at_each_isolation_level(
    environment: dict[str, object], model_directory: Path
) -> None:
    write_file(model_directory / "slab.d/value", "3")
    value = "/models:/model/slab.d/value:/opt/model"
    declare_files(model_directory, variables={"TABLES": value})
    environment["TABLES"] = value.replace("/model/", f"{model_directory}/")
    header = "first, path, last = os.environ['TABLES'].split(':')\n"
    header += "VALUE = int(open(path).read()) * ((first, last) == ('/models', '/opt/model'))"
    assert compare_with_plain_execution(model_directory, environment, header) == 3


def test_each_interpreter_imports_its_own_packages(
    environment: dict[str, object], model_directory: Path, tmp_path: Path
) -> None:
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    numpy_directory = Path(__import__("numpy").__file__).parent
    (tmp_path / "venv" / SITE_PATH / "numpy").symlink_to(numpy_directory)
    write_file(tmp_path / "venv" / SITE_PATH / "physics.py", "VALUE = 2")
    write_file(tmp_path / "home/.local" / SITE_PATH / "physics.py", "VALUE = 1")
    script_path = model_directory / "plot.py"
    write_file(script_path, f"#!{sys.executable}\nimport physics\nprint(physics.VALUE)\n")
    script_path.chmod(0o755)
    environment["PARAREAL_PYTHON"] = tmp_path / "venv/bin/python"
    header = "import physics\n"
    header += "VALUE = 10 * physics.VALUE + int(subprocess.check_output(DIRECTORY / 'plot.py'))"
    assert compare_with_plain_execution(model_directory, environment, header, source="") == 21


def test_editable_installation_bundles_no_unrelated_module(
    environment: dict[str, object], model_directory: Path, tmp_path: Path
) -> None:
    write_file(tmp_path / "home/.local" / SITE_PATH / "project.pth", f"{model_directory}\n")
    write_slab_python_model(model_directory, "heat[0] = 1")
    client, bundles = Client(environment=environment), []
    for title in ("first", "second"):
        write_file(model_directory / "plot_results.py", f"print({title!r})")
        bundles.append(client.read_json("model", "bundle", model_directory / "slab.model.py"))
    assert bundles[0]["model_bundle"] == bundles[1]["model_bundle"]
