"""What an sbatch script becomes. The script itself is the job's command, and is not changed."""

import glob
import re
import shlex
from collections.abc import Iterator
from itertools import islice

from tidepool.client.convert.conversion import (
    ANY_END,
    NO_EQUIVALENT,
    NO_GPU,
    NO_NETWORK,
    USE_LOGS,
    WHERE_MAIL_GOES,
    Conversion,
)
from tidepool.client.convert.sweeping import escaped
from tidepool.model.errors import TidepoolError
from tidepool.model.job_paths import WORK
from tidepool.model.limits import MAX_ARRAY, MAX_PRIORITY
from tidepool.model.spec import NOTIFY_END, NOTIFY_HELD
from tidepool.model.units import exact_size, parse_size

_TASK = "SLURM_ARRAY_TASK_ID"
_IDS = dict.fromkeys(("SLURM_JOB_ID", "SLURM_JOBID"), "$TIDEPOOL_JOB")
_IDS["SLURM_ARRAY_JOB_ID"] = "${TIDEPOOL_JOB%.*}"
# Scripts take each task's own id for a seed, so it is a whole number of 31 bits.
_TASKS_ID = "$(((${TIDEPOOL_JOB%.*} * 1000003 + TIDEPOOL_TASK) % 2147483647))"
_IDS_IN_AN_ARRAY = dict.fromkeys(("SLURM_JOB_ID", "SLURM_JOBID"), _TASKS_ID)
# From these and the job's id, MPI and its like conclude that Slurm has started their processes.
_SIGNS_OF_SRUN = ("SLURM_NTASKS",)
_SHORT = {"J": "job-name", "t": "time", "c": "cpus-per-task", "n": "ntasks", "N": "nodes", "a": "array"}
_SHORT |= {"o": "output", "e": "error", "d": "dependency", "G": "gpus", "C": "constraint", "p": "partition"}
_COUNTS = ("cpus-per-task", "ntasks", "ntasks-per-node", "tasks-per-node")
_USUAL_NICE = 100
_MAIL_AT_THE_END = {"END", "FAIL", "ALL"}
_ADVICE = {
    "mail-user": WHERE_MAIL_GOES,
    **dict.fromkeys(("output", "error"), USE_LOGS),
    **dict.fromkeys(("gres", "gpus", "gpus-per-node", "gpus-per-task"), NO_GPU),
    **dict.fromkeys(("partition", "constraint"), "Choose hosts with `labels`."),
    "dependency": "Give the ids of Tidepool's jobs in `after`.",
    "nodes": "A job runs on one host.",
    "export": "Put the variables that it needs in `env`.",
}
_COMMAND = r"(?:^|[;&|(`]|\b(?:then|do|time|exec)\s)\s*"
_SYSTEM = r"(?:s?bin|usr|lib|lib64|dev|proc|etc|tmp|var/tmp)\b"
_IN_THE_BODY = {
    _COMMAND + r"(?:module|ml|spack)\s|\bactivate\b": "Send the software as `software` or `container`.",
    _COMMAND + r"(?:srun|sbatch|scontrol|squeue|sacct|seff)\b": "A job has none of Slurm's commands.",
    _COMMAND + r"(?:singularity|apptainer|docker)\s": "Name the image as `container` instead.",
    _COMMAND + r"(?:wget|curl|scp|git clone|(?:pip3?|conda) install)\s": NO_NETWORK,
    rf"""(?:^|[\s=<>])["']?(?:~/|/(?!{_SYSTEM})\w+/[\w$])|\$\{{?(?:HOME|SCRATCH|WORK|PROJECT)\b|\.\./""": (
        "A job sees no shared file system. Send its files as `inputs` or `data`."
    ),
}


