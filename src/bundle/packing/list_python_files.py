"""Lists the files of this interpreter that a bundle needs, for python_environment.cpp.

A virtual or conda environment is taken whole. Of the other installed packages, it takes those that
import statements and package metadata name. It executes no module of the model or of a package.
"""

from __future__ import annotations

import sys

# A file in the working directory must not replace a module of the standard library.
# ruff: noqa: E402
sys.path[:] = filter(None, sys.path)

import ast
import functools
import json
import pkgutil
import re
import site
import sysconfig
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import PathDistribution
from importlib.util import find_spec
from pathlib import Path
from typing import Any

MINIMUM_VERSION = (3, 10)
MODEL_MOUNT_PATH = "/model"
OMITTED_LIBRARY_PATTERNS = [
    "site-packages",
    "dist-packages",
    "config-*",
    "test",
    "ensurepip",
    "lib2to3",
    "idlelib",
    "turtledemo",
    "tkinter",
    "lib-dynload/_tkinter.*",
]


def list_imports(node: ast.AST, package: list[str], includes_functions: bool) -> Iterator[str]:
    """Yields the absolute names that the statements under `node` may import."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        if node.level <= len(package):
            parts = package[: len(package) - node.level + 1] if node.level else []
            parts += [node.module] if node.module else []
            yield from (".".join([*parts, alias.name]) for alias in node.names)
    elif includes_functions or not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
        children = list(ast.iter_child_nodes(node))
        if isinstance(node, ast.If) and not includes_functions:
            condition = ast.unparse(node.test)
            if condition.endswith("TYPE_CHECKING") or condition == "__name__ == '__main__'":
                children = list(node.orelse)
        for child in children:
            if not isinstance(child, ast.expr):
                yield from list_imports(child, package, includes_functions)


def parse_source(path: Path) -> ast.AST:
    """Returns an empty module for invalid source, whose import reports the error."""
    try:
        return ast.parse(path.read_bytes())
    except (SyntaxError, ValueError):
        return ast.parse("")


def get_locations(spec: ModuleSpec | None) -> list[Path]:
    """Returns the directories of a package, or the file of a module."""
    if spec is None:
        return []
    files = [spec.origin] if spec.has_location and spec.origin else []
    return [Path(path) for path in spec.submodule_search_locations or files]


def find_local_module(name: str, directories: list[str]) -> Path | None:
    spec = PathFinder.find_spec(name, directories)
    # Any installed module takes precedence over a directory without __init__.py.
    return get_locations(spec)[0] if spec and (spec.has_location or not find_spec(name)) else None


def list_shadowing_names(directories: list[str]) -> list[str]:
    """Without these local modules, a dynamic import would silently get an installed one."""
    names = {module.name for module in pkgutil.iter_modules(directories)}
    names -= sys.stdlib_module_names | {"__main__"}
    # After an editable installation, the interpreter also finds the local modules themselves.
    local_directories = {Path(directory).resolve() for directory in directories}
    other_directories = [path for path in sys.path if Path(path).resolve() not in local_directories]

    def is_installed_elsewhere(name: str) -> bool:
        specs = (find_spec(name), PathFinder.find_spec(name, other_directories))
        paths = (path for spec in specs for path in get_locations(spec))
        return any(path.parent.resolve() not in local_directories for path in paths)

    return [name for name in sorted(names) if name.isidentifier() and is_installed_elsewhere(name)]


def list_model_imports(
    directories: list[str], source_paths: list[str], other_names: list[str]
) -> tuple[list[str], dict[str, Path]]:
    """Returns the names that the model imports, and its own modules in `directories` among them."""

    def list_file_imports(paths: Iterable[Path]) -> list[str]:
        modules = map(parse_source, paths)
        return [
            name for module in modules for name in list_imports(module, [], includes_functions=True)
        ]

    names = [*other_names, *list_file_imports(map(Path, source_paths))]
    modules: dict[str, Path] = {}
    for name in names:  # The loop appends to the list.
        top_name = name.partition(".")[0]
        if top_name not in modules and (path := find_local_module(top_name, directories)):
            modules[top_name] = path
            paths = [path] if path.suffix == ".py" else path.rglob("*.py")
            names.extend(list_file_imports(filter(Path.is_file, paths)))
    return names, modules


def normalize_project_name(text: str) -> str:
    return re.sub(r"[-_.]+", "_", re.split(r"[^\w.-]", text)[0]).lower()


class Distribution:
    """The metadata directory of an installed project."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.project_name = normalize_project_name(path.stem.partition("-")[0])
        self.metadata = PathDistribution(path)
        record = self.metadata.read_text("RECORD") or ""
        self.file_names = set(re.findall(r"(?m)^\w[^/,\n]*", record)) - {"__pycache__"}
        self.module_names = set((self.metadata.read_text("top_level.txt") or "").split())
        self.module_names |= {name.partition(".")[0] for name in self.file_names}

    def list_required_projects(self) -> list[str]:
        requirements = self.metadata.requires or []
        return [
            normalize_project_name(requirement)
            for requirement in requirements
            if "extra" not in requirement.partition(";")[2]
        ]


