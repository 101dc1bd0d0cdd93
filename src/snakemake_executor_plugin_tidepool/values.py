"""What a rule's job came to on the submitter's machine. `in_job` holds the job to it."""

import inspect
import io
import os
import pickle
import re
import sys
import sysconfig
from argparse import Namespace
from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator
from enum import EnumMeta
from functools import cache, partial
from itertools import chain, repeat
from pathlib import Path, PurePath
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from snakemake_executor_plugin_tidepool.in_job import SNAKEFILE, bound_values, fixed_facts, which_code
from snakemake_executor_plugin_tidepool.paths import is_in
from tidepool.client import sets

_Orders = Container[tuple[object, ...]]
Pickling = Callable[[object, dict[str, Any]], bytes | None]

_LIMIT = re.compile(r"(mem|disk)(_mi?b)?|runtime")
_RESOURCES_OF_THE_HOST = {"tmpdir", "_cores", "_nodes"}
_INSTALLED = tuple(f"{folder}/" for folder in sysconfig.get_paths().values())
_WRAPPERS: tuple[Any, ...] = (FunctionType, staticmethod, classmethod, type(cache(print)))


def values_of(job: Any, made: set[Path], pickled: Pickling | None = None) -> dict[str, Any]:
    """What follows from a file that is still to be `made`, as in a group, is left to the job."""
    from snakemake.shell import shell

    scope, pickled = job.rule.run_func.__globals__, pickled or _pickled
    is_early = any(is_in(file, made) for file in job.input)
    given = list(zip(job.params, chain(job.rule.params, repeat(None)), strict=False))
    params = [
        None
        if is_early and _takes(how, "input")
        else pickled(value, scope) or _whole_or_in_parts(value, scope, set(), pickled)
        for value, how in given
    ]
    ways = {name: each._evaluator for name, each in job.rule.resources.items()}
    # The job may work these out again, but only what they came to tells one run's work from another's.
    again = [*job.rule.params, *ways.values()] if pickled is _pickled else []
    again += (pair for pair, sent in zip(given, params, strict=True) if not isinstance(sent, bytes))
    variables: dict[str, dict[str, object]] = {}
    named, rules = _named_by(job, [*again, shell._process_prefix, shell._process_suffix])
    for own, name in named:
        if sent := _whole_or_in_parts(own[name], scope, set(), pickled):
            variables.setdefault(SNAKEFILE if own is scope else own["__name__"], {})[name] = sent
    files = {"input": job.input, "output": job.output, "log": job.log}
    resources = {
        name: each
        for name, each in job.resources.items()
        if name not in _RESOURCES_OF_THE_HOST and type(each) in (int, float, str)
        if not is_early or (name in job.rule.resources and not job.rule.resources[name].is_evaluable())
    }
    return {
        **{kind: (list(map(str, each)), dict(each._get_names())) for kind, each in files.items()},
        "facts": fixed_facts(job),
        "params": (params, dict(job.params._get_names())),
        "variables": variables,
        "rules": {name: _of_a_rule(each, scope, pickled) for name, each in rules.items()},
        "resources": resources,
        "threads": job.threads,
        "threaded": [at for at, given in enumerate(job.rule.params) if _takes(given, "threads", "resources")],
        "threaded_resources": sorted(name for name, how in ways.items() if _takes(how, "threads")),
        "command": job.rule.shellcmd and str(job.rule.shellcmd),
        "shell": {name: getattr(shell, name) for name in ("_process_prefix", "_process_suffix")},
    }


def work_of(job: Any, made: set[Path]) -> bytes:
    """The values that decide what it makes, alike in every run."""
    scope = job.rule.run_func.__globals__
    orders = [tuple(each) for each in scope.values() if isinstance(each, set | frozenset)]
    values = values_of(job, made, partial(canonical, from_sets=orders))
    inputs, places = values["input"]
    values["input"] = (
        _in_order(inputs, orders),
        {name: _in_order(inputs[at : end or at + 1], orders) for name, (at, end) in places.items()},
    )
    values["resources"] = {k: v for k, v in values["resources"].items() if not _LIMIT.fullmatch(k)}
    for rule in values["rules"].values():
        rule["input"] = _in_order(rule["input"][0], orders)
    del values["threads"]
    settings = (
        job.dag.workflow.workflow_settings.wrapper_prefix,
        job.dag.workflow.output_settings.benchmark_extended,
    )
    config = _whole_or_in_parts(scope.get("config"), scope, set(), partial(canonical, from_sets=()))
    return canonical((values, config, str(settings)), {}) or os.urandom(16)


