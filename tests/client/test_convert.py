"""Submit files and sbatch scripts become job files that give each job what it had."""

import re
import subprocess

import pytest

from tests.files.test_bundles import write
from tidepool.client import TidepoolError
from tidepool.client.convert import converted
from tidepool.client.job_file import read_job_file


@pytest.fixture
def convert(tmp_path, monkeypatch):
    """Gives each job as a job file of its own, and the numbers of the lines that were named."""
    monkeypatch.chdir(tmp_path)

    def run(text):
        (source := tmp_path / "source").write_text(text)
        (file := source.relative_to(tmp_path).with_name("job.toml")).write_text(converted(source).as_toml())
        job = read_job_file(file)
        jobs = (
            [job.for_row(row) for row in table.rows] if (table := job.table()) else [job] * (job.array or 1)
        )
        return jobs, list(map(int, re.findall(r"^#   line (\d+)", file.read_text(), re.MULTILINE)))

    return run


def printed(jobs):
    return [
        subprocess.check_output(
            job.command, env=job.env | {"TIDEPOOL_TASK": str(task), "TIDEPOOL_JOB": f"8.{task}"}, text=True
        )
        for task, job in enumerate(jobs)
    ]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('arguments = a  \\"b\\" \'c\nqueue', ['a|"b"|\'c|']),
        ("Arguments = \"a 'b  c' ''  'it''s' \"\"d\"\"\"\nQueue 1", ['a|b  c||it\'s|"d"|']),
        ("arguments = s$(ProcId) {x} $HOME;\nqueue 2", ["s0|{x}|$HOME;|", "s1|{x}|$HOME;|"]),
        ("n = 2\nm = $(Process) + 1\narguments = $INT(m,%03d)\nqueue $(n)", ["001|", "002|"]),
        (
            "arguments = $(Item) $(Step) {item}\nqueue 2 in a,b",
            [f"{i}|{s}|{{item}}|" for i in "ab" for s in "01"],
        ),
        ("arguments = $(a) $(b)\nqueue a, b from list.txt", ["x|1|", "y|2|$(id)|"]),
        ("queue arguments from (\n -a 1\n # no\n f(2)\n)", ["-a|1|", "f(2)|"]),
        ("arguments = $Fn(f) $(f)\nqueue f matching files in/*.dat", ["p|in/p.dat|", "q|in/q.dat|"]),
        ("arguments = $(x)\nqueue x in [1:] (a b\n c)", ["b|", "c|"]),
        ("arguments = $(x:none) \\\n# why\n  $(Process)\nqueue\nx = 5\nqueue", ["none|0|", "5|1|"]),
        ("arguments = a\narguments = $(arguments) b\nqueue", ["a|b|"]),
        ("arguments = $(task) $(Process)\nqueue task in u v", ["u|0|", "v|1|"]),
        ("environment = \"E='n $(Process)' F=1\"\nqueue 2", ["n 0", "n 1"]),
        ("step = 0.01\narguments = $(step)\nqueue 2", ["0.01|"] * 2),
        ("process = p\narguments = $(Process) $(ProcId)\nqueue 2", ["p|0|", "p|1|"]),
        ("arguments = $(process)\nqueue process in 7 9", ["7|", "9|"]),
        ("queue arguments from (\na o$(Process)\nb o$(Process)\n)", ["a|o0|", "b|o1|"]),
        ("arguments = $(a) $(b:5)\nqueue a, b from (\nx\ny 2\n)", ["x|5|", "y|2|"]),
        ("arguments = $(n) $(Row) $(ItemIndex)\nqueue n in [1::2] (a b c d)", ["b|1|1|", "d|3|3|"]),
        ("arguments = {a.b} $(n)\nqueue n in 1 2", ["{a.b}|1|", "{a.b}|2|"]),
        ("environment = F=1; E=$(x)\nqueue x in 1.10 007", ["1.10", "007"]),
    ],
)
def test_each_job_of_a_submit_file_gets_its_own_words(convert, tmp_path, text, expected):
    program = b'#!/bin/sh\nfor word; do printf "%s|" "$word"; done; printf %s "$E"'
    write(
        tmp_path,
        {"show": program, "list.txt": b"x, 1\r\n\ny 2 $(DOLLAR)(id)\n", "in/p.dat": b"", "in/q.dat": b""},
    )
    (tmp_path / "show").chmod(0o755)
    jobs, named = convert(f"executable = show\n{text}")
    assert (printed(jobs), named) == (expected, [])