@functools.lru_cache
def list_distributions() -> list[Distribution]:
    paths = (path for directory in sys.path for path in sorted(Path(directory).glob("*.*-info")))
    return [Distribution(path) for path in paths]


class PackageCollector:
    """Follows the imports that installed modules execute at their top level."""

    def __init__(self, model_names: set[str]) -> None:
        self.paths: set[Path] = set()
        self.ignored_names = model_names | sys.stdlib_module_names | {"__main__"}
        self.locations: dict[str, list[Path]] = {}
        self.pending_names: list[str] = []
        self.indirect_names: set[str] = set()  # The top-level names that installed modules import.

    def add_module(self, name: str) -> list[Path]:
        if name in self.locations:
            return self.locations[name]
        parent_name, _, last_name = name.rpartition(".")
        if parent_name:
            directories = self.add_module(parent_name)
            if name in self.locations:
                return self.locations[name]
            paths = (
                path / f"{last_name}{suffix}" for path in directories for suffix in ("", ".py")
            )
            self.locations[name] = [path for path in paths if path.exists()]
        elif name in self.ignored_names or not name.isidentifier():
            self.locations[name] = []
        else:
            self.locations[name] = get_locations(find_spec(name))
            self.add_package(name)
        self.pending_names.append(name)
        return self.locations[name]

    def add_package(self, name: str) -> None:
        self.paths.update(self.locations[name])
        directories = {path.parent for path in self.locations[name]}
        for distribution in list_distributions():
            directory = distribution.path.parent
            if name not in distribution.module_names or directory not in directories:
                continue
            self.paths.add(distribution.path)
            self.paths.update(directory / file_name for file_name in distribution.file_names)
            required_projects = distribution.list_required_projects()
            for required in list_distributions():
                if required.project_name in required_projects:
                    for module_name in required.module_names:
                        self.add_module(module_name)

    def add_indirect_imports(self, whole_directories: list[Path]) -> None:
        while self.pending_names:
            parts = self.pending_names.pop().split(".")
            # NumPy needs no other package, and parsing it would double the time to bundle a model.
            if parts[0] == "numpy":
                continue
            for path in self.locations[".".join(parts)]:
                if any(path.is_relative_to(directory) for directory in whole_directories):
                    continue
                package = parts if path.is_dir() else parts[:-1]
                source_path = path / "__init__.py" if path.is_dir() else path
                if source_path.suffix == ".py" and source_path.is_file():
                    module = parse_source(source_path)
                    for name in list_imports(module, package, includes_functions=False):
                        self.indirect_names.add(name.partition(".")[0])
                        self.add_module(name)


def list_environment_paths() -> list[Path]:
    prefix = Path(sys.prefix)
    if (prefix / "conda-meta").is_dir():
        # The base environment also has the package cache and all other environments.
        omitted_names = ("conda-meta", "conda-bld", "envs", "pkgs")
        return [path for path in prefix.iterdir() if path.name not in omitted_names]
    if sys.prefix != sys.base_prefix:
        return [prefix / name for name in ("pyvenv.cfg", "bin", "lib", "lib64", "share")]
    return []


