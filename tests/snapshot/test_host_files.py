"""A package update on any host, before or after a save, changes nothing that a job has open or mapped."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import msgspec
import pytest

from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot import host_files
from tidepool.model.job import Cause, Outcome

USER = """
import ctypes, mmap
library, opened = ctypes.CDLL("{0}/lib.so"), open("{0}/opened", "rb", 0)
with open("{0}/mapped") as file:
    (libc := ctypes.CDLL(None)).mmap.restype = ctypes.c_void_p
    mapped = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), None)
opened.read(1)
for _ in range(3): move()
print(chr(library.version()), opened.read(), ctypes.string_at(mapped, 3), open("{0}/later").read())
"""


@pytest.fixture
def packages(monkeypatch):
    """A folder of the host's that jobs see. Its versions are of equal size and have no build id."""
    folder = Path(tempfile.mkdtemp(dir="/run/lock"))  # the job has its own /tmp and /var/tmp
    folder.chmod(0o755)
    for module in (bubblewrap, host_files):
        monkeypatch.setattr(module, "SOFTWARE", (*module.SOFTWARE, str(folder)))
    install(folder, "a")
    yield folder
    shutil.rmtree(folder)


def install(folder, version):
    source = f"int version(void) {{ return '{version}'; }}"
    command = ["gcc", "-shared", "-Wl,--build-id=none", "-xc", "-", "-o", folder / "new"]
    subprocess.run(command, input=source, text=True, check=True)
    (folder / "new").rename(folder / "lib.so")
    for name in ("opened", "mapped", "later"):
        (folder / "new").write_text(version * 3)
        (folder / "new").rename(folder / name)


async def output_of(job):
    result = await job.finish()
    assert (result.outcome, result.stderr) == (Outcome(Cause.EXITED, 0), "")
    return result.stdout.strip()


@pytest.mark.parametrize(
    "steps",
    [
        "save update restore, save restore, save restore",
        "update save restore, save restore, save restore",
        "save, update save, save restore",
        "update save, save, save restore",
    ],
)
async def test_a_job_keeps_the_files_that_it_has_and_opens_the_new_ones(start, packages, steps):
    job = await start(python=USER.format(packages))
    for turn in steps.split(","):
        assert await job.at_move()
        for step in turn.split():
            if step == "update":
                install(packages, "b")
            elif step == "save":
                saved = await job.save()
            else:
                await job.restore(saved)
        job.go_on()
    assert await output_of(job) == "a b'aa' b'aaa' bbb"


async def test_a_program_that_was_removed_goes_on(start, packages):
    shutil.copy("/bin/dash", packages)
    job = await start([f"{packages}/dash", "-c", ": >waiting; while [ -e waiting ]; do :; done; echo on"])
    await job.at_move()
    (packages / "dash").unlink()
    for _ in range(2):
        await job.restore(await job.save())
    job.go_on()
    assert await output_of(job) == "on"


@pytest.mark.parametrize("steps", ["save update restore", "update save restore"])
@pytest.mark.parametrize("update", ["rm -r 1.0", "mv 1.0 1.1; ln -s 1.1 1.0", "chmod 2775 1.0"])
async def test_an_update_of_a_folder_in_use_strands_nothing(start, packages, steps, update):
    (packages / "1.0").mkdir()
    (packages / "1.0").chmod(0o755)
    program = f"os.open('{packages}/1.0', os.O_NOFOLLOW); os.chdir('{packages}/1.0'); move(); print('on')"
    job = await start(python=program)
    assert await job.at_move()
    for step in steps.split():
        if step == "update":
            subprocess.run(update, shell=True, cwd=packages, check=True)
        elif step == "save":
            saved = await job.save()
        else:
            await job.restore(saved)
    await job.restore(await job.save())
    job.go_on()
    assert await output_of(job) == "on"


async def test_a_program_that_was_replaced_still_finds_its_files_from_its_own_path(start, packages):
    (packages / "bin").mkdir()
    (packages / "bin").chmod(0o755)
    script = ": >waiting; while [ -e waiting ]; do :; done; cat $(dirname $(readlink /proc/$$/exe))/../later"
    job = await start([shutil.copy("/bin/dash", packages / "bin"), "-c", script])
    await job.at_move()
    saved = await job.save()
    (packages / "bin/dash").unlink()
    await job.restore(saved)
    await job.restore(await job.save())
    job.go_on()
    assert await output_of(job) == "aaa"


async def test_only_files_that_differ_are_copied(start, packages):
    job = await start(python=USER.format(packages))
    await job.at_move()

    async def copied_after_a_move_to(version):
        saved = await job.save()
        install(packages, version)
        await job.restore(saved)
        copies = job.launch.scratch / "control" / "host"
        return {
            path.name
            for top in ("usr", "run/lock")
            for path in copies.glob(f"*/{top}/**/*")
            if path.is_file()
        }

    assert await copied_after_a_move_to("b") == {"lib.so", "opened", "mapped"}
    assert await copied_after_a_move_to("a") == {"lib.so", "mapped", "opened"}  # it may know their paths


