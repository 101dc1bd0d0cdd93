"""Composes a job from a seed. Half know nothing of the pool, and the rest save in a way of their own."""

import random
from typing import NamedTuple

from tidepool.client.job_file import JobFile

_OFFERS = ("guest", "path", "descriptor", "when-due", "shell")
_FAMILIES = (
    *[("never", "buffered", "bare-shell")] * 10,
    _OFFERS,
    (*_OFFERS, "never", "buffered"),
    (*_OFFERS, "background"),
    (*_OFFERS, "exit", "exit-when-due", "buffered"),
    ("exit", "exit-when-due"),
    ("background",),
    ("files",),
    ("linked-files",),
    ("signal",),
    ("sigterm",),
)
_CREWS = {
    "never": ("processes", "pool", "spawned", "threads", "executor", "shell", "xargs", "make", "mpirun"),
    "buffered": ("processes", "spawned", "threads", "shell", "xargs", "make"),
    "bare-shell": ("shell",),
    "guest": ("processes", "pool", "threads", "executor", "shell", "make", "mpirun"),
    "path": ("processes", "threads", "shell"),
    "when-due": ("processes", "threads"),
    "background": ("processes",),
    "shell": ("shell",),
}
_LAUNCHERS = {  # of `{run}`, in which @ stands for the worker's number
    "xargs": "seq 3 | xargs -P3 -I@ {run}",
    "make": "echo '1 2 3: ; {run}' | sed 's/@/$@/' | make -sO -j3 -f - 1 2 3",
    "mpirun": "mpirun --oversubscribe -np 2 sh -c 'echo $OMPI_COMM_WORLD_RANK | xargs -I@ {run}'",
}
_WRAPPERS = (
    "{run}",
    "{run}",
    "env LANG=C {run}",
    "timeout 3600 {run}",
    "nice {run}",
    "({run})",
    "sh -c '{run}'",
    "{run} </dev/null",
    "python3 -c 'import subprocess as s, sys; exit(s.call(sys.argv[1:], close_fds=False))' {run}",
)
_OUTPUTS = (
    "{run}",
    "{run} | cat",
    "{run} | tee {name}.log",
    "{run} 2>&1 | tee {name}.log",
    "{run} | tee -a {name}.log | cat",
    "{run} | tee -a all.log >/dev/null",
    "{run} >>{name}.log",
    "{run} >>all.log 2>&1",
    "{run} >&2",
    "{run} | {{ grep --line-buffered -v zz || true; }}",
    "{run} | TIDEPOOL_UNBUFFERED=1 sed -u 's/$/ seen/'",
    '{run} | while read -r line; do echo "$line"; done',
    "{run} >>{name}.link",
    "{run} | sed s/$/./",
    "{run} | awk '{{print $1, $3, ++seen[$1]}}'",
    "{run} | cut -c-12 >>{name}.log",
    "{run} >{name}.log",
    "{run} >{name}.link 2>&1",
    "{run} | tee {name}.log | tee last.log >/dev/null",
    "{run} | {{ grep -v zz || true; }} | tee {name}.log",
    "{run} | sort | nl",
    "{run} | gzip | zcat",
    "{run} | sort | gzip -n >{name}.gz",
    "{run} | wc -l",
    'lines=$( {run}) && echo "$lines"',
    "{run} >$scratch/{name} && cat $scratch/{name}",
    "{{ {run}; }} > >(cat >{name}.log) && wait $!",
    "rm -f fifo; mkfifo fifo; sed s/$/./ fifo & {run} >fifo; code=$?; wait $!; rm fifo; (exit $code)",
)
_PRELUDES = (
    "",
    "",
    "setsid sleep 3600 </dev/null >/dev/null 2>&1 &",
    "exec 2>>errors.log",
    "[ -e hard.py ] || ln stepper.py hard.py",
    "mkdir -p empty/folder",
    "exec >whole.log 2>&1",
    "echo heading >all.log",
    "echo start >>starts; echo heading",
    "rm -rf out; mkdir out; echo heading | tee out/log",
    "mkdir lock || exit; trap 'rmdir lock' EXIT",
    """echo $$ $HOSTNAME >$scratch/pid; trap 'grep -cx "$$ $(hostname)" $scratch/pid' EXIT""",
)
_SHELL_STEPPER = """\
step() {
    n=0; [ ! -e $1.state ] || read n <$1.state
    while [ $n -lt $2 ]; do
        n=$((n + 1)); echo $1 $n; sleep 0.04; echo $n >$1.state
        cat "${TIDEPOOL_SAFE_POINT:-/dev/null}"
    done
}"""
_SIGTERM_WRAPPER = """\
trap 'kill $!' TERM
{run} &
wait $! || wait $! || exit
[ -e a.done ] || exit 85"""


class Recipe(NamedTuple):
    script: str
    job: JobFile
    has_workers: bool  # whose lines may come in any order among one another's


def compose(seed: int, steps: int) -> Recipe:
    chance = random.Random(seed)
    family = chance.choice(_FAMILIES)
    lines = ["set -o pipefail; scratch=${TMPDIR:-/tmp}", chance.choice(_PRELUDES)]
    has_workers, signal = False, None
    if family[0] in ("signal", "sigterm"):
        run = f"python3 stepper.py a {family[0]} alone {steps}" + chance.choice(("", " >>a.log", " >&2"))
        lines.append(f"exec {run}" if family[0] == "signal" else _SIGTERM_WRAPPER.format(run=run))
        signal = "SIGUSR1" if family[0] == "signal" else "SIGTERM"
    else:
        for name in (names := "abc"[: chance.randint(1, 3)]):
            way = chance.choice(family)
            crew = chance.choice(("alone", chance.choice(_CREWS.get(way, ("alone",)))))
            has_workers |= crew != "alone"
            lines += _stage(chance, name, way, crew, steps // len(names))
    script = "\n".join(filter(None, lines))
    job = JobFile(
        command=("bash", "-c", script),
        checkpoint_every=1.0,
        checkpoint_signal=signal,
        restart_files=("last.cpt",) if family[0].endswith("files") else None,
    )
    return Recipe(script, job, has_workers)


def _stage(chance: random.Random, name: str, way: str, crew: str, steps: int) -> list[str]:
    def one(worker: str, crew: str) -> str:
        if way == "shell":
            return f"step {worker} {steps}"
        if way == "bare-shell":
            return f"for n in $(seq {steps}); do echo {worker} $n; sleep 0.05; done"
        return chance.choice(_WRAPPERS).format(run=f"python3 stepper.py {worker} {way} {crew} {steps}")

    run = one(name, crew)
    if crew == "shell":
        first, second = one(f"{name}0", "alone"), one(f"{name}1", "alone")
        run = f"({first} & {second}{chance.choice((' &', ';'))} wait)"
    elif crew in _LAUNCHERS:
        run = _LAUNCHERS[crew].format(run=f"python3 stepper.py {name}@ {way} alone {steps}")
    output = chance.choice(_OUTPUTS)
    before = [_SHELL_STEPPER] * (way == "shell") + [f"ln -sf {name}.log {name}.link"] * (".link" in output)
    stage = f"{output.format(run=run, name=name)} || exit"
    guard = f"if [ ! -e {name}.over ]; then {stage}; touch {name}.over; fi"
    return [*before, chance.choice((stage, guard))]
