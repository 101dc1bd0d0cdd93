"""Runs Snakemake in a job, with each rule's values as its submitter worked them out.

A job evaluates the Snakefile again, with other variables, another order of names and fewer files to read, so
it may come to other values. This file travels alone, and imports nothing of Tidepool's.
"""

import io
import json
import os
import pickle
import re
import sys
from contextlib import suppress
from functools import partial
from itertools import chain, repeat
from pathlib import Path, PurePath
from stat import S_IMODE, S_IRUSR, S_ISREG
from types import FunctionType
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

PROGRAM, PLAN, CHANGES = ".tidepool-snakemake.py", ".tidepool-plan", ".tidepool-changes"
LOOKS, COMPLAINT = ".tidepool-looks.py", ".tidepool-complaint"
SNAKEFILE = ""  # among the names of modules
_UNREADABLE, _END_BYTES = 0o200, 4096
_PATH_BEGINS, _IN_A_PATH = r"(?<![\w./})*-])", r"""[^\s'"`;|&<>():,]"""


class Seen(NamedTuple):
    """All zero for a folder."""

    size: int = 0
    changed_at: int = 0
    mode: int = 0
    inode: int = 0


class Change(NamedTuple):
    """What a job did to a path. The last two are for a placeholder that still has some of its zeros."""

    is_in_place: bool = False
    is_only_mode: bool = False
    added_from: int = 0
    is_torn: bool = False


def survey(top: str) -> dict[str, Seen]:
    """Each path at or below that one, with what tells that it has changed."""
    found, paths = {}, [top]
    for path in paths:
        with suppress(FileNotFoundError, PermissionError):
            if os.path.isdir(path) and not os.path.islink(path):
                found[path] = Seen()
                paths += (os.path.join(path, name) for name in os.listdir(path) if name != ".snakemake")
            else:
                status = os.lstat(path)
                found[path] = Seen(status.st_size, status.st_mtime_ns, status.st_mode, status.st_ino)
    return found


def identity(job: Any) -> tuple[str, tuple[tuple[str, str], ...]]:
    return job.rule.name, tuple(sorted((name, str(value)) for name, value in job.wildcards_dict.items()))


def fixed_facts(job: Any) -> dict[str, object]:
    """What Snakemake has acted on before a rule runs, so that it cannot be put right."""
    code = job.rule.run_func.__code__
    return {
        "outputs": sorted(map(str, job.products())),
        "definition": (os.path.basename(code.co_filename), code.co_firstlineno),
        "script": os.path.basename(job.rule.script or job.rule.notebook or ""),
    }


class _Unpickler(pickle.Unpickler):
    def __init__(self, pickled: bytes, scope: dict[str, Any], sets: dict[str, Any]) -> None:
        super().__init__(io.BytesIO(pickled))
        self._scope, self._sets = scope, sets

    def persistent_load(self, name: object) -> object:
        """A class of the Snakefile's, or a set."""
        return self._scope[name] if isinstance(name, str) else name

    def find_class(self, module: str, name: str) -> Any:
        return self._sets[name] if module == self._sets["NAME_AT_HOME"] else super().find_class(module, name)