def list_time_zone_paths() -> list[Path]:
    """Returns the data of zoneinfo, without which Debian's pytz, and so pandas, do not import."""
    directories = filter(None, (sysconfig.get_config_var("TZPATH") or "").split(":"))
    paths = (path for directory in directories for path in Path(directory).glob("*"))
    return [path for path in paths if path.name not in ("localtime", "posix", "right")]


def collect_modules(
    request: dict[str, Any], whole_directories: list[Path]
) -> tuple[PackageCollector, dict[str, Path]]:
    """Returns the installed modules that the model needs, and its own ones."""
    model_directory = Path(request["model_directory"])
    directories = [str(model_directory)]
    for path in map(Path, request["search_paths"]):
        if path.is_relative_to(MODEL_MOUNT_PATH) and ".." not in path.parts:
            directories.append(str(model_directory / path.relative_to(MODEL_MOUNT_PATH)))
    names = [*request["packages"], *list_shadowing_names(directories)]
    while True:
        imported_names, modules = list_model_imports(directories, request["source_paths"], names)
        collector = PackageCollector(set(modules) - {"numpy"})
        for name in ["numpy"] * request["needs_numpy"] + imported_names:
            collector.add_module(name)
        collector.add_indirect_imports(whole_directories)
        indirect_names = sorted(collector.indirect_names - collector.ignored_names - set(names))
        if not (local_names := [n for n in indirect_names if find_local_module(n, directories)]):
            break
        names += local_names
    for name in request["packages"]:
        if not collector.add_module(name) and name.partition(".")[0] not in collector.ignored_names:
            sys.exit(f"python_packages has '{name}', but no installed module has that name")
    return collector, modules


def main() -> None:
    request = json.load(sys.stdin)
    declared_directories = [path for path in request["search_paths"] if Path(path).is_absolute()]
    sys.path[:0] = declared_directories
    if sys.version_info < MINIMUM_VERSION or (request["needs_numpy"] and not find_spec("numpy")):
        sys.exit("it cannot run models; expected Python 3.10 or later with NumPy")

    environment_paths = list_environment_paths()
    site_directories = site.getsitepackages()
    is_self_contained = all(path.startswith(sys.prefix) for path in site_directories)
    whole_directories = environment_paths if is_self_contained else []
    collector, model_modules = collect_modules(request, whole_directories)

    base_variables = {"base": sys.base_prefix, "platbase": sys.base_exec_prefix}
    libraries = {
        Path(sysconfig.get_path(name, vars=base_variables)) for name in ("stdlib", "platstdlib")
    }
    paths = {Path(sys.executable), *libraries, *environment_paths, *collector.paths}
    paths.update(list_time_zone_paths())
    package_directories = {str(path.parent) for path in collector.paths if path.exists()}
    package_directories -= {*site_directories, *declared_directories}
    ordered_directories = dict.fromkeys([*sys.path, *sorted(package_directories)])
    response = {
        "interpreter": sys.executable,
        "version": sys.version,
        "cache_tag": sys.implementation.cache_tag,
        "paths": sorted(str(path) for path in paths if path.exists()),
        "model_file_names": [
            str(path.relative_to(request["model_directory"])) for path in model_modules.values()
        ],
        "excluded_paths": [
            str(path)
            for library in libraries
            for pattern in OMITTED_LIBRARY_PATTERNS
            for path in library.resolve().glob(pattern)
            if not any(library.is_relative_to(directory) for directory in environment_paths)
        ],
        "search_paths": [path for path in ordered_directories if path in package_directories],
        "system_paths": sys.path,
        "user_base": site.getuserbase(),
        "user_site": site.getusersitepackages(),
        "is_self_contained": bool(whole_directories) and not site.ENABLE_USER_SITE,
    }
    sys.stdout.write("\n" + json.dumps(response))


main()