async def test_an_update_in_mid_restore_fails_the_restore(start, packages, monkeypatch):
    job = await start(python=USER.format(packages))
    await job.at_move()
    lay_out = host_files.HostFiles.lay_out
    monkeypatch.setattr(
        host_files.HostFiles, "lay_out", lambda *given: lay_out(*given) or install(packages, "b")
    )
    await job.restore(await job.save())
    outcome = (await job.finish()).outcome
    assert outcome.cause is Cause.CANNOT_RESTORE and "changed during the restore" in outcome.detail


@pytest.mark.parametrize("path", [b"/../../escaped", b"relative", b"/", b"//escaped", b"/a\0b"])
async def test_a_hostile_list_writes_nothing_outside(start, path, tmp_path):
    job = await start(python="move()")
    await job.at_move()
    listed = (saved := await job.save()).directory / "image" / "host-files"
    record = msgspec.msgpack.decode(listed.read_bytes())
    next(iter(record["used"].values()))["path"] = path
    listed.write_bytes(msgspec.msgpack.encode(record))
    await job.restore(saved)
    assert (await job.finish()).outcome.cause is Cause.CANNOT_RESTORE
    assert not list(tmp_path.rglob("escaped"))


@pytest.mark.parametrize("first_has_it", [True, False])
async def test_programs_that_start_after_a_move_find_the_same_locales(
    start, tmp_path, monkeypatch, first_has_it
):
    shutil.copytree("/usr/lib/locale/C.utf8", (richer := tmp_path / "richer") / "xx_XX.utf8")
    os.chmod(richer, 0o755)
    real = host_files.HostFiles._open_locales, host_files.HostFiles.locales

    def become_host(has_it):
        own = richer if has_it else Path(host_files.LOCALES)
        swap = {Path(host_files.LOCALES): own}
        monkeypatch.setattr(
            host_files.HostFiles, "_open_locales", lambda it, at: real[0](it, swap.get(at, at))
        )
        monkeypatch.setattr(host_files.HostFiles, "locales", lambda it: real[1](it) or own)

    become_host(first_has_it)
    job = await start(python="for _ in range(3): os.system('printf é | LC_ALL=xx_XX.UTF-8 wc -m'); move()")
    while await job.at_move():
        saved = await job.save()
        become_host(not first_has_it)
        await job.restore(saved)
        job.go_on()
    assert (await output_of(job)).split() == ["1" if first_has_it else "2"] * 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 2301: later opens get the new host's files"
)
async def test_a_job_that_checks_its_installed_version_outlasts_an_update(start, packages):
    version = f"open('{packages}/later').read()"
    job = await start(python=f"loaded = {version}; move(); print({version} == loaded)")
    await job.at_move()
    saved = await job.save()
    install(packages, "b")
    await job.restore(saved)
    job.go_on()
    assert await output_of(job) == "True"


async def test_what_lies_under_a_written_page_of_a_replaced_file_is_kept(start, packages):
    program = f"""
import ctypes
(libc := ctypes.CDLL(None)).mmap.restype = ctypes.c_void_p
with open("{packages}/mapped") as file: at = libc.mmap(None, 3, 3, 2, file.fileno(), None)
ctypes.memset(at, 0, 3); move(); libc.madvise(ctypes.c_void_p(at), 3, 4); print(ctypes.string_at(at))
"""
    job = await start(python=program)
    await job.at_move()
    install(packages, "b")
    await job.restore(await job.save())
    job.go_on()
    assert await output_of(job) == "b'aaa'"


async def test_a_file_may_be_named_as_the_kernel_names_a_deleted_one(moved, packages):
    (path := packages / "reads (deleted)").write_text("kept")
    program = (
        f"import mmap; file = open('{path}'); view = mmap.mmap(file.fileno(), 0, prot=1); move(); move()"
    )
    assert (
        await moved(
            f"{program}; print(file.read(), view[:], os.readlink(f'/proc/self/fd/{{file.fileno()}}'))"
        )
        == f"kept b'kept' {path}\n"
    )


async def test_equal_files_keep_their_own_modes(start, packages):
    (packages / "mapped").chmod(0o755)
    opening = f"files = [os.open('{packages}/' + name, 0) for name in ('opened', 'mapped')]"
    job = await start(
        python=opening + "; move(); print(*(os.access(f'/dev/fd/{n}', os.X_OK) for n in files))"
    )
    assert await job.at_move()
    saved = await job.save()
    install(packages, "b")
    await job.restore(saved)
    job.go_on()
    assert await output_of(job) == "False True"


async def test_the_path_of_a_copy_outlasts_a_move_to_a_host_that_has_the_file(start, packages):
    program = "; move(); path = os.readlink(f'/dev/fd/{file}'); move(); print(open(path).read())"
    job = await start(python=f"file = os.open('{packages}/opened', 0)" + program)
    for version in "ba":
        assert await job.at_move()
        saved = await job.save()
        install(packages, version)
        await job.restore(saved)
        job.go_on()
    assert await output_of(job) == "aaa"
