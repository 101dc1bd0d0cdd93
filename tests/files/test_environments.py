"""A venv or a conda environment runs as a job's software."""

import subprocess
from functools import partial

import pytest

from tidepool.client import TidepoolError
from tidepool.files.environments import packed_software, unreachable_paths
from tidepool.files.tree import READ_BYTES
from tidepool.files.unpack import unpack


def make_venv(path):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", path], check=True)
    [packages] = path.glob("lib/*/site-packages")
    (path / "src").mkdir()
    (path / "src" / "mine.py").write_text("WORD = 'found'\n")
    (packages / "mine.pth").write_text(f"{path}/src\n")
    (path / "bin" / "tool").write_text(
        f"#!{path}/bin/python\nimport mine, sys\nprint(mine.WORD, sys.prefix)\n"
    )
    (path / "bin" / "tool").chmod(0o755)
    return path


def as_sent(folder, into):
    with packed_software(folder) as packed:
        unpack(packed.bundle, packed.blob, into)
    return into


def test_a_venv_runs_in_a_job_even_if_it_was_moved(pool, tidepool, tmp_path):
    venv = make_venv(tmp_path / "made").rename(tmp_path / "moved")
    script = "tool && . /software/bin/activate && command -v python"
    job = tidepool("submit", "--software", venv, "--", "sh", "-c", script, config=pool.client_file)
    tidepool("wait", job.stdout.strip(), config=pool.client_file)
    output = tidepool("logs", job.stdout.strip(), config=pool.client_file).stdout
    assert (output, job.stderr) == ("found /software\n/software/bin/python\n", "")
    assert "made" in (venv / "bin" / "tool").read_text()


def test_a_conda_environment_names_its_new_folder(tmp_path):
    made = tmp_path / "env"
    (made / "conda-meta").mkdir(parents=True)
    (made / "conda-meta" / "program-1.0.json").write_text('{"name": "program", "files": ["program"]}')
    old = bytes(made)
    (made / "program").write_bytes(b"\x7fELF\0%b/lib:%b/lib64\0next\0" % (old, old))
    (made / "flags").write_bytes(b"-L%b/lib %b-other /mnt%b" % (old, old, old))
    (made / "cache.pyc").write_bytes(b"\0" + old)
    (made / "link").symlink_to(made / "flags")
    sent = as_sent(made, tmp_path / "sent")
    new = b"/software".ljust(len(old), b"/")
    assert (sent / "program").read_bytes() == b"\x7fELF\0%b/lib:%b/lib64\0next\0" % (new, new)
    assert not (sent / "env").exists()
    assert (sent / "flags").read_bytes() == b"-L/software/lib %b-other /mnt%b" % (old, old)
    assert (sent / "cache.pyc").read_bytes() == b"\0" + old
    assert str((sent / "link").readlink()) == "flags"
    assert (sent / "flags").stat().st_mtime_ns == (made / "flags").stat().st_mtime_ns


@pytest.mark.parametrize("name", ["solver", "share", "x"])
def test_no_byte_of_a_users_own_program_moves_and_its_folders_name_stays(tmp_path, name):
    made = tmp_path / name
    for folder in ("conda-meta", "share"):
        (made / folder).mkdir(parents=True)
    (made / "share" / "table").write_text("found")
    old = bytes(made)
    program = b"\x7fELF\0Using%b/share/table0.25(F8.2)\0%b\0" % (old, old)  # Fortran's, and then C's
    (made / "program").write_bytes(program)
    sent = as_sent(made, tmp_path / "sent")
    changed = (sent / "program").read_bytes()
    new = changed[10 : 10 + len(old)]
    assert changed == program.replace(old, new)
    assert new.startswith(b"/software/") and new.endswith(name[-4:].encode())
    assert (sent / f".{new[9:].decode()}/share/table").read_text() == "found"


def test_a_script_that_carries_an_archive_is_left_alone(tmp_path):
    (made := tmp_path / "env").joinpath("conda-meta").mkdir(parents=True)
    content = b"#!/bin/sh\n# %b\n%b\0" % (bytes(made), b"x" * (READ_BYTES + 1))
    (made / "installer").write_bytes(content)
    assert (as_sent(made, tmp_path / "sent") / "installer").read_bytes() == content


