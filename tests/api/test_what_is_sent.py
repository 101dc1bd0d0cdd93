"""No half-written input is submitted, and nothing but what was named leaves the machine without a word."""

import os
import signal
import subprocess
import sys
import time
from functools import cache
from types import SimpleNamespace

import pytest

from tests.files.test_bundles import link_up, write
from tidepool.client import JobSpec, TidepoolError, contents
from tidepool.client.drives import drives_of
from tidepool.files import stillness
from tidepool.files.bundle import Kind
from tidepool.files.environments import packed_software
from tidepool.files.pack import pack_inputs

SPEC = JobSpec(("true",))


@pytest.mark.parametrize("grown", ["reads/a", "reads/another"])
def test_an_input_that_grows_while_it_is_sent_is_refused(ada, tmp_path, grown):
    @cache
    def grow():
        with (tmp_path / grown).open("ab") as file:
            file.write(b"more")

    os.utime(write(tmp_path / "reads", {"a": b"begun"}), (0, 0))
    with pytest.raises(TidepoolError, match=r"reads.* changed while"):
        ada.submit(SPEC, inputs=[tmp_path / "reads"], progress=lambda *_: grow())
    assert not list(ada.jobs())


def test_an_input_that_a_resting_program_has_open_is_named(ada, tmp_path, caplog, monkeypatch):
    monkeypatch.setattr("tidepool.files.stillness.WATCH_SECONDS", 0)
    with (tmp_path / "download").open("w+b") as file:
        os.utime(file.fileno(), (time.time() - 600,) * 2)
        writer = subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE, stdout=file)
    ada.submit(SPEC, inputs=[tmp_path / "download"])
    writer.communicate(b"\n")
    assert f"Process {writer.pid} still has" in caplog.text


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_an_input_whose_writer_only_rests_is_refused(ada, tmp_path, monkeypatch, mode):
    monkeypatch.setattr("tidepool.files.stillness.WATCH_SECONDS", 0)
    with (tmp_path / "download").open(mode) as file:
        writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with writer, pytest.raises(TidepoolError, match=f"Process {writer.pid} is still writing"):
        ada.submit(SPEC, inputs=[tmp_path / "download"])


APPENDERS = {
    "sh": "for n in 1 2 3; do echo $n >>data/log; echo; sleep 1000; done",
    sys.executable: "import time\nopen('data/log', 'a').write('1'); print(flush=True); time.sleep(1000)",
}


@pytest.mark.parametrize("language", APPENDERS, ids=["sh", "python"])
@pytest.mark.parametrize("is_a_file", [False, True])
def test_an_input_that_a_loop_appends_to_is_watched_and_refused(
    ada, tmp_path, monkeypatch, language, is_a_file
):
    write(tmp_path, {"data/other": b"", "loop": APPENDERS[language].encode()})
    command = [language, *(["loop"] if is_a_file else ["-c", APPENDERS[language]])]
    # The loop's next write, which comes only once the longer watch has begun.
    monkeypatch.setattr(stillness.log, "warning", lambda *_: (tmp_path / "data/log").write_text("1 and 2"))
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, start_new_session=True) as writer:
        writer.stdout.readline()
        try:
            with pytest.raises(TidepoolError, match=r"log.* changed while"):
                ada.submit(SPEC, inputs=[tmp_path / "data"])
        finally:
            os.killpg(writer.pid, signal.SIGKILL)


