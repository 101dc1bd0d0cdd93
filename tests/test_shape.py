"""The code has the shape that docs/architecture.md describes."""

import ast
import re
import sys
from collections import Counter
from functools import cache
from graphlib import TopologicalSorter
from importlib.util import resolve_name
from pathlib import Path

import pytest

from tidepool.drivers.vm import guest_files

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src" / "tidepool"


def modules_in(package):
    return {
        ".".join(path.relative_to(package.parent).with_suffix("").parts).removesuffix(".__init__"): path
        for path in sorted(package.rglob("*.py"))
    }


MODULES = modules_in(SOURCE)
DRILLS = modules_in(ROOT / "drills")

IN_A_JOB = "tidepool.client.executor.job"  # which has another name there
CORES = ("model", "policy", "broker.core", "broker.replication.cold_start", "site.controller", "host.core")
# Each folder, with the folders beside it that it must not import.
APART = {
    "drivers.sandbox": ("drivers.exit", "drivers.snapshot", "drivers.vm"),
    "drivers.exit": ("drivers.snapshot", "drivers.vm"),
    "drivers.snapshot": ("drivers.vm",),
    "drivers.vm": ("drivers.snapshot",),
    "host.lending": ("host.instance", "host.inputs", "host.peers"),
    "host.peers": ("host.instance", "host.inputs"),
    "host.servers": ("host.instance", "host.peers"),
    "host.inputs": ("host.instance",),
    "broker.core.accounts": ("broker.core.recovery",),
    "broker.core.placement": ("broker.core.recovery",),
    "site.services": ("site.links", "site.reconcile"),
    "site.placement": ("site.links", "site.reconcile"),
    "site.links": ("site.reconcile",),
    "site.copies": ("site.reconcile",),
}
MOST_MODULES_IN_A_FOLDER = 45
# A name with a dot allows only that part of its module.
WITHOUT_IO = {
    *("__future__", "bisect", "collections", "contextlib", "dataclasses", "enum", "fractions", "functools"),
    *("heapq", "hmac", "itertools", "logging", "math", "operator", "re", "statistics", "typing", "zlib"),
    "unicodedata",
    *("datetime", "pathlib.PurePosixPath", "random.Random", "signal", "zoneinfo"),
    *("blake3", "msgspec", "zstandard"),
}


@cache
def imports_of(module):
    """Dotted names, those imported inside functions included."""
    names = set()
    for node in ast.walk(ast.parse((MODULES | DRILLS)[module].read_text())):
        if isinstance(node, ast.Import):
            names.update(alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level or is_under(module, IN_A_JOB), f"{module} has a relative import"
            base = resolve_name("." * node.level + (node.module or ""), IN_A_JOB)
            names.update(f"{base}.{alias.name}" for alias in node.names)
    return names


def is_under(name, parent):
    return f"{name}.".startswith(f"{parent}.")


def ours_in(module, modules=MODULES):
    ours = (name for name in imports_of(module) if is_under(name, module.partition(".")[0]))
    return {name if name in modules else name.rpartition(".")[0] for name in ours}


def package_of(module):
    return module.split(".")[1]


def rows_of_the_table():
    section = (
        (ROOT / "docs" / "architecture.md").read_text().partition("| Package of")[2].partition("\n\n")[0]
    )
    return [re.findall(r"`(\w+)(?:/|\.py)`", line.split("|")[1]) for line in section.splitlines()[2:]]


@pytest.mark.parametrize("core", CORES)
def test_a_core_imports_no_io_however_indirectly(core):
    reached = [module for module in MODULES if is_under(module, f"tidepool.{core}")]
    assert reached
    for module in reached:
        reached += sorted(ours_in(module) - set(reached))
        allowed = ("tidepool", *WITHOUT_IO)
        others = [name for name in imports_of(module) if not any(is_under(name, each) for each in allowed)]
        assert not others, f"{module} imports {others}"


def test_what_an_executor_runs_in_a_job_imports_only_what_is_sent_with_it():
    sent = (IN_A_JOB, "tidepool.client.sets", "tidepool.client.sent_files")
    allowed = (*sent, "cloudpickle", *sys.stdlib_module_names)
    names = {name for each in MODULES if each.startswith(sent) for name in imports_of(each)}
    assert names
    assert [name for name in names if not any(is_under(name, each) for each in allowed)] == []


def test_what_a_guest_runs_imports_only_what_is_sent_with_it():
    paths = (path for path in guest_files.contents() if path.startswith("own/"))
    sent = {path.removeprefix("own/").removesuffix(".py").replace("/", ".") for path in paths} & set(MODULES)
    assert sent
    assert {f"{each} imports {other}" for each in sent for other in ours_in(each) - sent} == set()


def test_the_table_names_every_package_once():
    named = [package for row in rows_of_the_table() for package in row]
    assert sorted(named) == sorted({package_of(module) for module in MODULES if module != "tidepool"})


def test_every_file_that_the_page_names_exists():
    named = re.findall(r"`([\w/]+\.py)`", (ROOT / "docs" / "architecture.md").read_text())
    assert named
    assert [name for name in named if not ((SOURCE / name).exists() or (ROOT / name).exists())] == []


def test_imports_run_down_the_table():
    depths = {package: depth for depth, row in enumerate(rows_of_the_table()) for package in row}
    wrong = [
        f"{module} imports {other}"
        for module in MODULES
        for other in sorted(ours_in(module) - {"tidepool"})
        if package_of(other) != package_of(module) and depths[package_of(other)] <= depths[package_of(module)]
    ]
    assert not wrong


@pytest.mark.parametrize("folder", APART)
def test_a_subfolder_keeps_apart_from_its_neighbours(folder):
    assert all(f"tidepool.{each}" in MODULES for each in (folder, *APART[folder]))
    wrong = [
        f"{module} imports {other}"
        for module in MODULES
        if is_under(module, f"tidepool.{folder}")
        for other in sorted(ours_in(module))
        if any(is_under(other, f"tidepool.{each}") for each in APART[folder])
    ]
    assert not wrong


def test_an_instance_knows_the_drivers_only_by_their_interface():
    instance = [module for module in MODULES if is_under(module, "tidepool.host.instance")]
    known = {other for module in instance for other in ours_in(module) if is_under(other, "tidepool.drivers")}
    assert known == {"tidepool.drivers.interface"}


def test_a_host_never_asks_for_a_jobs_kind():
    asking = re.compile(r"spec\.(snapshots|saves_at_exit|runtime|checkpoint)\b")
    kinds = {"tidepool.model.spec.VM", "tidepool.model.spec.EXIT"}
    hosts = [module for module in MODULES if is_under(module, "tidepool.host")]
    assert [
        each for each in hosts if asking.search(MODULES[each].read_text()) or kinds & imports_of(each)
    ] == []


def test_every_folder_says_what_it_is_for_and_is_small_enough_to_read():
    for folder, count in Counter(path.parent for path in MODULES.values()).items():
        assert ast.get_docstring(ast.parse((folder / "__init__.py").read_text())), folder
        assert count <= MOST_MODULES_IN_A_FOLDER, folder


@pytest.mark.parametrize("modules", [MODULES, DRILLS], ids=["tidepool", "drills"])
def test_no_modules_import_each_other_in_a_circle(modules):
    TopologicalSorter({module: ours_in(module, modules) for module in modules}).prepare()
