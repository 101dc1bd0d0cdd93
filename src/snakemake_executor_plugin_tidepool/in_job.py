"""Runs Snakemake in a job, with each rule's values as its submitter worked them out.

A job evaluates the Snakefile again, with other variables, another order of names and fewer files to read, so
it may come to other values. This file travels alone, and imports nothing of Tidepool's.
"""

import hashlib
import io
import json
import os
import pickle
import re
import sys
import threading
import zlib
from collections.abc import Container
from contextlib import suppress
from functools import partial
from itertools import chain, repeat
from operator import is_
from pathlib import Path, PurePath
from stat import S_ISDIR, S_ISLNK, S_ISREG, S_ISUID, S_IWUSR
from types import FunctionType
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

OWN = "/run/snakemake-job"
PROGRAM, PLAN, CHANGES = f"{OWN}/in_job.py", f"{OWN}/plan", f"{OWN}/changes"
LOOKS, COMPLAINT = f"{OWN}/looks.py", f"{OWN}/complaint"
RULE_SOFTWARE = f"{OWN}/rule_software.py"
SNAKEFILE = ""  # among the names of modules
_CANNOT_BE_SENT = (
    "In its job, the Snakefile makes {!r:.200} otherwise, and that cannot be sent. "
    "Declare the variables that it reads in `envvars`, and the files as inputs."
)
_PATH_BEGINS, _IN_A_PATH = r"(?<![\w./})*-])", r"""[^\s'"`;|&<>():,]"""


class Seen(NamedTuple):
    """All zero for a folder. A link has a checksum of its target for its time."""

    size: int = 0
    changed_at: int = 0
    mode: int = 0
    inode: int = 0


class Change(NamedTuple):
    """What a job did to a path."""

    is_in_place: bool = False
    is_only_mode: bool = False
    content: str | None = None  # only for an input, or what is in one


def survey(top: str, wires: Container[str] = ()) -> dict[str, Seen]:
    """Each path at or below that one, with what tells that it has changed."""
    found, paths = {}, [top]
    for path in (each for each in paths if each not in wires):
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            if S_ISDIR((status := os.lstat(path)).st_mode):
                found[path] = Seen()
                paths += (os.path.join(path, name) for name in os.listdir(path) if name != ".snakemake")
            else:
                is_link = S_ISLNK(status.st_mode)
                stamp = zlib.crc32(os.readlink(os.fsencode(path))) if is_link else status.st_mtime_ns
                found[path] = Seen(status.st_size, stamp, status.st_mode, status.st_ino)
    return found