def test_a_scripts_own_fork_is_not_taken_for_a_writer(tmp_path):
    script = """import os, time
from tidepool.files.resting_writers import resting_writers
parent, child = os.getpid(), os.fork()
while os.getppid() == parent: pass
if child: print(list(resting_writers({os.path.realpath("notes"): time.time() + 1}, [str(child)])))"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == b"[]\n"


def test_an_input_just_saved_by_an_editor_is_not_waited_for(ada, tmp_path, caplog):
    script = ["sh", "-c", "echo 1 >notes; echo; read _"]
    with subprocess.Popen(script, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as editor:
        editor.stdout.readline()
        ada.submit(SPEC, inputs=[tmp_path / "notes"])
    assert "may still write" not in caplog.text


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="4612: such a writer is not seen")
def test_an_input_whose_writer_rests_with_it_closed_is_refused(ada, tmp_path):
    script = ["sh", "-c", "echo 1 >>log; echo; read _; echo 2 >>log"]
    with subprocess.Popen(script, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        with pytest.raises(TidepoolError):
            ada.submit(SPEC, inputs=[tmp_path / "log"])


@pytest.mark.xfail(strict=True, raises=TidepoolError, reason="2310: 0.4.0 sent no digest without times")
def test_a_key_of_an_older_client_is_repeated_with_newer_times(ada, tmp_path, monkeypatch):
    inputs = [write(tmp_path / "in", {"a": b""}) / "a"]
    with monkeypatch.context() as older:
        older.setattr(contents, "of", lambda *_: None)
        first = ada.submit(SPEC, inputs=inputs, key="k")
    os.utime(inputs[0], (5, 5))
    assert ada.submit(SPEC, inputs=inputs, key="k") == first


def test_inputs_do_not_push_out_those_of_the_spec(ada, tmp_path):
    spec = JobSpec(("true",), inputs=ada.upload([write(tmp_path / "first", {"a": b""})]))
    with pytest.raises(TidepoolError, match="in one way"):
        ada.submit(spec, inputs={"second": b""})


def test_submit_many_fills_in_the_task_as_submit_does(ada):
    spec = JobSpec(("true",), array=2, results=("out{task}",))
    [many], one = ada.submit_many([spec]), ada.submit(spec)
    assert ada.spec(many) == ada.spec(one)


def kinds_in(packed):
    return {entry.path.decode(): entry.kind for entry in packed.entries}


def test_an_absolute_link_in_software_does_not_send_a_folder_of_this_machine(tmp_path, caplog):
    write(tmp_path, {"run/mine": b"private", "tools/var/a": b""})
    link_up(tmp_path, {"tools/var/run": tmp_path / "run"})
    with packed_software(tmp_path / "tools") as packed:
        assert kinds_in(packed)["var/run"] is Kind.SYMLINK
    assert "Only the link is sent" in caplog.text


def test_an_unpacked_system_keeps_its_links_and_any_other_copy_is_named(tmp_path, caplog):
    write(tmp_path, {"mine": b"private", "in/debian/etc/a": b"", "in/debian/usr/a": b""})
    link_up(tmp_path, {"in/debian/etc/resolv.conf": tmp_path / "mine", "in/wanted": "../mine"})
    kinds = kinds_in(pack_inputs([(".", tmp_path / "in")]))
    assert (kinds["debian/etc/resolv.conf"], kinds["wanted"]) == (Kind.SYMLINK, Kind.FILE)
    assert f"in/wanted' leads to '{tmp_path}/mine', outside what you named. A copy" in caplog.text


def test_a_writer_that_closes_between_writes_is_noticed_in_a_drive_too(ada, tmp_path, monkeypatch):
    def append(seconds):
        with log.open("a") as file:
            file.write("more" * (seconds > 0))

    (log := tmp_path / "log").write_text("begun")
    monkeypatch.setattr(stillness, "STILL_SECONDS", 600)
    monkeypatch.setattr(stillness, "time", SimpleNamespace(time=time.time, sleep=append))
    with pytest.raises(TidepoolError, match="changed while"):
        ada.submit(SPEC, inputs=[log])
    with pytest.raises(TidepoolError, match="changed while"), drives_of(None, {"log": log}):
        pass


def test_a_key_does_not_depend_on_the_times_in_a_drive(ada, tmp_path):
    def named(text, at):
        (tmp_path / "table").write_text(text)
        os.utime(tmp_path / "table", (at, at))
        with drives_of(None, {"table": tmp_path / "table"}) as drives:
            data = {name: drive.described(ada.upload_data(drive.file)) for name, drive in drives.items()}
        return contents.of(JobSpec(("true",), data=data), data.values())

    assert named("same", 1000) == named("same", 2000) != named("else", 2000)