def test_a_submit_files_needs_and_files_are_carried_and_every_other_line_is_named(convert):
    (_, job), named = convert("""\
        universe = docker
        docker_image = debian:13
        executable = bin/fit
        initialdir = run$(Process)
        input = in.txt
        transfer_input_files = ../common/, https://example.org/big.tar
        transfer_output_files = out.$(Process)
        RequestMemory = 1536
        request_disk = 2048
        request_cpus = ifThenElse(true, 2, 4)
        max_retries = 3
        +ProjectName = "tides"
        request_gpus = 1
        arguments = $RANDOM_INTEGER(1,9) $(Cluster)
        should_transfer_files = YES
        queue 2
        request_memory = 8GB
    """)
    assert job.inputs == ("./bin/fit", "./run1/../common/", "https://example.org/big.tar", "./run1/in.txt")
    assert job.command[-1].endswith("<in.txt")
    assert (job.results, job.memory, job.disk, job.retries) == (("out.1",), 1536 << 20, 2 << 20, 3)
    assert (job.container, job.cores) == ("docker://debian:13", None)
    assert named == [4, 6, 10, 12, 13, 14, 17]


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ("command = ['x']", "no `queue` or #SBATCH"),
        ("queue", "line 1.*executable"),
        ("executable = x\nif defined y\nqueue\nendif", "line 2"),
        ("executable = x\nqueue matching *.none", "line 2.*from 1 to"),
        ("executable = x\nqueue 99999999", "line 2.*from 1 to"),
        ("executable = x\nqueue a from ls |", "line 2.*output"),
        ("executable = x\nqueue a in (b", "line 2.*never closed"),
        ("executable = $(a)\na = $(b)\nb = $(a)\nqueue", "never end"),
        ("executable = x\nqueue\ntransfer_input_files = y\nqueue", "line 4.*differ"),
        ("#SBATCH -J 'x", "line 1.*quote"),
    ],
)
def test_what_cannot_be_converted_is_refused(convert, text, problem):
    with pytest.raises(TidepoolError, match=problem):
        convert(text)


@pytest.mark.parametrize(
    ("options", "key", "expected"),
    [
        ("-t 90", "time_limit", 5400),
        ("-t1:30", "time_limit", 90),
        ("--time 2-12  # it's long", "time_limit", 60 * 3600),
        ("--time=0-1:30", "time_limit", 5400),
        ("--time=72:00:00", "time_limit", 72 * 3600),
        ("--mem=4000", "memory", 4000 << 20),
        ("--mem-per-cpu=2gb -c 2 -N 1 --ntasks-per-node=3", "memory", 12 << 30),
        ("-n 4", "cores", 4),
        ('--job-name="a b"', "name", "a b"),
    ],
)
def test_slurms_options_mean_what_they_do_there(convert, options, key, expected):
    [job], named = convert(f"#!/bin/sh\n#SBATCH {options}\n")
    assert (getattr(job, key), named) == (expected, [])


@pytest.mark.parametrize(
    ("array", "expected"), [("0-2", "012"), ("3-9:3%2", "369"), ("1,4-5", "145"), ("7", "7")]
)
def test_a_script_sees_its_own_indexes(convert, array, expected):
    jobs, _ = convert(
        f"#!/usr/bin/env bash\n#SBATCH -a {array}\necho $SLURM_ARRAY_JOB_ID $SLURM_ARRAY_TASK_ID"
    )
    assert printed(jobs) == [f"8 {index}\n" for index in expected]


def test_braces_in_a_variable_are_no_column_of_an_uneven_array(convert):
    jobs, _ = convert("#!/bin/sh\n#SBATCH -a 1,2,5 --export=K={x},L={index}\necho $K $L $SLURM_ARRAY_TASK_ID")
    assert printed(jobs) == [f"{{x}} {{index}} {index}\n" for index in "125"]