class _Submitter:
    def __init__(self, plan: dict[str, Any], root: str) -> None:
        self._jobs, self._root = plan["jobs"], root
        self._outside: list[str] = plan["outside"]
        self._settings: list[str] = plan["settings"]
        self._scope: dict[str, Any] = {}
        self._made: dict[tuple[int, bytes], tuple[object, object]] = {}
        self._sets: dict[str, Any] = {}
        exec(plan["sets"], self._sets)
        self._theirs, self._ours = plan["root"], root
        if self._theirs == "/":  # or every path would seem to be the workflow's
            self._theirs, self._ours = plan["folder"], root + plan["folder"]

    def instruct(self, job: Any) -> None:
        from snakemake.io import IOFile
        from snakemake.shell import shell
        from snakemake_interface_common.exceptions import WorkflowError

        told = self._jobs.get(identity(job), {"facts": {}})
        for fact, here in fixed_facts(job).items():
            if here != (there := told["facts"].get(fact)):
                raise WorkflowError(
                    f"In its job, the Snakefile gives the rule {job.rule.name} the {fact} {here}, and not "
                    f"{there}. Declare the variables that it reads in `envvars`, and the files as inputs."
                )
        for kind in ("input", "output", "log"):
            own, (names, places) = getattr(job, kind), told[kind]
            known = {str(file): file for file in own}
            names = self._settled(list(map(str, own)), names)
            _fill(own, [known.get(name) or IOFile(name, rule=job.rule) for name in names], places)
        scope = (body := job.rule.run_func).__globals__
        self._scope = scope
        for module, variables in told["variables"].items():
            mine = scope if module == SNAKEFILE else getattr(sys.modules.get(module), "__dict__", {})
            for name, pickled in variables.items():
                if isinstance(pickled, dict):
                    self._loaded(mine.get(name), pickled)
                else:
                    mine[name] = self._loaded_once(mine.get(name), pickled)
        if job.threads == told["threads"]:
            job._resources = type(job.resources)(fromdict=dict(job.resources.items()) | told["resources"])
        job._params = None  # they may follow from all those
        values, places = told["params"]
        if job.threads != told["threads"]:
            values = [None if at in told["threaded"] else each for at, each in enumerate(values)]
        _fill(job.params, list(map(self._loaded, chain(job.params, repeat(None)), values)), places)
        for name, text in told["shell"].items():
            text = self._settled(getattr(shell, name), text)
            if all(map(os.path.exists, re.findall(f"{_PATH_BEGINS}/{_IN_A_PATH}+", text or ""))):
                setattr(shell, name, text)
        if command := self._settled(job.rule.shellcmd, told["command"]):
            scope = scope | {"shell": partial(shell, command)}  # which looks at its caller's frame
            job.rule.shellcmd = command
            job.rule.run_func = FunctionType(body.__code__, scope, argdefs=body.__defaults__)
        self._require_none_absent(job)

    def _require_none_absent(self, job: Any) -> None:
        """Python may take a path as a mere label, and fails when it uses one. Others cannot be watched."""
        from snakemake.script import PythonScript
        from snakemake_interface_common.exceptions import WorkflowError

        absent = {}
        for path in self._outside:
            ours = self._settled(None, path)
            is_used = path in self._settings or ours in f"{job.shellcmd} {list(job.params)}"
            is_made = re.search(rf"""(?<!>)>\s*["']?{re.escape(ours)}""", job.shellcmd or "")
            if is_used and not is_made and not os.path.exists(ours):
                absent[ours] = (
                    f"The rule {job.rule.name} names {path}, which its job does not have. "
                    "Name it by a relative path, which may be a link."
                )
        if not absent:
            return
        program, record = (os.path.join(self._root, name) for name in (LOOKS, COMPLAINT))
        watch = f"{Path(program).read_text()}\nforbid({absent!r}, {record!r})"
        if job.is_run:
            exec(watch, {})
        elif str(job.rule.script).endswith(".py"):
            preamble = PythonScript.get_preamble
            PythonScript.get_preamble = lambda script: f"{preamble(script)}exec({watch!r}, {{}})\n"
        else:
            raise WorkflowError(next(iter(absent.values())))

    def _loaded_once(self, own: Any, pickled: bytes) -> object:
        """So that names which share a value still do."""
        if (key := (id(own), pickled)) not in self._made:
            self._made[key] = own, self._loaded(own, pickled)
        return self._made[key][1]

    def _loaded(self, own: Any, pickled: bytes | dict[Any, Any] | None) -> object:
        if not isinstance(pickled, bytes):
            for key, part in pickled.items() if pickled and own is not None else ():
                parts = bound_values(own) if isinstance(own, FunctionType | partial) else own
                mine = parts.get(key) if isinstance(parts, dict) else getattr(own, str(key), None)
                load = self._loaded_once if isinstance(key, tuple) and type(part) is bytes else self._loaded
                if (loaded := load(mine, part)) is not mine:
                    _set_part(own, key, loaded)
                if isinstance(own, dict) and key in own:  # for the submitter's order
                    own[key] = own.pop(key)
            return own
        theirs = self._settled(own, _Unpickler(pickled, self._scope, self._sets).load())
        with suppress(Exception):  # our own stays where it can, since others may hold it too
            if pickle.dumps(own) == pickle.dumps(theirs):
                return own
        return theirs

    def _settled(self, own: Any, theirs: Any) -> Any:
        """The submitter's value, but for absolute paths, which each machine knows best itself."""
        if isinstance(theirs, str | PurePath):
            whole = f"{_PATH_BEGINS}{re.escape(self._theirs)}(?:(?=/)|(?!{_IN_A_PATH}))"
            moved = re.sub(whole, lambda _: self._ours, str(theirs))
            if isinstance(own, str | PurePath):
                return own if str(own) == str(theirs) else type(theirs)(self._with_own_paths(str(own), moved))
            return type(theirs)(moved)
        if type(theirs) in (list, tuple) or (isinstance(theirs, tuple) and hasattr(theirs, "_make")):
            pairs = chain(own if isinstance(own, list | tuple) else (), repeat(None))
            return getattr(theirs, "_make", type(theirs))(map(self._settled, pairs, theirs))
        if not callable(theirs):
            for name, value in getattr(theirs, "__dict__", {}).items():
                if isinstance(value, str | PurePath):
                    vars(theirs)[name] = self._settled(getattr(own, "__dict__", {}).get(name), value)
        if isinstance(theirs, dict):
            keys = self._keys(own, theirs)
            values = list(theirs.values())
            if keys != list(theirs):
                theirs.clear()
            for key, value in zip(keys, values, strict=True):
                theirs[key] = self._settled(own.get(key) if isinstance(own, dict) else None, value)
        if isinstance(theirs, set | frozenset):
            items = self._keys(own, theirs)
            if items != list(theirs):
                theirs = self._sets["make"](set if isinstance(theirs, set) else frozenset, items)
                self._sets["fill"](theirs, items)
        return theirs

    def _keys(self, own: Any, theirs: Any) -> list[object]:
        known = own if isinstance(own, dict | set | frozenset) else ()
        paths = {each for each in theirs if isinstance(each, str | PurePath) and self._theirs in str(each)}
        return [self._settled(None, each) if each in paths and each not in known else each for each in theirs]

    def _with_own_paths(self, own: str, theirs: str) -> str:
        ours, parts = (re.split(f"({_PATH_BEGINS}/{_IN_A_PATH}+)", each) for each in (own, theirs))
        for at in range(1, len(parts), 2) if len(ours) == len(parts) else ():
            is_the_hosts = _is_a_place(ours[at]) and not Path(ours[at]).is_relative_to(self._root)
            if is_the_hosts and not os.path.exists(parts[at]):
                parts[at] = ours[at]
        return "".join(parts)


