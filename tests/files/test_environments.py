"""A venv or a conda environment runs as a job's software."""

import subprocess

import pytest

from tidepool.client import TidepoolError
from tidepool.files.environments import packed_software, unreachable_paths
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


def test_a_conda_environment_is_changed_as_conda_would_install_it(tmp_path):
    made = tmp_path / "env"
    (made / "conda-meta").mkdir(parents=True)
    old = bytes(made)
    (made / "program").write_bytes(b"\x7fELF\0%b/lib:%b/lib64\0next\0" % (old, old))
    (made / "flags").write_bytes(b"-L%b/lib %b-other /mnt%b" % (old, old, old))
    (made / "cache.pyc").write_bytes(b"\0" + old)
    (made / "link").symlink_to(made / "flags")
    sent = as_sent(made, tmp_path / "sent")
    paths = b"/software/lib:/software/lib64".ljust(2 * len(old) + 11, b"\0")
    assert (sent / "program").read_bytes() == b"\x7fELF\0%b\0next\0" % paths
    assert (sent / "flags").read_bytes() == b"-L/software/lib %b-other /mnt%b" % (old, old)
    assert (sent / "cache.pyc").read_bytes() == b"\0" + old
    assert str((sent / "link").readlink()) == "flags"
    assert (sent / "flags").stat().st_mtime_ns == (made / "flags").stat().st_mtime_ns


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
