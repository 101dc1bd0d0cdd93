"""What a rule's job came to on the submitter's machine. `in_job` holds the job to it."""

import inspect
import io
import pickle
import re
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

from snakemake_executor_plugin_tidepool.in_job import fixed_facts

_OF_THE_HOST = {"threads", "resources"}


def values_of(job: Any) -> dict[str, Any]:
    scope = job.rule.run_func.__globals__
    functions = [each.__code__ for each in job.rule.params if isinstance(each, FunctionType)]
    words = {name for word in _words_in_code(job, *functions) for name in re.findall(r"\w+", word)}
    names, params = words & scope.keys(), list(map(_pickled, job.params))
    files = {"input": job.input, "output": job.output, "log": job.log}
    return {
        **{kind: (list(map(str, each)), dict(each._get_names())) for kind, each in files.items()},
        "facts": fixed_facts(job),
        "params": (params, dict(job.params._get_names())),
        "globals": {name: _pickled(scope[name]) for name in names if not callable(scope[name])},
        "attributes": dict(_attributes((scope[name] for name in names), words)),
        "threads": job.threads,
        "threaded": [at for at, given in enumerate(job.rule.params) if _asks_the_host(given)],
        "command": job.rule.shellcmd and str(job.rule.shellcmd),
    }


def _attributes(values: Iterable[object], words: set[str]) -> Iterator[tuple[tuple[str, str], bytes | None]]:
    """What the rule names in the workflow's own modules."""
    for module in values:
        file = Path(getattr(module, "__file__", None) or "/") if isinstance(module, ModuleType) else Path("/")
        if file.suffix == ".py" and not any(
            file.is_relative_to(each) for each in sysconfig.get_paths().values()
        ):
            for name in words & vars(module).keys():
                if not callable(value := getattr(module, name)):
                    yield (vars(module)["__name__"], name), _pickled(value)


def texts_of(job: Any) -> Iterator[str]:
    """All in a job's command or code, and in its parameters, that may name a file."""
    yield from _texts_in(job.params)
    if job.is_run:
        scope = job.rule.run_func.__globals__
        for word in _words_in_code(job):
            yield from (word, f"{word}.py")
            if isinstance(scope.get(word), str | PurePath):
                yield str(scope[word])
    elif job.shellcmd:
        yield job.shellcmd


def _texts_in(value: object) -> Iterator[str]:
    if isinstance(value, str | PurePath):
        yield str(value)
    elif isinstance(value, list | tuple | set | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _texts_in(each)


def _words_in_code(job: Any, *others: CodeType) -> Iterator[str]:
    """The names and texts in the rule's body, and in those of the Snakefile's functions that it names."""
    scope, codes = job.rule.run_func.__globals__, [job.rule.run_func.__code__, *others]
    for code in codes:
        for each in (*code.co_names, *code.co_consts):
            if isinstance(each, str):
                yield each
                if isinstance(named := scope.get(each), FunctionType) and named.__globals__ is scope:
                    each = named.__code__
            if isinstance(each, CodeType) and each not in codes:
                codes.append(each)


def _asks_the_host(given: object) -> bool:
    return callable(given) and not _OF_THE_HOST.isdisjoint(inspect.signature(given).parameters)


def _pickled(value: object) -> bytes | None:
    """None for code, open files and Snakemake's own state, which the job makes for itself."""
    try:
        _Pickler(file := io.BytesIO()).dump(value)
    except (pickle.PicklingError, TypeError, AttributeError):
        return None
    return file.getvalue()


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Path):  # whose module differs between versions of Python
            return eval, (f"__import__('pathlib').Path({str(value)!r})",)
        if type(value).__module__.startswith("snakemake") and not isinstance(value, list):
            if isinstance(value, str):
                return str, ("".join(value),)
            raise pickle.PicklingError
        return NotImplemented
