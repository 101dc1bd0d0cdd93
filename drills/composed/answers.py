"""What a composed job has left, outside the pool and in it."""

import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

from drills.composed.recipes import Recipe
from tidepool.client import Client, Stream

PROGRAM = Path(__file__).parents[1] / "jobs" / "stepper.py"
_RUN_AGAIN = 85
_ONLY_INSIDE = (".cpt", ".set")

Answer = dict[str, list[bytes]]


def outside(recipe: Recipe, folder: Path, emptied: set[str] | None = None) -> Answer:
    """`emptied` gets the files that lose what they had at an exit with 85."""
    (work := folder / "work").mkdir(parents=True)
    shutil.copy(PROGRAM, work)
    env = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "TMPDIR": str(folder)}
    env |= dict.fromkeys(("OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"), "1")
    tidy = "trap 'jobs -p | xargs -r kill' EXIT\n"  # which also drops the script's own trap, as `exec` would
    script = tidy + recipe.script.replace("exec python3", f"{tidy}python3")
    earlier: list[tuple[str, bytes]] = []
    with open(folder / "stdout", "ab") as stdout, open(folder / "stderr", "ab") as stderr:
        run = partial(subprocess.run, ["bash", "-c", script], cwd=work, env=env, stdin=subprocess.DEVNULL)
        while (done := run(stdout=stdout, stderr=stderr)).returncode == _RUN_AGAIN:
            earlier += _files(work).items()
    done.check_returncode()
    if emptied is not None:
        last = _files(work)
        emptied.update(name for name, had in earlier if not last.get(name, b"").startswith(had))
    return _read(recipe, work, (folder / "stdout").read_bytes(), (folder / "stderr").read_bytes())


def inside(recipe: Recipe, client: Client, job: str, folder: Path) -> Answer:
    client.fetch(job, folder)
    return _read(recipe, folder, *(b"".join(client.logs(job, each)) for each in Stream))


def difference(expected: Answer, got: Answer) -> str:
    for name in sorted(expected.keys() | got.keys()):
        if name not in expected or name not in got:
            return f"{name} is {'missing' if name in expected else 'extra'}"
        if expected[name] != got[name]:
            new = sorted(set(got[name]) - set(expected[name]))[:3]
            return f"{name} differs: {len(got[name])} lines for {len(expected[name])}, among them {new}"
    return ""


def _files(work: Path) -> dict[str, bytes]:
    found = {}
    for path in work.rglob("*"):
        if path.suffix not in (*_ONLY_INSIDE, ".py") and (path.is_symlink() or path.is_file()):
            content = os.fsencode(path.readlink()) if path.is_symlink() else path.read_bytes()
            found[str(path.relative_to(work))] = content
    return found


def _read(recipe: Recipe, work: Path, stdout: bytes, stderr: bytes) -> Answer:
    found = {"stdout": stdout, "stderr": stderr} | _files(work)
    lines = {name: content.splitlines(keepends=True) for name, content in found.items()}
    if recipe.has_workers:  # a stable sort, which keeps each worker's own order
        return {name: sorted(each, key=lambda line: line.split()[:1]) for name, each in lines.items()}
    return lines