def _wires() -> set[str]:
    """The host's mounts for what was not sent. Any look at one fails the job."""
    mounts = (line.split(b" ") for line in Path("/proc/self/mounts").read_bytes().split(b"\n"))
    points = (
        words[1] for words in mounts if words[:3:2] == [b"tidepool-wire", b"devpts"]
    )  # the host's `WIRE`
    return {os.fsdecode(each.decode("unicode_escape").encode("latin-1")) for each in points}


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
    def __init__(self, plan: dict[str, Any]) -> None:
        self._jobs, self._mounts, self._wires = plan["jobs"], plan["mounts"], _wires()
        self._outside: list[str] = plan["outside"]
        self._settings: list[str] = plan["settings"]
        self._scope: dict[str, Any] = {}
        self._made: dict[tuple[int, bytes], tuple[object, object]] = {}
        self._sets: dict[str, Any] = {}
        exec(plan["sets"], self._sets)
        self._mark: int = plan["mark"]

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
                if isinstance(pickled, bytes):
                    mine[name] = self._loaded_once(mine.get(name), pickled)
                elif name in mine or isinstance(pickled, tuple):
                    mine[name] = self._loaded(mine.get(name), pickled)
        for name, parts in told["rules"].items():
            self._set_rule(scope["rules"]._rules[name], parts)
        resources = told["resources"]
        if job.threads != told["threads"]:  # what follows from them is worked out again, from those variables
            threads, job._resources = job.threads, None
            resources = {
                name: each for name, each in resources.items() if name not in told["threaded_resources"]
            }
            resources["_cores"] = threads
        job._resources = type(job.resources)(fromdict=dict(job.resources.items()) | resources)
        job._params = None  # they may follow from all those
        values, places = told["params"]
        if job.threads != told["threads"]:
            values = [None if at in told["threaded"] else each for at, each in enumerate(values)]
        _fill(job.params, list(map(self._loaded, chain(job.params, repeat(None)), values)), places)
        for name, text in told["shell"].items():
            text = self._settled(getattr(shell, name), text)
            if all(map(self._has, re.findall(f"{_PATH_BEGINS}/{_IN_A_PATH}+", text or ""))):
                setattr(shell, name, text)
        if command := self._settled(job.rule.shellcmd, told["command"]):
            scope = scope | {"shell": partial(shell, command)}  # which looks at its caller's frame
            job.rule.shellcmd = command
            job.rule.run_func = FunctionType(body.__code__, scope, argdefs=body.__defaults__)
        self._require_none_absent(job)

    def _set_rule(self, proxy: Any, parts: dict[str, list[Any]]) -> None:
        """Another rule, whose values this one names as in `rules.simulate.params.seed`."""
        from snakemake.io import IOFile

        for own in (proxy.rule.params, proxy.params):
            values, places = parts["params"]
            _fill(own, list(map(self._loaded, chain(own, repeat(None)), values)), places)
        for kind in ("input", "output", "log"):
            own, (names, places) = getattr(proxy, kind), parts[kind]
            known = {str(file): file for file in own if isinstance(file, str)}
            functions = iter([each for each in own if not isinstance(each, str)])
            files = [
                next(functions, None) if name is None else known.get(name) or IOFile(name, rule=proxy.rule)
                for name in names
            ]
            _fill(own, files, places)

    def _require_none_absent(self, job: Any) -> None:
        """Python may take a path as a mere label, and fails when it uses one. Others cannot be watched."""
        from snakemake.script import PythonScript
        from snakemake_interface_common.exceptions import WorkflowError

        absent = {}
        for path in self._outside:
            is_used = path in self._settings or path in f"{job.shellcmd} {list(job.params)}"
            is_made = re.search(rf"""(?<!>)>\s*["']?{re.escape(path)}""", job.shellcmd or "")
            if is_used and not is_made and not self._is_wired(path) and not os.path.exists(path):
                absent[path] = (
                    f"The rule {job.rule.name} names {path}, which its job does not have. "
                    "Keep it in a folder of its own, outside the system's."
                )
        if not absent:
            return
        watch = f"{Path(LOOKS).read_text()}\nforbid({absent!r}, {COMPLAINT!r})"
        if job.is_run:
            exec(watch, {})
        elif str(job.rule.script).endswith(".py"):
            preamble = PythonScript.get_preamble
            PythonScript.get_preamble = lambda script: f"{preamble(script)}exec({watch!r}, {{}})\n"
        else:
            raise WorkflowError(next(iter(absent.values())))

    def _has(self, path: str) -> bool:
        is_there = not self._is_wired(path) and os.path.exists(path)
        return is_there and os.stat(path).st_mtime_ns % 10**9 != self._mark

    def _is_wired(self, path: str, hops: int = 40) -> bool:
        """Whether a look at it would trip a wire."""
        for each in (*Path(path).parents[::-1], Path(path)):
            if os.path.normpath(each).replace("//", "/") in self._wires:
                return True
            if hops and os.path.islink(each):
                return self._is_wired(
                    str(each.parent / each.readlink() / Path(path).relative_to(each)), hops - 1
                )
        return False

    def _loaded_once(self, own: Any, pickled: bytes) -> object:
        """So that names which share a value still do."""
        if (key := (id(own), pickled)) not in self._made:
            self._made[key] = own, self._loaded(own, pickled)
        return self._made[key][1]

    def _loaded(self, own: Any, pickled: Any) -> object:
        """`pickled` is the whole value, its parts by key or in a list, or which code it is and those."""
        if isinstance(pickled, tuple):
            return self._loaded(self._as_named(own, pickled[0]), pickled[1])
        if isinstance(pickled, list):
            if not isinstance(own, list | tuple) or len(own) != len(pickled):
                raise ValueError(_CANNOT_BE_SENT.format(own))
            items = list(map(self._loaded, own, pickled))
            if isinstance(own, list):
                own[:] = items
            return own if all(map(is_, own, items)) else getattr(own, "_make", type(own))(items)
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

    def _as_named(self, own: object, which: tuple[str, str, object]) -> object:
        """The function or class that the submitter has in this place."""
        if which_code(own, self._scope) == which:
            return own
        module, name, _ = which
        for scope in (self._scope, getattr(sys.modules.get(module), "__dict__", {})):
            if name in scope and which_code(scope[name], self._scope) == which:
                return scope[name]
        raise ValueError(_CANNOT_BE_SENT.format(name))

    def _settled(self, own: Any, theirs: Any) -> Any:
        """The submitter's value, but for paths outside the workflow, which each machine knows best itself."""
        if isinstance(theirs, str | PurePath):
            if not isinstance(own, str | PurePath):
                return theirs
            return (
                own if str(own) == str(theirs) else type(theirs)(self._with_own_paths(str(own), str(theirs)))
            )
        if type(theirs) in (list, tuple) or (isinstance(theirs, tuple) and hasattr(theirs, "_make")):
            pairs = chain(own if isinstance(own, list | tuple) else (), repeat(None))
            return getattr(theirs, "_make", type(theirs))(map(self._settled, pairs, theirs))
        if not callable(theirs):
            for name, value in getattr(theirs, "__dict__", {}).items():
                if isinstance(value, str | PurePath):
                    vars(theirs)[name] = self._settled(getattr(own, "__dict__", {}).get(name), value)
        if isinstance(theirs, dict) and isinstance(own, dict):
            for key, value in list(theirs.items()):
                theirs[key] = self._settled(own.get(key), value)
        return theirs

    def _with_own_paths(self, own: str, theirs: str) -> str:
        ours, parts = (re.split(f"({_PATH_BEGINS}/{_IN_A_PATH}+)", each) for each in (own, theirs))
        for at in range(1, len(parts), 2) if len(ours) == len(parts) else ():
            is_homes = any(map(Path(ours[at]).is_relative_to, self._mounts)) or self._is_wired(ours[at])
            if not is_homes and _is_a_place(ours[at]) and not self._has(parts[at]):
                parts[at] = ours[at]
        return "".join(parts)