def test_a_script_is_known_by_its_directives_though_a_line_starts_with_queue(convert):
    [job], _ = convert("#!/bin/sh\n#SBATCH -J mine\nqueue () { true; }\nqueue 5\n")
    assert (job.name, job.command) == ("mine", ("/bin/sh", "./source"))


def test_a_script_takes_the_files_that_it_names_and_what_needs_a_cluster_is_named(convert, tmp_path):
    write(tmp_path, dict.fromkeys(("fit.py", "data/1.csv", "seed1.txt", "unrelated"), b""))
    [job], named = convert(
        "#!/bin/bash -l\n#SBATCH --gres=gpu:1\n##SBATCH --mem=9G\n#SBATCH -N 2\n#SBATCH --time=soon\n"
        "module load python\n#SBATCH --mem=8G\ncd $SLURM_SUBMIT_DIR\n"
        'python3 ./fit.py "data/$n.csv" seed${n}.txt $n 2>/dev/null\n'
        "srun hostname\ncp out /scratch/me\necho $SLURM_JOB_NODELIST\n"
    )
    assert job.inputs == ("./source", "./fit.py", "./data", "./seed1.txt")
    assert (job.env["SLURM_SUBMIT_DIR"], job.memory) == ("/work", None)
    assert named == [2, 4, 5, 6, 7, 10, 11, 12]


def test_each_task_has_a_whole_number_of_its_own_as_its_id(convert):
    jobs, _ = convert("#!/bin/sh\n#SBATCH --array=1-3\necho $SLURM_JOB_ID\n")
    assert len(set(map(int, printed(jobs)))) == 3


def test_a_matched_folder_keeps_its_slash(convert, tmp_path):
    (tmp_path / "d" / "sub").mkdir(parents=True)
    jobs, _ = convert("executable = /bin/echo\narguments = $(f)in\nqueue f matching dirs d/*")
    assert jobs[0].command[-1] == "d/sub/in"


def test_a_comment_begins_outside_quotes_and_another_schedulers_directive_is_named(convert):
    jobs, named = convert('#!/bin/sh\n#SBATCH -J "a #1" --array=1-3#x\n#PBS -l walltime=1\ntrue\n')
    assert ([job.name for job in jobs], named) == (["a #1"] * 3, [3])


@pytest.mark.parametrize(
    ("lines", "expected", "remarked"),
    [
        ("priority = -3\nmax_materialize = 20", {"priority": -3, "max_running": 20}, []),
        ("notification = Complete\nnotify_user = a@b", {"notify": ("end",)}, [2]),
        ("notification = Error", {"notify": ("end", "held")}, [1]),
        ("notification = never", {"notify": None}, []),
        ("notification = soon\npriority = $(a) + 1", {"notify": None, "priority": None}, [1, 2]),
        ("request_memory = 1GB\nretry_request_memory = 4 GB, 8192 ", {"max_memory": 8 << 30}, []),
        ("retry_request_disk_increase = 2GB\nretry_request_disk_max = 9GB", {"max_disk": 9 << 30}, [1]),
        ("retry_request_memory = 1GB", {"max_memory": None}, []),
        ("#SBATCH --array=1-9%4 --nice", {"max_running": 4, "priority": -100}, []),
        ("#SBATCH --array=[1-9%2]\n#SBATCH --nice=5", {"max_running": 2, "priority": -5}, []),
        ("#SBATCH --mail-type=end,FAIL\n#SBATCH --mail-user=a@b", {"notify": ("end", "held")}, [2]),
        ("#SBATCH --mail-type=BEGIN\n#SBATCH --mail-type NONE", {"notify": None}, [1]),
    ],
)
def test_turns_messages_and_growth_are_carried_over(convert, lines, expected, remarked):
    jobs, remarks = convert(lines + ("\ntrue" if "SBATCH" in lines else "\nshell = true\nqueue 2"))
    assert ({key: getattr(jobs[0], key) for key in expected}, remarks) == (expected, remarked)
