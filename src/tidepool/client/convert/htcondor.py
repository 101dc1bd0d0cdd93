"""What each command of an HTCondor submit file becomes."""

import os
import re
import shlex
from collections.abc import Callable, Mapping
from typing import Any

from tidepool.client.convert.conversion import (
    ANY_END,
    NO_EQUIVALENT,
    NO_GPU,
    NO_NETWORK,
    USE_LOGS,
    WHERE_MAIL_GOES,
    Conversion,
)
from tidepool.client.convert.submit_file import Queue, read_queues
from tidepool.client.convert.sweeping import Job, in_shell, marked, sweep_of
from tidepool.client.inputs import is_address
from tidepool.model.errors import TidepoolError
from tidepool.model.limits import MAX_ARRAY, MAX_PRIORITY
from tidepool.model.spec import CHECKPOINT_EXIT_CODE, NOTIFY_END, NOTIFY_HELD, REGISTRY_PREFIX, Resources
from tidepool.model.units import exact_size, parse_size


def _size(unit: str) -> Callable[[str], int]:
    return lambda text: parse_size(text + unit * text[-1].isdigit())


def _largest(unit: str) -> Callable[[str], int]:
    return lambda text: max(map(_size(unit), re.findall(r"[^,\s][^,]*(?<!\s)", text)))


def _between(least: int, most: int) -> Callable[[str], int]:
    return lambda text: min(max(int(text), least), most)


def _events(text: str) -> tuple[str, ...]:
    if text.lower() not in _NOTIFICATIONS:
        raise ValueError(text)
    return tuple(_NOTIFICATIONS[text.lower()])


def _image(text: str) -> str:
    if "://" in text.removeprefix(REGISTRY_PREFIX) and not is_address(text):
        raise ValueError(text)
    return text


_NOTIFICATIONS = {
    "never": [],
    "complete": [NOTIFY_END],
    "error": [NOTIFY_END, NOTIFY_HELD],
    "always": [NOTIFY_END, NOTIFY_HELD],
}
# Each with its key in a job file, how to read it, and how to write the largest that any job has.
_SETTINGS: dict[str, tuple[str, Callable[[str], Any], Callable[[Any], object]]] = {
    "requestmemory": ("memory", _size("MB"), exact_size),
    "requestdisk": ("disk", _size("KB"), lambda size: exact_size(max(size, 1 << 20))),
    **dict.fromkeys(
        ("retryrequestmemory", "retryrequestmemorymax"), ("max_memory", _largest("MB"), exact_size)
    ),
    **dict.fromkeys(("retryrequestdisk", "retryrequestdiskmax"), ("max_disk", _largest("KB"), exact_size)),
    **dict.fromkeys(("priority", "prio"), ("priority", _between(-MAX_PRIORITY, MAX_PRIORITY), int)),
    "maxmaterialize": ("max_running", _between(0, MAX_ARRAY), int),
    "notification": ("notify", _events, list),
    "requestcpus": ("cores", int, int),
    "maxretries": ("retries", int, int),
    "successexitcode": ("success_codes", int, lambda code: [code]),
    "allowedexecuteduration": ("time_limit", int, "{}s".format),
    "allowedjobduration": ("time_limit", int, "{}s".format),
    "+maxruntime": ("time_limit", int, "{}s".format),
    "batchname": ("name", str, str),
    "jobbatchname": ("name", str, str),
    "+jobbatchname": ("name", str, str),
    "containerimage": ("container", _image, str),
    "+singularityimage": ("container", _image, str),
    "dockerimage": ("container", str, lambda name: REGISTRY_PREFIX + name.removeprefix(REGISTRY_PREFIX)),
}
_OF_EACH_JOB = (
    *("executable", "arguments", "shell", "input", "environment", "initialdir", "initial_dir"),
    *("transfer_executable", "transfer_input_files", "transfer_output_files"),
)
_AS_IT_IS_HERE = {
    "universe": "vanilla|container|docker",
    "should_transfer_files": "yes",
    "when_to_transfer_output": "on_exit|on_exit_or_evict|on_success",
    "checkpoint_exit_code": str(CHECKPOINT_EXIT_CODE),
    "transfer_checkpoint_files": ".*",
    "getenv": "false",
    "request_gpus": "0",
}
_STEPS = "The pool chooses the steps by which a job grows."
_ADVICE = {
    **dict.fromkeys(("output", "error", "log", "stream_output", "stream_error"), USE_LOGS),
    **dict.fromkeys(("retry_request_memory_increase", "retry_request_disk_increase"), _STEPS),
    "notify_user": WHERE_MAIL_GOES,
    "concurrency_limits": "`max_running` limits the jobs of one array.",
    "request_gpus": NO_GPU,
    "getenv": "Put the variables that it needs in `env`.",
    "requirements": "Choose hosts with `labels`.",
    "should_transfer_files": "There is no shared file system, so list every file in `inputs`.",
    "transfer_output_remaps": "`tidepool fetch --into` chooses where results go.",
}
_WORD = re.compile(r"(?:'(?:[^']|'')*'|[^\s'])+")


