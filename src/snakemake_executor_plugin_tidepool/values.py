"""What a rule's job came to on the submitter's machine. `in_job` holds the job to it."""

import inspect
import io
import os
import pickle
import re
import sys
import sysconfig
from argparse import Namespace
from collections.abc import Iterator
from enum import EnumMeta
from functools import cache, partial
from itertools import chain, repeat
from pathlib import Path, PurePath
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from snakemake_executor_plugin_tidepool.in_job import SNAKEFILE, bound_values, fixed_facts
from snakemake_executor_plugin_tidepool.paths import is_in
from tidepool.client import sets

_RESOURCES_OF_THE_HOST = {"tmpdir", "_cores", "_nodes"}
_INSTALLED = tuple(f"{folder}/" for folder in sysconfig.get_paths().values())
_WRAPPERS: tuple[Any, ...] = (FunctionType, staticmethod, classmethod, type(cache(print)))


def values_of(job: Any, made: set[Path]) -> dict[str, Any]:
    """What follows from a file that is still to be `made`, as in a group, is left to the job."""
    from snakemake.shell import shell

    scope = job.rule.run_func.__globals__
    variables: dict[str, dict[str, object]] = {}
    for own, name in _variables_of(job):
        if pickled := _whole_or_in_parts(own[name], scope, set()):
            variables.setdefault(SNAKEFILE if own is scope else own["__name__"], {})[name] = pickled
    is_early = any(is_in(file, made) for file in job.input)
    params = [
        None if is_early and _takes(given, "input") else _pickled(value, scope)
        for value, given in zip(job.params, chain(job.rule.params, repeat(None)), strict=False)
    ]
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
        "resources": resources,
        "threads": job.threads,
        "threaded": [at for at, given in enumerate(job.rule.params) if _takes(given, "threads", "resources")],
        "command": job.rule.shellcmd and str(job.rule.shellcmd),
        "shell": {name: getattr(shell, name) for name in ("_process_prefix", "_process_suffix")},
    }


def _whole_or_in_parts(value: Any, scope: dict[str, Any], seen: set[int]) -> object:
    """Of a class, or of what holds code, the job's own gets the parts that can travel."""
    if not callable(value) and (pickled := _pickled(value, scope)):
        return pickled
    is_own_code = isinstance(value, FunctionType) and (
        value.__globals__ is scope or _is_own(value.__globals__)
    )
    if (is_own_code or type(value) is partial) and id(value) not in seen:
        bound = bound_values(value)
        sent = {key: _whole_or_in_parts(each, scope, seen | {id(value)}) for key, each in bound.items()}
        # A flag in a closure may say that a connection there is open.
        is_whole = all(part is not None or inspect.isroutine(bound[key]) for key, part in sent.items())
        return {key: part for key, part in sent.items() if part and (is_whole or key[0] != "__closure__")}
    kind = value if isinstance(value, type) else type(value)
    is_own = _is_own(getattr(sys.modules.get(kind.__module__), "__dict__", {}))
    is_own |= kind in (SimpleNamespace, Namespace) or (
        scope.get(kind.__name__) is kind and _is_the_snakefiles(kind)
    )
    if id(value) in seen or isinstance(kind, EnumMeta) or not (is_own or isinstance(value, dict)):
        return None
    seen.add(id(value))
    parts = value if isinstance(value, dict) else getattr(value, "__dict__", {})
    return {
        key: part
        for key, each in list(parts.items())
        if type(key) in (str, int) and str(key)[:2] != "__" and not hasattr(type(each), "__get__")
        if (part := _whole_or_in_parts(each, scope, seen))
    }


def _variables_of(job: Any) -> Iterator[tuple[dict[str, Any], str]]:
    """Those that the rule's code may name, in the Snakefile and in the workflow's own modules."""
    scope = job.rule.run_func.__globals__
    scopes, words, seen = {id(scope): scope}, set[str](), set[tuple[int, str]]()
    reached = [job.rule.run_func, *job.rule.params]
    while reached:
        for value in reached:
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
    return ((scopes[key], name) for key, name in sorted(seen, key=lambda each: each[1]))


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
            type(value).__module__.startswith("snakemake") and id(type(value)) not in self._classes
        )
        if is_snakemakes and not isinstance(value, list):
            if isinstance(value, str):
                return str, ("".join(value),)
            raise pickle.PicklingError
        return NotImplemented