def convert(conversion: Conversion) -> None:
    lines = [(number, line) for number, line in enumerate(conversion.lines, 1) if line.strip()]
    body = [(number, line) for number, line in lines if not line.lstrip().startswith("#")]
    script = _Script(conversion)
    for number, line in lines:
        if line.startswith("#SBATCH") and not (body and number > body[0][0]):
            script.read_directive(number, line)
        elif re.match(r"\s*#[ !]*SBATCH\s", line, re.IGNORECASE):
            conversion.remark(number, "Slurm ignores it too: #SBATCH must start a line, above any command.")
        elif re.match(r"#(PBS|BSUB)\s", line):
            conversion.remark(number, "sbatch may obey it, but only #SBATCH lines are converted.")
    interpreter = conversion.lines[0][2:].split(maxsplit=1) if conversion.lines[0].startswith("#!") else []
    command = [*map(str.strip, interpreter or ["bash"]), f"./{conversion.path.name}"]
    known = script.finish()
    named = {name for _, line in body for name in re.findall(r"\bSLURM\w+", line)}
    named.update(name for name in known if name not in _SIGNS_OF_SRUN)  # programs read them too
    named.update(["SLURM_ARRAY_JOB_ID"] * ("SLURM_ARRAY_TASK_COUNT" in known))
    script.env |= {name: value for name, value in known.items() if name in named}
    ids = _IDS | (_IDS_IN_AN_ARRAY if "SLURM_ARRAY_TASK_COUNT" in known else {})
    if computed := script.computed | {name: value for name, value in ids.items() if name in named}:
        command = ["sh", "-c", " ".join([*map("=".join, computed.items()), "exec", shlex.join(command)])]
    inputs = [conversion.path.name]
    for number, line in body:
        inputs += _files_named(conversion, line)
        for pattern, why in _IN_THE_BODY.items():
            if re.search(pattern, line):
                conversion.remark(number, why)
        for name in re.findall(r"\$\{?(SLURM\w+)", line):
            if name not in script.env and name not in computed:
                conversion.remark(number, f"{name} is not set.")
    if b"\r" in conversion.path.read_bytes():
        conversion.remark(1, "The script has Windows line ends, which a shell misreads. Run dos2unix on it.")
    if "each" in conversion.settings:
        command, inputs = list(map(escaped, command)), list(map(escaped, inputs))
        script.env = {name: escaped(value) for name, value in script.env.items()} | {_TASK: "{index}"}
    conversion.settings |= {"command": command, "inputs": list(dict.fromkeys(inputs)), "env": script.env}


class _Script:
    def __init__(self, conversion: Conversion) -> None:
        self._conversion, self._settings = conversion, conversion.settings
        self._numbers: dict[str, int] = {}
        self._tasks: list[int] = []
        self.env: dict[str, str] = {}
        self.computed: dict[str, str] = {}  # variables, as a shell works them out

    def read_directive(self, number: int, line: str) -> None:
        try:
            options = list(_options(shlex.split(line.removeprefix("#SBATCH"), comments=True)))
        except ValueError:
            raise self._conversion.refusal(number, "A quote is never closed.") from None
        for name, value in options:
            try:
                why = self._carry(name, value)
            except (ValueError, TidepoolError):
                why = "Its value is not one that Slurm takes."
            if why:
                self._conversion.remark(number, f"{name!r}: {why}" if len(options) > 1 else why)

    def finish(self) -> dict[str, str]:
        """Returns those of Slurm's variables that have a meaning here."""
        numbers, tasks = self._numbers, self._tasks
        threads = numbers.get("cpus-per-task", 1)
        ranks = next(filter(None, map(numbers.get, _COUNTS[1:])), 1)
        cores = threads * ranks
        known: dict[str, object] = {"CPUS_PER_TASK": threads, "NTASKS": ranks, "CPUS_ON_NODE": cores}
        known |= {"NNODES": 1, "JOB_NUM_NODES": 1, "SUBMIT_DIR": WORK, "TMPDIR": "/tmp"}
        known["JOB_NAME"] = self._settings.get("name", self._conversion.path.name)
        self._settings["cores"] = cores if cores != 1 else None
        if memory := numbers.get("mem") or numbers.get("mem-per-cpu", 0) * cores:
            self._settings["memory"], known["MEM_PER_NODE"] = exact_size(memory), memory >> 20
        if tasks:
            known |= {"ARRAY_TASK_COUNT": len(tasks), "ARRAY_TASK_MIN": tasks[0], "ARRAY_TASK_MAX": tasks[-1]}
            step = tasks[1] - tasks[0] if len(tasks) > 1 else 1
            known["ARRAY_TASK_STEP"] = step
            if tasks == list(islice(range(tasks[0], tasks[-1] + 1, step), len(tasks))):
                self.computed[_TASK] = f"$(({tasks[0]} + {f'{step} * ' * (step > 1)}TIDEPOOL_TASK))"
                self._settings["array"] = len(tasks)
            else:
                self._settings["each"], self.env[_TASK] = [{"index": task} for task in tasks], "{index}"
        return {f"SLURM_{name}": str(value) for name, value in known.items()}

    def _carry(self, name: str, value: str) -> str:
        """Returns why the option, or a part of it, is left out."""
        if name in _COUNTS:
            self._numbers[name] = int(value)
        elif name in ("mem", "mem-per-cpu"):
            self._numbers[name] = parse_size(value + "M" * value.isdigit())
            return "" if self._numbers[name] else "A job cannot ask for all of a host's memory."
        elif name == "job-name":
            self._settings["name"] = value
        elif name == "time":
            self._settings["time_limit"] = _time_limit(value)
        elif name == "array":
            indexes, _, most = value.partition("%")
            self._tasks = _indexes(indexes)
            self._settings["max_running"] = min(max(int(most.rstrip("]") or 0), 0), MAX_ARRAY)
        elif name in ("nice", "priority"):
            priority = -int(value or _USUAL_NICE) if name == "nice" else int(value)
            self._settings["priority"] = min(max(priority, -MAX_PRIORITY), MAX_PRIORITY)
        elif name == "mail-type":
            return self._carry_mail(set(value.upper().split(",")))
        elif name == "export":
            parts = [each.partition("=") for each in value.split(",")]
            self.env |= {variable: text for variable, equals, text in parts if equals}
            return _ADVICE[name] * any(not equals and each != "NONE" for each, equals, _ in parts)
        elif (name, value) not in (("nodes", "1"), ("nodes", "1-1"), ("requeue", "")):
            return _ADVICE.get(name, NO_EQUIVALENT)
        return ""

    def _carry_mail(self, kinds: set[str]) -> str:
        """A job that Slurm would end for its memory is held here, so mail at the end covers holds too."""
        if kinds & _MAIL_AT_THE_END:
            self._settings["notify"] = [NOTIFY_END, NOTIFY_HELD]
        elif "INVALID_DEPEND" in kinds:
            self._settings.setdefault("notify", [NOTIFY_HELD])
        if kinds - {"END", "FAIL", "INVALID_DEPEND", "NONE"}:
            return "Only the end and a hold send a message, and one for a whole array."
        return ANY_END * (kinds & _MAIL_AT_THE_END == {"FAIL"})