def bound_values(code: Any) -> dict[tuple[str, Any], object]:
    """What a function or a `partial` was given when it was made, by attribute and place."""
    found: dict[tuple[str, Any], object] = {}
    for name in ("args", "keywords") if isinstance(code, partial) else ("__defaults__", "__kwdefaults__"):
        given = getattr(code, name) or ()
        found |= {
            (name, at): each for at, each in (given.items() if isinstance(given, dict) else enumerate(given))
        }
    for at, cell in enumerate(getattr(code, "__closure__", None) or ()):
        with suppress(ValueError):  # it is empty
            found["__closure__", at] = cell.cell_contents
    return found


def _bind(code: Any, name: str, at: Any, value: object) -> None:
    given = getattr(code, name)
    if name == "__closure__":
        given[at].cell_contents = value
    elif isinstance(given, dict):
        given[at] = value
    elif name == "args":
        code.__setstate__((code.func, (*given[:at], value, *given[at + 1 :]), code.keywords, vars(code)))
    else:
        code.__defaults__ = (*given[:at], value, *given[at + 1 :])


def _set_part(whole: Any, key: Any, part: object) -> None:
    if isinstance(key, tuple):
        if isinstance(whole, FunctionType | partial) and key in bound_values(whole):
            _bind(whole, key[0], key[1], part)
    elif isinstance(whole, type):
        setattr(whole, key, part)
    else:
        (whole if isinstance(whole, dict) else vars(whole))[key] = part


def _is_a_place(path: str) -> bool:
    """And not, say, a pattern for awk."""
    return os.path.exists(path) or (len((folder := Path(path).parent).parts) > 1 and os.path.isdir(folder))


def _fill(named: Any, items: list[Any], places: dict[str, tuple[int, int | None]]) -> None:
    named[:] = items
    named._take_names(places.items())


def _make_placeholders(root: str, names: list[tuple[str, int, float]], unlisted: list[str]) -> None:
    """None can be read, so a rule that uses a file which it was not sent fails."""
    for name, size, changed_at in names:
        os.makedirs(os.path.dirname(path := os.path.join(root, name)), exist_ok=True)
        if not os.path.lexists(path):
            with open(path, "wb") as file:
                file.truncate(size)
            os.utime(path, (changed_at, changed_at))
            os.chmod(path, _UNREADABLE)
    for name in unlisted:
        os.chmod(os.path.join(root, name), 0o300)


def _require_none_taken(root: str, names: list[str], before: dict[str, Seen], after: dict[str, Seen]) -> None:
    """A placeholder cannot be read, but it can be linked, moved or made readable, and it holds only zeros."""
    made = ((name, before.get(os.path.join(root, name), Seen())) for name in names)
    blank = {(each.inode, each.size): name for name, each in made if each.size and not each.mode & S_IRUSR}
    for path, now in after.items():
        if name := blank.get((now.inode, now.size)):
            status = os.lstat(path)
            is_blank = not (now.mode & S_IRUSR and status.st_blocks)
            was_read = now.mode & S_IRUSR and status.st_atime_ns != status.st_mtime_ns
            if is_blank and (path != os.path.join(root, name) or was_read):
                sys.exit(f"The job used {name}, which was not sent. Declare it as an input.")


