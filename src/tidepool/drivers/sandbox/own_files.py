"""The pool's own programs for a sandbox, read and compiled once for all of an agent's jobs."""

import marshal
import os
import re
import subprocess
from functools import cache
from importlib.resources import files
from typing import Any

_IMPORT = re.compile(rb"^ *from (tidepool[\w.]*) import (\([^)]*|.*)", re.MULTILINE)
_COMPILE = """import marshal, sys
sources = marshal.load(sys.stdin.buffer)
compiled = {name: marshal.dumps(compile(text, name, 'exec')) for name, text in sources}
marshal.dump(compiled, sys.stdout.buffer)"""
# Its arguments are descriptors. The first has the modules, and the job's order.
# Seeking garbage among what is imported would take a tenth of its start.
RUN_INIT = """import gc, marshal, sys
gc.disable()
with open(int(sys.argv[1]), 'rb') as file: modules, name, order = marshal.loads(file.read())
class Ours:
    def find_spec(name, *_):
        if name.partition('.')[0] == 'tidepool': return type(sys.__spec__)(name, Ours, is_package=True)
    def create_module(spec): pass
    def exec_module(module):
        if code := modules.pop(module.__name__, None): exec(marshal.loads(code), vars(module))
sys.meta_path.insert(0, Ours)
__import__(name)
gc.freeze()
gc.enable()
sys.modules[name].main(*order)"""
# The package around `tidepool.guest`. It must not hide a Tidepool that is among the job's software.
OPEN_PACKAGE = b"import sys\n__path__ += [p + '/tidepool' for p in sys.path]\n"


@cache
def read(package: str, name: str) -> bytes:
    return (files(package) / name).read_bytes()


def init_with(main: str, order: tuple[Any, ...], python: str, *others: str) -> bytes:
    """What `RUN_INIT` reads to run that module. It blocks the first time, and after that Python's upgrade."""
    modules = _compiled((main, *others), python, os.stat(python).st_mtime_ns)
    return marshal.dumps((modules, main, order), 4)  # any Python 3 reads that


def _sources(*mains: str) -> dict[str, bytes]:
    """Of those modules, and all of ours that they reach by `from ... import`. Packages are left empty."""
    found, names = {}, list(mains)
    for name in names:
        path = name.removeprefix("tidepool.").replace(".", "/") + ".py"
        if name not in found and (files("tidepool") / path).is_file():
            found[name] = read("tidepool", path)
            for module, imported in _IMPORT.findall(found[name]):
                names += [
                    module.decode(),
                    *(f"{module.decode()}.{each}" for each in re.findall(r"\w+", imported.decode())),
                ]
    return found


@cache
def _compiled(mains: tuple[str, ...], python: str, version: int) -> dict[str, bytes]:
    """By the sandbox's Python, which may not be the agent's."""
    sources = marshal.dumps(list(_sources(*mains).items()), 4)
    done = subprocess.run(
        [python, "-I", "-S", "-c", _COMPILE], input=sources, capture_output=True, check=False
    )
    if done.returncode:
        raise OSError(f"{python} failed: {done.stderr.decode(errors='replace').strip()[-300:]}")
    compiled: dict[str, bytes] = marshal.loads(done.stdout)
    return compiled