def _options(words: list[str]) -> Iterator[tuple[str, str]]:
    while words:
        word = words.pop(0)
        if word.startswith("--"):
            name, _, value = word[2:].partition("=")
        else:
            name, value = (_SHORT.get(word[1:2], word[:2]), word[2:]) if word.startswith("-") else ("", word)
        if not value and words and not words[0].startswith("-"):
            value = words.pop(0)
        yield name, value


def _time_limit(text: str) -> str:
    """Slurm reads 30 and 30:15 as minutes, but 1-30 and 1-30:15 as days and hours. Zero is no limit."""
    if text.lower() in ("unlimited", "infinite"):
        return ""
    if not re.fullmatch(r"([0-9]+-)?[0-9]+(:[0-9]+){0,2}", text):
        raise ValueError(text)
    units = "dhms" if "-" in text else "hms" if text.count(":") == 2 else "ms"
    parts = zip(map(int, re.split("[-:]", text)), units, strict=False)
    return "".join(f"{amount}{unit}" for amount, unit in parts if amount)


def _indexes(text: str) -> list[int]:
    indexes: set[int] = set()
    for part in text.strip("[]").split(","):
        if not (found := re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9})(?::([0-9]+))?)?", part)):
            raise ValueError(part)
        span = range(int(found[1]), int(found[2] or found[1]) + 1, int(found[3] or 1))
        if not 0 < len(span) <= MAX_ARRAY - len(indexes):
            raise ValueError(part)
        indexes.update(span)
    return sorted(indexes)


def _files_named(conversion: Conversion, line: str) -> Iterator[str]:
    """What lies beside the script and is named in that line. A variable may stand for any part of a name."""
    line = re.sub(r"""\$\{?(SLURM_SUBMIT_DIR|PWD)\}?"?/|\s#.*|["']""", "", line)
    for word in re.findall(r"[^\s`;|&<>()=,]+", re.sub(r"\$\{[^}]*\}|\$\w+", "*", line)):
        top = word.removeprefix("./").partition("/")[0]
        if re.search(r"\w", top):
            yield from sorted(glob.glob(top, root_dir=conversion.path.parent))
