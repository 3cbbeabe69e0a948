"""The packages, unpacked outside the checkout."""

import re
import shutil
import subprocess

import pytest
from support.harness import BUILD_DIRECTORY, REPOSITORY, TIMEOUT_S
from support.isolation import NAMESPACE_ERROR, UNISOLATED_ENVIRONMENT


def run_command(*arguments, **options):
    process = subprocess.run(
        arguments, capture_output=True, text=True, timeout=TIMEOUT_S, **options
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    return directory


def unpack_tarball(package_directory, directory):
    (tarball,) = package_directory.glob("*.tar.gz")
    shutil.unpack_archive(tarball, directory)
    (prefix,) = directory.glob("parareal-*")
    return prefix.rename(directory / "moved prefix")


def unpack_debian_package(package_directory, directory):
    (package,) = package_directory.glob("*.deb")
    run_command("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root" / "usr"


@pytest.mark.parametrize("unpack", [unpack_tarball, unpack_debian_package])
def test_package_runs_example_jobs(package_directory, tmp_path, unpack):
    prefix = unpack(package_directory, tmp_path)
    environment = {
        "PATH": f"{prefix}/bin:/usr/bin",
        "PYTHONPATH": f"{prefix}/lib/python3/dist-packages",
    }
    environment |= UNISOLATED_ENVIRONMENT if NAMESPACE_ERROR else {}
    jobs = [prefix / f"share/parareal/examples/{name}.toml" for name in ("small_basin", "cooling")]
    arguments = ["run", *jobs, "--nodes", "2", "--output", "results"]
    run_command("parareal", *arguments, cwd=tmp_path, env=environment)
    assert len(list(tmp_path.glob("results/*.nc"))) == 2
    model_directory = prefix / "share/parareal/models/estuary"
    environment |= {
        "PARAREAL_MODEL_DIRECTORY": model_directory,
        "PARAREAL_PYTHON": "/usr/bin/python3",
    }
    arguments = ["run", model_directory / "estuary.toml", "--nodes", "2", "--output", "estuary"]
    run_command("parareal", *arguments, cwd=tmp_path, env=environment)
    assert len(list(tmp_path.glob("estuary/*.nc"))) == 1
    script = "import parareal; print(parareal.__file__)"
    process = run_command("/usr/bin/python3", "-c", script, cwd=tmp_path, env=environment)
    assert process.stdout.startswith(str(prefix))


def test_package_programs_and_python_client_have_the_changelog_version(package_directory, tmp_path):
    prefix = unpack_debian_package(package_directory, tmp_path)
    changelog = (REPOSITORY / "CHANGELOG.md").read_text()
    version = re.search(r"^## (\S+)", changelog, re.MULTILINE)[1]
    assert (package_directory / f"parareal_{version}_amd64.deb").exists()
    for name in ("parareal", "parareald"):
        assert run_command(prefix / "bin" / name, "--version").stdout == f"{name} {version}\n"
    script = "import parareal; print(parareal.__version__)"
    environment = {"PYTHONPATH": prefix / "lib/python3/dist-packages"}
    assert run_command("/usr/bin/python3", "-c", script, env=environment).stdout.strip() == version


def test_daemon_needs_only_glibc(package_directory, tmp_path):
    prefix = unpack_tarball(package_directory, tmp_path)
    lines = run_command("objdump", "-p", prefix / "bin/parareald").stdout.splitlines()
    libraries = {line.split()[1] for line in lines if "NEEDED" in line}
    assert {"libc.so.6"} <= libraries <= {"libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"}


def test_copyright_file_covers_the_static_libraries(package_directory, tmp_path):
    directory = unpack_debian_package(package_directory, tmp_path) / "share/doc/parareal"
    sections = (REPOSITORY / "scripts/packages.txt").read_text().split("\n[")
    (build_section,) = (section for section in sections if section.startswith("build]"))
    shared_libraries = ("libcurl", "libhdf5", "libnetcdf")
    packages = [
        name
        for name in build_section.split()
        if name.endswith("-dev") and not name.startswith(shared_libraries)
    ]
    assert "libelf-dev" in packages
    for package in packages:
        assert package in (directory / "copyright").read_text()
        assert "license" in (directory / "third-party" / package).read_text().lower()


def test_installed_manual_links_to_the_examples(package_directory, tmp_path):
    directory = unpack_debian_package(package_directory, tmp_path) / "share/doc/parareal/docs"
    for path in ("examples/study", "models/cooling/cooling.c", "include/parareal/model.h"):
        assert (directory / ".." / path).exists()
    assert (directory / "../CHANGELOG.md").exists()


def test_lintian_finds_no_error(package_directory):
    (package,) = package_directory.glob("*.deb")
    run_command("lintian", "--fail-on", "error", package)


def test_systemd_accepts_unit(package_directory, tmp_path):
    prefix = unpack_debian_package(package_directory, tmp_path)
    unit = prefix / "lib/systemd/system/parareald.service"
    # The program is not installed where systemd searches.
    unit.write_text(unit.read_text().replace("ExecStart=", f"ExecStart={prefix}/bin/"))
    assert run_command("systemd-analyze", "verify", unit).stderr == ""