def _in_order(files: list[str], orders: list[tuple[object, ...]]) -> object:
    """Their order counts, as for `cat {input}`, unless they name a set's members in that set's order."""
    for order in (each for each in orders if len(each) > 1):
        rest = iter(files)
        if all(any(str(member) in (file or "") for file in rest) for member in order):
            return set(files)
    return files


def _whole_or_in_parts(value: Any, scope: dict[str, Any], seen: set[int], pickled: Pickling) -> object:
    """Of a class, or of what holds code, the job's own gets the parts that can travel."""
    if not callable(value) and (whole := pickled(value, scope)):
        return whole
    parts = _in_parts(value, scope, seen, pickled)
    is_code = inspect.isroutine(value) or isinstance(value, type | partial) or type(value).__name__ == "ufunc"
    return (
        (which_code(value, scope), parts) if is_code or _is_a_class_of_its_own(type(value), scope) else parts
    )


def _in_parts(value: Any, scope: dict[str, Any], seen: set[int], pickled: Pickling) -> object:
    is_own_code = isinstance(value, FunctionType) and (
        value.__globals__ is scope or _is_own(value.__globals__)
    )
    if (is_own_code or type(value) is partial) and id(value) not in seen:
        bound = bound_values(value)
        sent = {
            key: _whole_or_in_parts(each, scope, seen | {id(value)}, pickled) for key, each in bound.items()
        }
        # A flag in a closure may say that a connection there is open.
        is_whole = all(
            inspect.isroutine(bound[key]) or (part[1] if type(part) is tuple else part) is not None
            for key, part in sent.items()
        )
        return {key: part for key, part in sent.items() if part and (is_whole or key[0] != "__closure__")}
    if isinstance(value, list | tuple) and id(value) not in seen:
        items = [_whole_or_in_parts(each, scope, seen | {id(value)}, pickled) for each in value]
        return items if any(items) or all(map(callable, value)) else None  # such as open files
    kind = value if isinstance(value, type) else type(value)
    is_own = _is_a_class_of_its_own(kind, scope)
    if id(value) in seen or isinstance(kind, EnumMeta) or not (is_own or isinstance(value, dict)):
        return None
    seen.add(id(value))
    parts = value if isinstance(value, dict) else getattr(value, "__dict__", {})
    return {
        key: part
        for key, each in list(parts.items())
        if type(key) in (str, int) and str(key)[:2] != "__" and not hasattr(type(each), "__get__")
        if (part := _whole_or_in_parts(each, scope, seen, pickled))
    }


def _of_a_rule(proxy: Any, scope: dict[str, Any], pickled: Pickling) -> dict[str, object]:
    params = [
        pickled(each, scope) or _whole_or_in_parts(each, scope, set(), pickled) for each in proxy.params
    ]
    found: dict[str, object] = {"params": (params, dict(proxy.params._get_names()))}
    for kind in ("input", "output", "log"):
        files = getattr(proxy, kind)
        found[kind] = (
            [str(each) if isinstance(each, str) else None for each in files],
            dict(files._get_names()),
        )
    return found


def _named_by(job: Any, params: Iterable[object]) -> tuple[list[tuple[dict[str, Any], str]], dict[str, Any]]:
    """The variables and rules that its code or `params` may name, in the workflow and its own modules."""
    rules: dict[str, Any] = {}
    scope = job.rule.run_func.__globals__
    scopes, words, seen = {id(scope): scope}, set[str](), set[tuple[int, str]]()
    met: dict[int, object] = {}
    reached = [job.rule.run_func, str(job.rule.shellcmd), *params]
    while reached:
        for value in _with_what_they_hold(reached, scope, met):
            if isinstance(value, str):  # which `shell` may fill from any variable
                words.update(re.findall(r"\w+", " ".join(re.findall(r"\{[^{}]*", value))))
            if isinstance(value, ModuleType) and _is_own(vars(value)):
                scopes[id(vars(value))] = vars(value)
            for function in _functions_in(value):
                if function.__globals__ is scope or _is_own(function.__globals__):
                    scopes[id(function.__globals__)] = function.__globals__
                    words.update(re.findall(r"\w+", " ".join(_words_in(function.__code__, {}))))
        new = {
            (key, name) for key, own in scopes.items() for name in words & own.keys() if name[:2] != "__"
        } - seen
        seen |= new
        reached = [scopes[key][name] for key, name in new]
        for name, proxy in scope["rules"]._rules.items() if {"rules", "get_rule"} & words else ():
            if name not in rules and (name in words or "getattr" in words):
                reached += rules.setdefault(name, proxy).params
    return [(scopes[key], name) for key, name in sorted(seen, key=lambda each: each[1])], rules


