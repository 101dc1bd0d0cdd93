"""The pool's own programs for a sandbox, read and compiled once for all of an agent's jobs."""

import marshal
import os
import subprocess
from functools import cache
from importlib.resources import files
from typing import Any

INIT = "tidepool.host.runtime.init"
# Each imports only those before it. Unless a job has restart files, that module is left out.
_MODULES = (
    "seccomp",
    "allocations",
    "inotify",
    "leavings",
    "exits",
    "first_uses",
    "logs",
    "call_offs",
    "restart_files",
    "main",
)
_COMPILE = """import marshal, sys
sources = marshal.load(sys.stdin.buffer)
compiled = {name: marshal.dumps(compile(text, name, 'exec')) for name, text in sources}
marshal.dump(compiled, sys.stdout.buffer)"""
# Its arguments are descriptors. The first has the modules, and the job's order.
RUN_INIT = f"""import marshal, sys
with open(int(sys.argv[1]), 'rb') as file: modules, order = marshal.loads(file.read())
for name, code in (('{INIT}', b''), *modules):
    module = sys.modules[name] = type(sys)(name)
    sys.modules.setdefault('tidepool', module)
    code and exec(marshal.loads(code), vars(module))
module.main(*order)"""


@cache
def read(package: str, name: str) -> bytes:
    return (files(package) / name).read_bytes()


def init_with(order: tuple[Any, ...], python: str, has_restart_files: bool) -> bytes:
    """What `RUN_INIT` reads. It blocks the first time, and after that Python has been upgraded."""
    compiled = _compiled(python, os.stat(python).st_mtime_ns)
    names = (f"{INIT}.{name}" for name in _MODULES if has_restart_files or name != "restart_files")
    return marshal.dumps(([(name, compiled[name]) for name in names], order), 4)  # any Python 3 reads that


@cache
def _compiled(python: str, version: int) -> dict[str, bytes]:
    """By the sandbox's Python, which may not be the agent's."""
    sources = marshal.dumps([(f"{INIT}.{name}", read(INIT, f"{name}.py")) for name in _MODULES], 4)
    done = subprocess.run(
        [python, "-I", "-S", "-c", _COMPILE], input=sources, capture_output=True, check=False
    )
    if done.returncode:
        raise OSError(f"{python} failed: {done.stderr.decode(errors='replace').strip()[-300:]}")
    compiled: dict[str, bytes] = marshal.loads(done.stdout)
    return compiled