def test_a_line_that_leads_out_of_the_software_is_named(tmp_path):
    venv = make_venv(tmp_path / "venv")
    assert list(unreachable_paths(venv)) == []
    (venv / "bin" / "other").write_text("#!/home/ann/bin/perl\n")
    next(venv.glob("lib/*/site-packages/mine.pth")).write_text("# editable\n/home/ann/project\n")
    script, editable = unreachable_paths(venv)
    assert script.startswith(f"Line 1 of '{venv}/bin/other' names '/home/ann/bin/perl'")
    assert editable.startswith("Line 2 of") and "/home/ann/project" in editable
    (venv / "pyvenv.cfg").write_text("version = 3.13\nhome = /home/ann/.pyenv/bin\n")
    with pytest.raises(TidepoolError, match=r"Line 2 of .*pyvenv.cfg' names '/home/ann/.pyenv/bin'"):
        as_sent(venv, tmp_path / "sent")


def sent_script(tmp_path, made_at, line):
    """From a venv that was made in that folder, as in a container, and copied here."""
    (venv := tmp_path / "venv").joinpath("bin").mkdir(parents=True)
    (venv / "pyvenv.cfg").write_text("home = /usr/bin\n")
    (venv / "bin" / "activate").write_text(f'VIRTUAL_ENV="{made_at}"\n')
    (venv / "bin" / "tool").write_text(line)
    return (as_sent(venv, tmp_path / "sent") / "bin" / "tool").read_text()


def test_a_top_level_folders_name_stays_where_it_ends_another_path(tmp_path):
    script = """#!/usr/bin/env sh
        ls ${PREFIX}/env "$PREFIX"/env $(pwd)/env `pwd`/env "$(dirname "$0")"/env ~/env */env /data/run-a/env
        sed 's/^/env /'; python3 -c 'print(root + "/env", f"{root}/env", "https://env")'
    """
    assert sent_script(tmp_path, "/env", script) == script


def test_a_top_level_folder_is_renamed_wherever_a_path_begins(tmp_path):
    script = """/env/src
        #!/env/bin/python
        '''exec' "/env/bin/python" `/env/bin/x` $(/env/bin/x) </env/a |/env/b;/env/c file:///env/d
        A=/env B='/env' PATH="$PATH":/env/bin C=${C:+$C:}/env/lib D=${D:+/env} E=\\"/env\\"
        cc -L/env/lib "-I/env/include" -L"/env/lib" -Wl,-rpath,/env/lib
        {"a":"/env", 'b': [r"/env", Path('/env')]}
    """
    assert sent_script(tmp_path, "/env", script) == script.replace("/env", "/software")


def test_a_longer_name_is_renamed_after_a_variable_too(tmp_path):
    assert sent_script(tmp_path, "/opt/env", "${wl}/opt/env/lib") == "${wl}/software/lib"


@pytest.mark.xfail(strict=True, reason="bug 1133: nothing tells this from a flag or a prefix in a variable")
def test_a_longer_name_stays_where_it_ends_another_path(tmp_path):
    assert sent_script(tmp_path, "/opt/env", "${HOME}/opt/env") == "${HOME}/opt/env"


@pytest.mark.parametrize("made_at", ["/env", "/opt/env"])
def test_a_path_that_is_a_variables_default_is_renamed(tmp_path, made_at):
    line = "A=${A:-HERE/a.conf} B=${B-HERE} " + f"C=/data/run-{made_at}"
    assert sent_script(tmp_path, made_at, line.replace("HERE", made_at)) == line.replace("HERE", "/software")


@pytest.mark.parametrize(
    "path",
    [
        [],
        pytest.param(
            ["-e", "PATH=/usr/bin"],
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1164: it hides our tee"),
        ),
    ],
)
def test_a_log_is_continued_although_the_software_has_its_own_tee(pool, tidepool, tmp_path, path):
    (tee := tmp_path / "tools/bin/tee").parent.mkdir(parents=True)
    tee.write_text('#!/bin/sh\necho own >&2; exec /usr/bin/tee "$@"\n')
    tee.chmod(0o755)
    program = "[ -e began ] && echo 2 || { echo 1; touch began; exit 85; }"
    script = f"set -o pipefail; sh -c '{program}' | tee log || exit; cat log"
    run = partial(tidepool, config=pool.client_file, check=False)
    job = run("submit", "--software", tmp_path / "tools", *path, "--", "bash", "-c", script).stdout.strip()
    assert run("wait", job).returncode == 0
    assert run("logs", job).stdout.split() == ["1", "2", "1", "2"]
    assert run("logs", "--stderr", job).stdout.split() == ["own", "own"]