def _change_of(path: str, old: Seen, now: Seen, blank: Seen | None, mode: int) -> Change:
    """`blank` is the placeholder that it was. One that was written afresh gets that `mode`, as a new file."""
    is_in_place = old.inode == now.inode != 0
    change = Change(is_in_place, is_only_mode=is_in_place and old[:2] == now[:2])
    if not blank or not S_ISREG(now.mode):
        return change
    if now[:2] == blank[:2]:
        os.chmod(path, _UNREADABLE)  # again, after a `chmod -R`
        return change
    if not now.mode & S_IRUSR:
        os.chmod(path, S_IMODE(now.mode) | mode)
    if not 0 < blank.size <= now.size:
        return change
    with open(path, "rb") as file:
        if _has_data(file.fileno(), 0, blank.size):
            count = min(blank.size, _END_BYTES)
            has_ends = all(_has_data(file.fileno(), at, at + count) for at in (0, blank.size - count))
            has_holes = os.lseek(file.fileno(), 0, os.SEEK_HOLE) < blank.size
            return change._replace(is_torn=has_holes and not has_ends)
    if now.size == blank.size:  # it was only touched
        os.chmod(path, _UNREADABLE)
        return change
    return change._replace(added_from=blank.size)


def _has_data(descriptor: int, start: int, end: int) -> bool:
    try:
        start = os.lseek(descriptor, start, os.SEEK_DATA)
    except OSError:  # the rest is a hole
        return False
    pieces = (os.pread(descriptor, min(_END_BYTES, end - at), at) for at in range(start, end, _END_BYTES))
    return any(piece.strip(b"\0") for piece in pieces)


def targets_as_words(specs: list[Any]) -> list[str]:
    """Snakemake's own way to name a job on a command line fails at a comma, and lets a shell see `$`."""
    named = (
        (each.rulename, {name: str(value) for name, value in each.wildcards_dict.items()}) for each in specs
    )
    return [quote(json.dumps(each), safe="") for each in named]


def _pass_targets_as_words() -> None:
    from snakemake import cli
    from snakemake_interface_executor_plugins.executors import real
    from snakemake_interface_executor_plugins.utils import TargetSpec

    real.encode_target_jobs_cli_args = targets_as_words
    cli.parse_target_jobs_cli_args = lambda words: (
        words and [TargetSpec(*json.loads(unquote(w))) for w in words]
    )


def main() -> None:
    """It stands in for `python`, so its arguments begin with `-m snakemake`."""
    from snakemake import cli
    from snakemake.executors.local import Executor
    from snakemake.workflow import Workflow

    root, arguments = os.path.dirname(program := os.path.abspath(sys.argv[0])), sys.argv[3:]
    plan = pickle.loads(Path(root, PLAN).read_bytes())
    os.umask(plan["umask"])
    submitter, run = _Submitter(plan, root), Executor.run_single_job

    def run_as_told(executor: Any, job: Any) -> Any:
        submitter.instruct(job)
        return run(executor, job)

    _pass_targets_as_words()
    Executor.run_single_job = run_as_told
    Executor.get_python_executable = lambda _: f"{sys.executable} -P {program}"
    for folder in (folders := [os.path.join(root, name) for name in plan["folders"]]):
        os.makedirs(folder, exist_ok=True)
    os.chdir(folders[0])
    Workflow.workdir = lambda *_: os.chdir(folders[-1])  # the Snakefile may name it by the submitter's path
    exec(plan["sent_files"], scope := dict[str, Any]())
    files, include = scope["SentFiles"](root), Workflow.include

    def include_again(*given: Any, **options: Any) -> Any:
        with files.kept(plan["root"]):
            return include(*given, **options)

    Workflow.include = include_again
    sys.argv[1:] = arguments
    if (changes := Path(root, CHANGES)).exists():  # Snakemake has started this copy, for one rule of a group
        cli.main()
    changes.write_text("{}")
    _make_placeholders(root, plan["names"], plan["unlisted"])
    before = survey(root)
    try:
        cli.main()
    finally:
        after = survey(root)
        _require_none_taken(root, [name for name, *_ in plan["names"]], before, after)
        blanks = {each.inode: each for each in before.values() if S_IMODE(each.mode) == _UNREADABLE}
        found, mode = {}, 0o666 & ~plan["umask"]
        for path in {path for path, _ in before.items() ^ after.items()}:
            old, now = before.get(path, Seen()), after.get(path, Seen())
            # A readable file under another name may only have a deleted one's number.
            blank = blanks.get(now.inode) if old.inode == now.inode or not now.mode & S_IRUSR else None
            found[os.path.relpath(path, root)] = _change_of(path, old, now, blank, mode)
        changes.write_text(json.dumps(found))
        if (complaint := Path(root, COMPLAINT)).exists():
            sys.exit(complaint.read_text())


if __name__ == "__main__":
    main()