def convert(conversion: Conversion) -> None:
    queues = read_queues(conversion)
    jobs = [_job(queue, variables) for queue in queues for variables in queue.jobs]
    variables = [each for queue in queues for each in queue.jobs]
    numbers = list(map(str, range(len(jobs))))
    counters = [name for name in ("process", "procid") if [e.get(name) for e in variables] == numbers] or [""]
    pattern = _job(queues[0], {n: marked(counters[0] if n in counters else n) for n in variables[0]})
    if not (sweep := sweep_of(jobs, variables, pattern, counters[0])):
        advice = "Convert each kind from a file of its own."
        raise conversion.refusal(
            queues[-1].line, f"Its jobs differ in their number of files or variables. {advice}"
        )
    conversion.settings |= sweep
    for key in dict.fromkeys(key for queue in queues for key in (*queue.statements, *queue.jobs[0])):
        if key.replace("_", "") in _SETTINGS:
            _add_setting(conversion, queues, key)
    for size in ("memory", "disk"):
        first, most = (conversion.settings.get(key) for key in (size, f"max_{size}"))
        if most and parse_size(most) < (parse_size(first) if first else getattr(Resources(), size)):
            del conversion.settings[f"max_{size}"]  # it starts with more than that
    for queue in queues:
        _remark_on_the_rest(queue)


def _job(queue: Queue, variables: Mapping[str, str]) -> Job:
    def value(key: str) -> str:
        return queue.value(key, variables)

    def remark(key: str, why: str) -> None:
        queue.conversion.remark(queue.statements[key].line if key in queue.statements else queue.line, why)

    inputs, results = (_paths(value(f"transfer_{each}_files")) for each in ("input", "output"))
    if any("://" in path and not is_address(path) for path in inputs):
        remark("transfer_input_files", NO_NETWORK)
    elif any(map(is_address, inputs)):
        remark(
            "transfer_input_files", "The pool fetches an address only if `tidepool origins list` allows it."
        )
    if value("transfer_output_files") == '""':
        remark("transfer_output_files", "Every file that a job makes is kept, unless `results` names some.")
    if stdin := value("input").removeprefix(os.devnull):
        inputs.append(stdin)
    for key in filter(value, ("initialdir", "initial_dir")):
        remark(key, "Inputs come from there, but `tidepool fetch --into` chooses where results go.")
    folder = value("initialdir") or value("initial_dir")
    inputs = [
        path if is_address(path) else os.path.join(folder, path)
        for path in inputs
        if is_address(path) or "://" not in path
    ]
    program = value("executable").strip('"')
    if not (program or value("shell")):
        raise queue.conversion.refusal(queue.line, "No `executable` comes before it.")
    if (
        program
        and not program.startswith(("/bin/", "/usr/"))
        and value("transfer_executable").lower() != "false"
    ):
        inputs.insert(0, program)
        program = f"./{os.path.basename(program)}"
    command = [program, *_words(value("arguments"), r"\s+")] if program else ["sh", "-c", value("shell")]
    if stdin:
        command = in_shell(command, f" <{shlex.quote(os.path.basename(stdin))}")
    pairs = (word.strip().partition("=") for word in _words(value("environment"), ";"))
    inputs = [path.removeprefix("./") or path for path in inputs]
    return Job(command, list(dict.fromkeys(inputs)), results, {name: text for name, _, text in pairs})


def _paths(text: str) -> list[str]:
    return list(filter(None, (each.strip().strip('"') for each in text.split(","))))


def _words(text: str, old_separator: str) -> list[str]:
    """In double quotes is the new syntax, where single quotes group and a doubled quote stands for one."""
    if not re.fullmatch('".*"', text):
        return list(filter(None, re.split(old_separator, text.replace('\\"', '"'))))
    words = _WORD.findall(text[1:-1].replace('""', '"'))
    return [re.sub("'((?:[^']|'')*)'", lambda quoted: quoted[1].replace("''", "'"), word) for word in words]


def _add_setting(conversion: Conversion, queues: list[Queue], key: str) -> None:
    setting, read, write = _SETTINGS[key.replace("_", "")]
    texts = {
        (queue.statements[key].line if key in queue.statements else queue.line, queue.value(key, variables))
        for queue in queues
        for variables in queue.jobs
    }
    values = set()
    for line, text in texts:
        try:
            if bare := re.sub(r"\s+#.*", "", text).strip('"'):
                values.add(read(bare))
        except (ValueError, TidepoolError):
            conversion.remark(line, f"Its value is not a plain one. Set `{setting}` yourself.")
    if values:
        conversion.settings[setting] = write(max(values))
    if len({text for _, text in texts}) > 1:
        for line, _ in texts:
            conversion.remark(line, f"All jobs of a sweep have the same `{setting}`.")


def _remark_on_the_rest(queue: Queue) -> None:
    values = " ".join(each.value for each in queue.statements.values()).lower()
    macros = queue.used | set(re.findall(r"\$\w*\(([\w.]+)", values))
    for key, (line, value) in queue.statements.items():
        if key in _OF_EACH_JOB:
            if re.search(r"\s#", value):
                queue.conversion.remark(line, "As in HTCondor, what follows # is part of its value.")
            if re.fullmatch('".*"', value) and value.count("'") % 2:
                raise queue.conversion.refusal(line, "A single quote is never closed.")
        elif (key, value.lower()) == ("notification", "error"):
            queue.conversion.remark(line, ANY_END)
        elif key in _AS_IT_IS_HERE and re.fullmatch(_AS_IT_IS_HERE[key], value, re.IGNORECASE):
            continue
        elif key.replace("_", "") not in _SETTINGS and (key in _ADVICE or key not in macros):
            queue.conversion.remark(line, _ADVICE.get(key, NO_EQUIVALENT))