def _with_what_they_hold(
    values: list[Any], scope: dict[str, Any], met: dict[int, object]
) -> Iterator[object]:
    """Code may be in a table, a `partial`, a decorator's closure or an object of the workflow's own."""
    for value in values:
        is_plain = type(value) in (bytes, int, float, bool) or (type(value) is str and "{" not in value)
        if is_plain or id(value) in met:
            continue
        yield met.setdefault(id(value), value)
        kind = type(value)
        if isinstance(value, dict | list | tuple | set | frozenset):
            values += value.values() if isinstance(value, dict) else value
        elif isinstance(value, partial):
            values += (value.func, *bound_values(value).values())
        elif isinstance(value, FunctionType):
            values += (*bound_values(value).values(), *vars(value).values())
        elif isinstance(value, MethodType):
            values += (value.__func__, value.__self__)
        elif _is_a_class_of_its_own(value if isinstance(value, type) else kind, scope):
            values += (kind, *getattr(value, "__dict__", {}).values())


def _is_a_class_of_its_own(kind: type, scope: dict[str, Any]) -> bool:
    is_the_snakefiles = scope.get(kind.__name__) is kind and _is_the_snakefiles(kind)
    module = getattr(sys.modules.get(kind.__module__), "__dict__", {})
    return is_the_snakefiles or kind in (SimpleNamespace, Namespace) or _is_own(module)


def _functions_in(value: object) -> Iterator[FunctionType]:
    """It, what it wraps, or its methods."""
    kinds = (value if isinstance(value, type) else type(value)).__mro__
    for each in (value, *(each for kind in kinds for each in vars(kind).values())):
        if isinstance(each, property):
            each = each.fget
        if isinstance(each, FunctionType):
            yield each
        if isinstance(each, _WRAPPERS) and isinstance(inner := inspect.unwrap(each), FunctionType):
            yield inner


def _is_own(module: dict[str, Any]) -> bool:
    file = module.get("__file__")
    return isinstance(file, str) and file.endswith(".py") and not file.startswith(_INSTALLED)


def texts_of(job: Any) -> Iterator[str]:
    """All in a job's command or code, and in its parameters, that may name a file."""
    from snakemake.shell import shell

    yield from _texts_in([job.params, shell._process_prefix, shell._process_suffix])
    if job.is_run:
        scope = job.rule.run_func.__globals__
        for word in _words_in(job.rule.run_func.__code__, scope):
            yield from (word, f"{word}.py")
            if isinstance(scope.get(word), str | PurePath):
                yield str(scope[word])
    elif job.shellcmd:
        yield job.shellcmd


def settings_of(job: Any) -> Iterator[str]:
    """The texts in `config` whose keys the job's code or script gives."""
    scope, script = job.rule.run_func.__globals__, Path(str(job.rule.basedir), job.rule.script or "")
    if job.is_run:
        words = set(_words_in(code := job.rule.run_func.__code__, scope, only_texts=True))
        words |= {"config"}.intersection(_words_in(code, scope))
    else:
        text = script.read_text(errors="replace") if os.path.isfile(script) else ""
        names = "|".join(["config", *re.findall(r"(\w+)\s*(?:=|<-)\s*snakemake.config\s*\n", text)])
        words = set(re.findall(r"[\w-]+", " ".join(["config", *re.findall(rf"\b(?:{names})(.*)", text)])))
    found: list[object] = [{"config": scope.get("config")}]
    for value in found:
        if isinstance(value, dict):
            found += (each for key, each in value.items() if key in words)
        else:
            yield from _texts_in(value)


