"""A venv or a conda environment runs as a job's software."""

import subprocess
from functools import partial
from pathlib import Path

import pytest

from tidepool.client import TidepoolError
from tidepool.drivers.sandbox.software_links import lay_links, link_options
from tidepool.files.environments import packed_software, unreachable_paths
from tidepool.files.tree import READ_BYTES
from tidepool.files.unpack import unpack
from tidepool.model.limits import check_spec
from tidepool.model.software_links import SoftwareLink
from tidepool.model.spec import Bundle, JobSpec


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


@pytest.fixture
def output_of(pool, tidepool):
    def output_of(software, script, *options):
        run = partial(tidepool, config=pool.client_file)
        job = run("submit", "--software", software, *options, "--", "sh", "-ec", script).stdout.strip()
        assert not run("wait", job, check=False).returncode, run("logs", "--stderr", job).stdout
        return run("logs", job).stdout

    return output_of


def test_a_venv_runs_in_a_job_even_if_it_was_moved(output_of, tmp_path):
    venv = make_venv(made := tmp_path / "made").rename(tmp_path / "moved")
    script = "tool; python /software/bin/tool; . /software/bin/activate; command -v python"
    assert output_of(venv, script) == f"found {made}\nfound /software\n{made}/bin/python\n"


def copied_venv(venv, made_at):
    """One that was made in that folder, as in a container, and copied here."""
    (venv / "bin").mkdir(parents=True)
    (venv / "pyvenv.cfg").write_text("home = /usr/bin\n")
    (venv / "bin/activate").write_text(f'VIRTUAL_ENV="{made_at}"\n')
    (venv / "bin/shell").symlink_to("/bin/sh")
    (venv / "bin/tool").write_text(
        f"#!{made_at}/bin/shell\necho ${{HOME}}{made_at}; ls ${{wl}}{made_at}/bin/t*"
    )
    (venv / "bin/tool").chmod(0o755)
    return venv


def test_software_is_found_wherever_it_was_made_and_adds_no_result(output_of, pool, tidepool, tmp_path):
    (tmp_path / "ref").mkdir()
    (tmp_path / "ref/table").touch()
    tops = (
        "",
        "/opt",
        "/work/ann",
        "/tmp/a",
        "/var/tmp/a",
        "/dev/shm",
        "/usr/local",
        "/software/bin",
        "/data/ref",
    )
    script = """[ -e once ] || { touch once; exit 85; }; tool; ls /usr/local/bin /data/ref/table >/dev/null
        for at in /usr/local /software/bin /data/ref /opt; do ! touch $at/new 2>/dev/null || exit 1; done"""
    for job, top in enumerate(tops, start=1):
        venv = copied_venv(tmp_path / f"venv{job}", f"{top}/env")
        assert output_of(venv, script, "--data", tmp_path / "ref") == f"/tmp{top}/env\n{top}/env/bin/tool\n"
        if top == "/work/ann":
            tidepool("fetch", job, tmp_path / "results", config=pool.client_file)
            assert [path.name for path in (tmp_path / "results").iterdir()] == ["once"]


def test_no_file_of_a_conda_environment_is_changed(tmp_path):
    (made := tmp_path / "env").joinpath("conda-meta").mkdir(parents=True)
    files = {"program": b"\x7fELF\0Using%b/table0.25\0" % bytes(made), "flags": b"-L%b/lib" % bytes(made)}
    for name, content in files.items():
        (made / name).write_bytes(content)
    (made / "link").symlink_to(made / "flags")
    sent = as_sent(made, tmp_path / "sent")
    assert {name: (sent / name).read_bytes() for name in files} == files
    assert str((sent / "link").readlink()) == "flags"


def test_only_software_that_names_its_folder_gets_a_link_and_needs_a_new_host(tmp_path):
    def spec():
        with packed_software(tmp_path) as packed:
            return JobSpec(("true",), software=packed.bundle)

    (tmp_path / "cache.pyc").write_bytes(bytes(tmp_path))
    assert "software_links" not in spec().features
    (tmp_path / "program").write_bytes(b"x" * (READ_BYTES - 3) + bytes(tmp_path))
    assert spec().software_links == ((str(tmp_path), "/software"),)
    assert "software_links" in spec().features


@pytest.mark.parametrize("path", ["/work", "/var", "/usr/local", "/usr/lib/python3", "/etc/ld.so.preload"])
def test_software_cannot_take_the_place_of_what_the_sandbox_needs(tmp_path, path):
    with pytest.raises(TidepoolError, match=f"installed in '{path}'"):
        as_sent(copied_venv(tmp_path / "venv", path), tmp_path / "sent")
    for hidden in (path, f"/opt/..{path}", f"/{path}"):
        with pytest.raises(TidepoolError, match="cannot have a link"):
            check_spec(JobSpec(("true",), software=Bundle("0" * 64, 1, (SoftwareLink(hidden, "/software"),))))


def test_no_link_is_laid_through_one_of_the_jobs_own(tmp_path):
    for name in ("work", "owners"):
        (tmp_path / name).mkdir()
    (tmp_path / "work/ann").symlink_to(tmp_path / "owners")
    lay_links([SoftwareLink("/work/ann/envs/a", "/software")], tmp_path / "work", "/work")
    assert not list((tmp_path / "owners").iterdir())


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


def test_software_is_found_at_a_path_that_led_through_a_link(tmp_path, monkeypatch):
    (tmp_path / "nfs/users/ada/tools").mkdir(parents=True)
    (tmp_path / "home").symlink_to("nfs/users")
    (tools := tmp_path / "home/ada/tools").joinpath("fit").write_text(f". {tools}/settings")
    monkeypatch.chdir(tools.parent)
    monkeypatch.setenv("PWD", str(tools.parent))
    with packed_software(Path("tools")) as packed:
        assert packed.bundle.links == (SoftwareLink(str(tools), "/software"),)


def test_no_name_in_a_hosts_private_folder_reaches_the_sandbox(tmp_path):
    (tmp_path / "private").mkdir(0o700)
    (tmp_path / "private/secret").touch()
    link = SoftwareLink("/usr/local/private/env", "/software")
    words = link_options([link], {"/usr/local": (tmp_path, tmp_path)})
    assert link.path in words and not any("secret" in word for word in words)
