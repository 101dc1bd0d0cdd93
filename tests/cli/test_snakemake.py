"""`snakemake --executor tidepool` on a real pool, from a venv that lacks the servers' libraries."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from drills.snakemake_venv import make_venv
from tests.files.test_bundles import write

EVERYTHING = b"""
configfile: "config.yaml"
import helper
SAMPLES = open("samples.txt").read().splitlines()
RAW = glob_wildcards("raw/{name}.txt").name

def pieces(wildcards):
    folder = checkpoints.split.get().output[0]
    return expand("loud/{n}", n=sorted(glob_wildcards(folder + "/{n,[0-9]}").n))

rule last:
    input: pieces
    output: "answer", touch("done")
    params: seen=(len(RAW), Path("options/fast").exists(), os.path.getsize("huge"))
    script: "scripts/last.py"

rule first:
    input: expand("raw/{name}.txt", name=SAMPLES), "../reference"
    output: temp("joined")
    group: "early"
    shell: "sh tool.sh {input:q} >{output}; echo {config[word]} {helper.WORD} >>{output}"

rule second:
    input: "joined"
    output: "second[1]"
    log: "logs/second"
    benchmark: "second.tsv"
    group: "early"
    shell: "cp {input} {output:q}; echo noted >{log}"

checkpoint split:
    input: "second[1]"
    output: directory("pieces")
    shell: "mkdir {output}; split -d -a1 -l2 {input:q} {output}/"

rule shout:
    input: "pieces/{n}"
    output: "loud/{n}"
    threads: 64
    shell: "tr a-z A-Z <{input} >{output}"
"""
LAST = b"""text = "".join(open(each).read() for each in snakemake.input)
open(snakemake.output[0], "w").write(text + str(snakemake.params.seen))
"""
FAILING = b"""
glob_wildcards("raw/{name}")
rule all:
    input: "undeclared", "absolute"
rule undeclared:
    output: "undeclared"
    log: "log"
    shell: "cat raw/* >{output} 2>{log}"
rule absolute:
    input: os.path.abspath("raw/a")
    output: "absolute"
    shell: "cp {input} {output}"
"""


@pytest.fixture(scope="module")
def python(tmp_path_factory):
    return make_venv(tmp_path_factory.mktemp("venv"))


@pytest.fixture
def snakemake(python, shared_pool, request):
    def start(folder, *words):
        process = subprocess.Popen(
            [python, "-m", "snakemake", "--executor", "tidepool", "--jobs", "9", *words],
            env=os.environ | {"TIDEPOOL_CONFIG": str(shared_pool.client_file)},
            cwd=folder,
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        request.addfinalizer(process.kill)
        return process

    return start


def ends(process, code=0):
    said = process.communicate(timeout=240)[1]
    assert process.returncode == code, said
    return said


def test_the_example_leaves_nothing_in_the_pool(snakemake, client, tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "examples" / "snakemake", tmp_path, dirs_exist_ok=True)
    before = [view.id for view in client.jobs()]
    ends(snakemake(tmp_path, "--tidepool-container", "none"))
    assert (tmp_path / "total.txt").read_text() == "9 words in 2 texts\n"
    assert "Nothing to be done" in ends(snakemake(tmp_path))
    assert [view.id for view in client.jobs()] == before


def test_a_workflow_that_was_written_for_a_shared_file_system(snakemake, tmp_path):
    files = {
        "Snakefile": EVERYTHING,
        "config.yaml": b"word: tide",
        "helper.py": b"WORD = 'pool'",
        "samples.txt": b"a b\n",
        "raw/a b.txt": b"one\n",
        "raw/unused.txt": b"",
        "options/fast": b"",
        "huge": b"",
        "tool.sh": b'cat "$@"',
        "scripts/last.py": LAST,
    }
    write(tmp_path, {"reference": b"two\n"} | {f"project/{name}": text for name, text in files.items()})
    os.truncate(tmp_path / "project" / "huge", 10**11)
    ends(snakemake(project := tmp_path / "project"))
    assert (project / "answer").read_text() == "ONE\nTWO\nTIDE POOL\n(2, True, 100000000000)"
    assert (project / "logs" / "second").read_text() == "noted\n"
    assert [(project / name).exists() for name in ("done", "second.tsv", "joined")] == [True, True, False]


def test_a_file_that_cannot_travel_fails_its_rule_and_the_log_comes_back(snakemake, tmp_path):
    write(tmp_path, {"Snakefile": FAILING, "raw/a": b"1"})
    assert "Name it by a relative path" in ends(snakemake(tmp_path, "--keep-going"), code=1)
    assert "raw/a: Permission denied" in (tmp_path / "log").read_text()
    assert not (tmp_path / "undeclared").exists()


def test_ctrl_c_ends_the_jobs_which_have_their_rules_resources(snakemake, client, tmp_path):
    rule = b'rule nap:\n output: "x"\n resources: mem_mb=100, runtime=20\n shell: "sleep 600"'
    write(tmp_path, {"Snakefile": rule})
    process = snakemake(tmp_path)
    while not (naps := [view for view in client.jobs(state="running") if view.name == "nap"]):
        assert process.poll() is None, process.stderr.read()
        time.sleep(0.1)
    process.send_signal(signal.SIGINT)
    ends(process, code=1)
    assert (naps[0].needs.memory, naps[0].time_limit) == (356 << 20, 1200)
    assert "nap" not in [view.name for view in client.jobs()]


def test_the_commands_work_there_too(python, shared_pool, tmp_path):
    script = 'echo x >in; job=$("$@" submit -i in -- cp in out); "$@" wait $job; "$@" fetch $job got; "$@" -h'
    env = os.environ | {"TIDEPOOL_CONFIG": str(shared_pool.client_file)}
    subprocess.run(["sh", "-ec", script, "-", python, "-m", "tidepool"], cwd=tmp_path, env=env, check=True)
    assert (tmp_path / "got" / "out").read_text() == "x\n"