def _texts_in(value: object) -> Iterator[str]:
    if isinstance(value, str | PurePath):
        yield str(value)
    elif isinstance(value, list | tuple | set | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _texts_in(each)


def _words_in(body: CodeType, scope: dict[str, Any], only_texts: bool = False) -> Iterator[str]:
    """The names and texts in it, and in the functions of that scope which it names."""
    codes = [body]
    for code in codes:
        for each in (*code.co_names, *code.co_consts):
            if isinstance(each, str):
                if not only_texts or each in code.co_consts:
                    yield each
                if isinstance(named := scope.get(each), FunctionType) and named.__globals__ is scope:
                    each = named.__code__
            if isinstance(each, CodeType) and each not in codes:
                codes.append(each)


def _takes(given: object, *names: str) -> bool:
    return callable(given) and not set(names).isdisjoint(inspect.signature(given).parameters)


def _pickled(value: object, scope: dict[str, Any]) -> bytes | None:
    """None for code, open files and Snakemake's own state, which the job makes for itself."""
    try:
        _Pickler(file := io.BytesIO(), scope).dump(value)
    except Exception:
        return None
    return file.getvalue()


def canonical(value: object, scope: dict[str, Any], from_sets: _Orders | None = None) -> bytes | None:
    """A pickle that nothing loads. It is the same for equal values, whatever their order and sharing.

    With `from_sets`, a dictionary's order counts, unless it is one of those, which differ in every run.
    """
    try:
        _Canonical(file := io.BytesIO(), scope, from_sets).dump(value)
    except Exception:  # as for a value that holds itself
        return _pickled(value, scope)
    return file.getvalue()


def _is_the_snakefiles(kind: type) -> bool:
    """No module has it, so it goes by its name."""
    return getattr(sys.modules.get(kind.__module__), kind.__name__, None) is not kind


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, scope: dict[str, Any]) -> None:
        super().__init__(file)
        self._sets: dict[int, sets.InOrder] = {}
        kinds = ((name, each) for name, each in scope.items() if isinstance(each, type))
        self._classes = {id(each): name for name, each in kinds if _is_the_snakefiles(each)}

    def persistent_id(self, value: object) -> object:
        return self._classes.get(id(value)) or sets.stand_in(value, self._sets)

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Path):  # whose module differs between versions of Python
            return eval, (f"__import__('pathlib').Path({str(value)!r})",)
        is_snakemakes = (
            str(type(value).__module__).startswith("snakemake") and id(type(value)) not in self._classes
        )
        if is_snakemakes and not isinstance(value, list):
            if isinstance(value, str):
                return str, ("".join(value),)
            raise pickle.PicklingError
        return NotImplemented


class _Canonical(_Pickler):
    def __init__(self, file: io.BytesIO, scope: dict[str, Any], from_sets: _Orders | None) -> None:
        super().__init__(file, scope)
        self._from_sets = from_sets
        self._file, self.fast = file, True  # which leaves out whether two objects are one

    def persistent_id(self, value: Any) -> object:
        is_mapping = isinstance(value, dict) and type(value) is not OrderedDict
        is_mapping = is_mapping and (self._from_sets is None or tuple(value) in self._from_sets)
        if not (is_mapping or isinstance(value, set | frozenset)):
            return self._classes.get(id(value))
        inner, items = _Canonical(io.BytesIO(), {}, self._from_sets), []
        inner._classes = self._classes
        for each in value.items() if is_mapping else value:
            inner._file.seek(0)
            inner._file.truncate()
            inner.dump(each)
            items.append(inner._file.getvalue())
        return type(value).__name__, sorted(items), list(getattr(value, "__dict__", {}).items())


def code_as_read(workflow: Any) -> dict[str, bytes]:
    """Its Snakefiles, scripts and own modules, by real path. A later edit must not reach this run."""
    from snakemake.sourcecache import LocalSourceFile

    modules = (getattr(each, "__dict__", {}) for each in list(sys.modules.values()))
    paths = [each["__file__"] for each in modules if _is_own(each)]
    paths += filter(None, map(script_of, workflow.rules))
    found = {os.path.realpath(each): Path(each).read_bytes() for each in filter(os.path.isfile, paths)}
    for source in (each for each in workflow.included if isinstance(each, LocalSourceFile)):
        with workflow.sourcecache.open(source, "rb") as reader:
            found[os.path.realpath(source.get_path_or_uri(secret_free=True))] = reader.read()
    return found


def script_of(rule: Any) -> str:
    name = rule.script or rule.notebook
    return os.path.join(str(rule.basedir), name) if name else ""