def which_code(value: Any, scope: dict[str, Any]) -> tuple[str, str, object]:
    """Its module and name, and for the Snakefile's functions their place, since lambdas have one name."""
    if isinstance(value, partial):
        return *which_code(value.func, scope)[:2], ("partial", which_code(value.func, scope)[2])
    if not callable(value) or not hasattr(value, "__name__"):
        return *which_code(type(value), scope)[:2], "instance"
    place = None
    if isinstance(value, FunctionType) and (value.__globals__ is scope or value.__name__ == "<lambda>"):
        place = max((last or 0, end or 0) for _, last, _, end in value.__code__.co_positions())
    return str(getattr(value, "__module__", None) or type(value).__module__), value.__name__, place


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


def _survey_all(tops: list[str]) -> dict[str, Seen]:
    wires = _wires()
    return {path: seen for top in tops for path, seen in survey(top, wires).items()}


def _changes(before: dict[str, Seen], after: dict[str, Seen], mark: int) -> dict[str, Change]:
    """The host sees a placeholder opened, but one can also be linked or moved, and it holds only zeros."""
    found = {}
    blanks = {(each.inode, each.size): path for path, each in before.items() if _is_blank(each, mark)}
    for path in {path for path, _ in before.items() ^ after.items()}:
        old, now = before.get(path, Seen()), after.get(path, Seen())
        is_in_place = old.inode == now.inode != 0
        # The host makes each setuid, and a new file may have a deleted one's number.
        if (blank := blanks.get((now.inode, now.size))) and (_is_blank(now, mark) or now.mode & S_ISUID):
            if blank != path:
                sys.exit(f"The job used {blank}, which was not sent. Declare it as an input.")
        else:
            found[path] = Change(is_in_place, is_in_place and old[:2] == now[:2])
    return found


def _note_inputs(found: dict[str, Change], plan: dict[str, Any]) -> None:
    """The submitter compares them with its own, so a rule that only reads pays for no checksum."""
    inputs, made = set(plan["inputs"]), set(plan["made"])
    for path, how in found.items():
        places = {path, *map(str, PurePath(path).parents)}
        is_a_tools = not {"__pycache__", ".snakemake_timestamp"}.isdisjoint(path.split("/"))
        is_in_an_input = any(map(os.path.lexists, places & inputs))  # one may be used up whole, as by `mv`
        if is_in_an_input and not (how.is_only_mode or is_a_tools or places & made):
            found[path] = how._replace(content=content_of(path))


def content_of(path: str) -> str:
    """Empty for a folder, or for nothing."""
    if os.path.isfile(path):
        return f"file {_sum(path).hex()}"
    return f"link {os.readlink(path)}" if os.path.islink(path) else ""


def _sums(tops: list[str], mark: int) -> dict[str, bytes]:
    """Equal times prove nothing: a job can put them back, and a write through mmap need not move them."""
    found = _survey_all(tops).items()
    return {path: _sum(path) for path, each in found if S_ISREG(each.mode) and not _is_blank(each, mark)}


def _sum(path: str) -> bytes:
    with suppress(PermissionError), open(path, "rb") as reader:
        return hashlib.file_digest(reader, "sha256").digest()
    return b""


def _is_blank(file: Seen, mark: int) -> bool:
    return file.size > 0 and file.changed_at % 10**9 == mark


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


def _take_storage_for_plain_files() -> None:
    """The submitter retrieves and stores them, and the job has only their local copies."""
    from snakemake import storage
    from snakemake.io import flag

    def plain(path: Any, stored: Any) -> Any:
        local = flag(str(stored.local_path()), "local")  # so that a default provider passes over it
        local.flags.update(getattr(path, "flags", {}))
        return local

    storage.flag_with_storage_object = plain


def _end_without_a_wait() -> None:
    """Snakemake's scheduler sets a timer of a second at each step, and Python would wait for the last."""
    from snakemake.scheduling.job_scheduler import JobScheduler

    def look_again(scheduler: Any, delay: float) -> None:
        (timer := threading.Timer(delay, scheduler._open_jobs.release)).daemon = True
        timer.start()

    JobScheduler._schedule_reevalutation = look_again  # so spelt


def main() -> None:
    """It stands in for `python`, so its arguments begin with `-m snakemake`."""
    if os.path.exists(RULE_SOFTWARE):
        exec(Path(RULE_SOFTWARE).read_text(), own := dict[str, Any](__file__=RULE_SOFTWARE))
        own["use"](identity)
    from snakemake import cli
    from snakemake.executors.local import Executor
    from snakemake.workflow import Workflow

    plan, arguments = pickle.loads(Path(PLAN).read_bytes()), sys.argv[3:]
    os.umask(plan["umask"])
    submitter, run = _Submitter(plan), Executor.run_single_job

    def run_as_told(executor: Any, job: Any) -> Any:
        submitter.instruct(job)
        return run(executor, job)

    _pass_targets_as_words()
    _take_storage_for_plain_files()
    _end_without_a_wait()
    Executor.run_single_job = run_as_told
    Executor.get_python_executable = lambda _: (
        f"{sys.executable} -{'IB' if sys.flags.isolated else 'P'} {PROGRAM}"
    )
    for folder in (folders := plan["folders"]):
        os.makedirs(folder, exist_ok=True)
    os.chdir(folders[0])
    Workflow.workdir = lambda *_: os.chdir(folders[-1])  # the job's Snakefile may come to another
    exec(plan["sent_files"], scope := dict[str, Any]())
    if is_first := not (changes := Path(CHANGES)).exists():  # or it is for one rule of a group
        changes.write_text("{}")
        for path, text in plan["code"].items():
            if (file := Path(path)).read_bytes() != text:  # it has been edited since Snakemake read it
                file.chmod(file.stat().st_mode | S_IWUSR)
                file.write_bytes(text)
    before = _survey_all(plan["mounts"])
    sent = (path for path, each in before.items() if each.mode and not _is_blank(each, plan["mark"]))
    files, include = scope["SentFiles"](folders[0], sent), Workflow.include

    def include_again(*given: Any, **options: Any) -> Any:
        with files.kept(folders[0]):
            return include(*given, **options)

    Workflow.include = include_again
    sys.argv[1:] = arguments
    if not is_first:
        cli.main()
    sums = _sums(plan["updated"], plan["mark"])
    try:
        cli.main()
    finally:
        found = _changes(before, after := _survey_all(plan["mounts"]), plan["mark"])
        for path, old in sums.items():
            if path in after and found.get(path, Change(True, True)).is_only_mode and _sum(path) != old:
                found[path] = Change(is_in_place=True)
        _note_inputs(found, plan)
        changes.write_text(json.dumps(found))
        if (complaint := Path(COMPLAINT)).exists():
            sys.exit(complaint.read_text())


if __name__ == "__main__":
    main()
