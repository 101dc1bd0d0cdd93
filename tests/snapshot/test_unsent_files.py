"""A job that uses a file which was not sent never succeeds, on whichever host it then is."""

import os
import stat
import subprocess
import sys
import tracemalloc
from contextlib import closing
from functools import wraps
from pathlib import Path

import msgspec
import pytest

from tests.containers.small import make_root
from tidepool.drivers.sandbox.init.wires import IN_DOUBT
from tidepool.drivers.snapshot import placeholders
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.drivers.snapshot.unlisted import can_cover
from tidepool.host.inspection.files import FileQuery, JobFiles
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Bundle
from tidepool.model.unsent import LIST, OUTSIDE, SOUGHT, Outside, Unsent

FILES = [Unsent(b"d", stat.S_IFDIR | 0o755, 0, 0)] + [
    Unsent(name, stat.S_IFREG | 0o644, size, 1000)
    for name, size in [(b"d/empty", 0), (b"d/own.ini", 9), (b"d/large", 10**11), (b"d/other", 5000)]
]
ADDED = dict.fromkeys(("/usr/db", "/usr/local/share/db", "/var/lib/db", "/usr/bin"), True)
ADDED |= dict.fromkeys(("/etc/tool.conf", "/etc/passwd"), False)
MOVE = "touch waiting; while [ -e waiting ]; do sleep 0.01; done"
MAP = "import mmap, os; f = os.open('d/own.ini', os.O_RDWR); %s; mmap.mmap(f, 0)[0]"


@pytest.fixture(params=["each file", "folders"])
def begin(start, request, monkeypatch):
    if request.param == "folders":
        monkeypatch.setattr(placeholders, "MOST_OWN_WATCHES", 0)
    return lambda script, files=FILES: start(
        script, inputs={LIST: msgspec.msgpack.encode(files)}, unsent=True
    )


@pytest.mark.parametrize(
    "use",
    [
        "cat d/own.ini",
        "cp d/own.ini copy",
        ": <d/own.ini; rm d/own.ini",
        "x=$(cat d/own.ini); echo $x >d/own.ini",
        "echo more >>d/own.ini; echo new >d/own.ini",
        "python3 -c \"f = open('d/own.ini', 'r+'); f.read(); f.truncate(0)\"",
        "mv d/own.ini moved; cat moved",
        "ln d/own.ini linked; cat linked; rm linked",
        "python3 -c \"import os; os.utime('d/own.ini')\"",
        f'python3 -c "{MAP % "pass"}"',
        f'python3 -c "{MAP % "os.ftruncate(f, 99)"}"',
    ],
)
async def test_any_use_fails_the_job_and_names_the_file(begin, use):
    outcome = (await (await begin(f"rm d/large; {use}\ntrue")).finish()).outcome
    assert (outcome.cause, outcome.exit_code) == (Cause.EXITED, 1)
    assert "'/work/d/own.ini', which was not sent" in outcome.detail


async def test_looks_replacements_and_the_hosts_own_captures_are_no_use(begin):
    looks = "ls d; stat -c %s d/large; cat d/empty; find . -size +1G; chmod -R g+w d"
    job = await begin(f"{looks}; {MOVE}; echo new >d/own.ini; cat d/own.ini; {MOVE}; cat d/own.ini; rm d/*")
    for _ in range(2):
        assert await job.at_move()
        await job.rehearse()
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert result.outcome == Outcome(Cause.EXITED, 0)
    assert result.stdout.split() == f"empty large other own.ini {10**11} ./d/large new new".split()


@pytest.mark.parametrize("is_restored", [False, True])
async def test_it_is_still_watched_after_a_snapshot(begin, is_restored):
    job = await begin(f"mv d e; rm e/large; {MOVE}; cat e/other; true")
    assert await job.at_move()
    saved = await job.save()
    if is_restored:
        await job.restore(saved)
    job.go_on()
    assert "other', which was not sent" in (await job.finish()).outcome.detail


async def test_one_that_holds_a_placeholder_open_is_not_saved(begin):
    job = await begin(f"rm d/large; exec 3<d/other; {MOVE}")
    assert await job.at_move()
    assert await job.save() is None
    assert "other', which was not sent" in (await job.finish()).outcome.detail


def test_a_watch_that_has_lost_events_says_so(tmp_path):
    (work := tmp_path / "work").mkdir()
    (work / LIST).write_bytes(msgspec.msgpack.encode(FILES))
    placeholders.lay_out(tmp_path)
    watch = placeholders.Watch(tmp_path)
    for turn in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) + 1):
        os.chmod(work / "d" / ("own.ini", "other")[turn % 2], 0o600)
    with pytest.raises(placeholders.LostEvents):
        watch.check()
    watch.close()


def laid_out(tmp_path, **counts):
    files = [Unsent(name.encode(), stat.S_IFDIR | 0o755, 0, 0) for name in counts]
    paths = (f"{name}/{number}".encode() for name, count in counts.items() for number in range(count))
    (tmp_path / "work").mkdir()
    (tmp_path / "work" / LIST).write_bytes(
        msgspec.msgpack.encode(files + [Unsent(path, stat.S_IFREG | 0o644, 5, 0) for path in paths])
    )
    placeholders.lay_out(tmp_path)
    return tmp_path / "work"


@pytest.mark.parametrize(
    ("kernels_limit", "folder", "script"),
    [
        (60_000, "large", "dd if=/dev/zero of=a bs=80 count=20000; dd if=a of=b bs=80"),
        (0, "small", "dd if=/dev/zero of=a bs=80 count=20000; dd if=a of=b bs=80"),
        (0, "large", "exec 3>>log 4>>other; for i in $(seq 20000); do echo >&3; echo >&4; done"),
        pytest.param(
            *(0, "large", "seq 999 | tee a >b; exec 3<a 4<b; while read -u3 && read -u4; do :; done"),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="10223: too few watches"),
        ),
    ],
    ids=["with watches to spare", "in another folder", "writes", "reads"],
)
def test_a_jobs_own_work_beside_many_placeholders_is_not_heard(
    tmp_path, monkeypatch, kernels_limit, folder, script
):
    (limit := tmp_path / "limit").write_text(str(kernels_limit))
    monkeypatch.setattr(placeholders, "_USERS_WATCHES", limit, raising=False)
    work = laid_out(tmp_path, large=6000, small=3)
    with closing(placeholders.Watch(tmp_path)) as watch:
        subprocess.run(["bash", "-c", script], cwd=work / folder, check=True)
        assert len(list(watch._events())) < 10
        (work / "large/999").read_bytes()
        with pytest.raises(placeholders.Used):
            watch.check_still()


def test_a_list_is_counted_before_it_is_decoded(tmp_path):
    (tmp_path / "work").mkdir()
    one, count = msgspec.msgpack.encode([b"a", 0, 0, 0]), 2_000_000
    (tmp_path / "work" / LIST).write_bytes(b"\xdd" + count.to_bytes(4) + one * count)
    tracemalloc.start()
    try:
        with pytest.raises(ValueError, match="500000"):
            placeholders.lay_out(tmp_path)
        assert tracemalloc.get_traced_memory()[1] < 150 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("path", [b"../x", b"/x", b"no/folder", b"x" * 300, b"a\0b"])
async def test_a_bad_list_fails_the_job_and_not_the_host(start, path):
    listed = msgspec.msgpack.encode([Unsent(path, stat.S_IFREG, 1, 0)])
    job = await start("true", inputs={LIST: listed}, unsent=True)
    assert (await job.sandbox.next_event()).cause is Cause.CANNOT_START


@pytest.fixture
def wired(start):
    """It has /home/ada and /scratch/x. /home/ada/old and /mnt/refs were not sent."""

    async def run(script, links=None, wires=("/mnt/refs",), **options):
        names = [Unsent(name, stat.S_IFDIR | 0o755, 0, 0) for name in (b"home", b"home/ada", b"home/ada/d")]
        folders = (b"home/ada/old", b"home/ada/d/a b", b"tmp/large")
        names += (Unsent(name, stat.S_IFDIR | 0o755, 0, 0, is_wire=True) for name in folders)
        names.append(Unsent(b"tmp/mask", stat.S_IFREG | 0o644, 9, 0))
        outside = Outside(dict.fromkeys(wires, True), links or {}, ADDED)
        inputs = {LIST: msgspec.msgpack.encode(names), OUTSIDE: msgspec.msgpack.encode(outside)}
        shell = "sh" if options else "bash"
        options |= {"inputs": inputs, "unsent": True, "mounts": ("/home/ada", "/scratch/x")}
        run.jobs.append(await start((shell, "-c", f"cd /home/ada; {script}"), **options))
        return run.jobs[-1]

    run.jobs = []
    return run


def again_if_lost(test):
    """As a pool would, when the host says that other programs' mounts spoiled its check (9503)."""

    @wraps(test)
    async def run(wired, **others):
        for _ in range(2):
            try:
                return await test(wired, **others)
            except Exception:
                if IN_DOUBT not in str(wired.jobs[-1].sandbox._verdict):
                    raise
        return await test(wired, **others)

    return run


async def moves(job):
    waiting = job.work / "home/ada/waiting"
    assert await job.until(waiting.exists), job.launch.stderr.read_text()
    await job.rehearse()
    await job.restore(await job.save())
    (job.work / "home/ada/waiting").unlink()


@pytest.mark.parametrize(
    ("look", "why"),
    [
        ("test -e old/a/b", "looked in '/home/ada/old', which was not sent"),
        ("cat /mnt/refs/a", "looked in '/mnt/refs', which was not sent"),
        ("find /home", "looked in '/home/ada/"),
        ("test -L old", "looked in '/home/ada/old'"),
        ("cd old", "looked in '/home/ada/old'"),
        ("du e/a?b", "looked in '/home/ada/e/a b'"),
        ("grep -r x /mnt", "looked in '/mnt/refs'"),
        ("cat /tmp/mask", "used '/tmp/mask'"),
        ("find /tmp", "looked in '/tmp/large'"),
        ("cat /etc/tool.conf", "looked in '/etc/tool.conf'"),
        ("cat /usr/local/share/db/a", "looked in '/usr/local/share/db'"),
        ("find /usr/local", "looked in '/usr/local/share/db'"),
    ],
)
@again_if_lost
async def test_a_look_in_a_folder_that_was_not_sent_fails_a_restored_job(wired, look, why):
    await moves(job := await wired(f"mv d e; {MOVE}; {look}; true"))
    assert why in (await job.finish()).outcome.detail


@again_if_lost
async def test_a_job_that_goes_on_after_snapshots_is_watched_as_before(wired):
    for look, code in (("true", 0), ("test -e old/x", 1)):
        job = await wired(f"{MOVE}; {look}; true")
        await job.until((waiting := job.work / "home/ada/waiting").exists)
        assert await job.save() and await job.save()
        waiting.unlink()
        assert (await job.finish()).outcome.exit_code == code


@again_if_lost
async def test_and_no_snapshot_follows_one(wired):
    job = await wired(f"cat old/x; {MOVE}")
    await job.until((job.work / "home/ada/waiting").exists)
    assert await job.save() is None
    assert "looked in '/home/ada/old'" in (await job.finish()).outcome.detail


@again_if_lost
async def test_all_its_folders_are_saved_and_a_look_for_what_home_lacks_is_no_use(wired):
    hold = "cd /scratch/x; echo kept >a; echo gone >b; exec 3<b; rm b; i=$(stat -c %i a); cd - >/dev/null"
    # A snapshot searches the job's folders for what these hold.
    hold += "; touch /tmp/w c; tail -f /tmp/w & ln c l; exec 4<c; rm c; mkfifo /tmp/f; cat /tmp/f & sleep 0.2"
    after = "kill %1; : >/tmp/f; cat /scratch/x/a - <&3; [ $i = $(stat -c %i /scratch/x/a) ]"
    after += "; ls -Ap /mnt d; ls -A . /tmp /etc /usr/local/share >list; df >list"
    await moves(job := await wired(f"ls -A . /mnt >list; test -e /mnt/none/x; {hold}; {MOVE}; {after}"))
    result = await job.finish()
    assert (result.outcome, result.stdout) == (
        Outcome(Cause.EXITED, 0),
        "kept\ngone\n/mnt:\nrefs/\n\nd:\na b/\n",
    )


@again_if_lost
async def test_no_link_is_made_through_another_or_among_the_systems_files(wired):
    job = await wired("true", {"/a": b"/oldroot/tmp", "/a/b": b"x"})
    assert (await job.sandbox.next_event()).cause is Cause.CANNOT_START
    job = await wired(
        "! ls /etc/x && ! ls /tmp/x && ! ls ../ada/x",
        dict.fromkeys(("/etc/x", "/tmp/x", "/home/ada/x"), b"/usr"),
    )
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)


@again_if_lost
async def test_the_system_keeps_its_own_files_and_a_job_cannot_add_to_them(wired):
    adds = "echo x >/etc/tool.conf || touch /usr/db/x || touch /usr/local/share/x || umount /usr/db"
    job = await wired(f"id -un; {adds} && echo made")
    assert (await job.finish()).stdout == "job\n"


@again_if_lost
async def test_an_image_keeps_its_own_names_among_the_tripwires(wired, tmp_path):
    make_root(root := tmp_path / f"image{len(wired.jobs)}/root")  # another at each try
    root.with_name("variables").touch()
    (root / "opt/tool").mkdir(parents=True)
    (root / "root").mkdir(0o700)
    wires = ("/opt/tool", "/root/x", "/mnt/refs")
    image = {"launch": {"container": root.parent}, "container": Bundle("0" * 64, 0)}
    for look, code in (("ls /opt/tool", 0), ("ls /mnt/refs; true", 1), ("ls /usr/db/; true", 1)):
        assert (await (await wired(look, wires=wires, **image)).finish()).outcome.exit_code == code


@pytest.mark.parametrize("has_file", [False, True])
async def test_a_link_in_an_image_tells_nothing_of_the_hosts_files(wired, tmp_path, has_file):
    make_root(root := tmp_path / "image/root")
    root.with_name("variables").touch()
    (private := tmp_path / "private").mkdir()
    (private / ("diary" if has_file else "other")).touch()
    (root / "peek").symlink_to(private)
    image = {"launch": {"container": root.parent}, "container": Bundle("0" * 64, 0)}
    job = await wired("test -L /peek/diary && echo made", {"/peek/diary": b"x"}, wires=(), **image)
    assert (await job.finish()).stdout == "made\n"


@pytest.fixture
def covered(start):
    """Its submitter cannot list /home, /home/bob or /home/ada/up/shut."""
    if not can_cover():
        pytest.skip("it needs /dev/fuse")

    def run(script, unlisted=("/home", "/home/bob", "/home/ada/up/shut")):
        folders = ("home", "home/bob", "home/bob/share", "home/ada", "home/ada/up", "home/ada/up/shut")
        names = [Unsent(name.encode(), stat.S_IFDIR | 0o755, 0, 0) for name in folders]
        names.append(Unsent(b"home/bob/old", stat.S_IFDIR | 0o755, 0, 0, is_wire=True))
        outside = Outside({}, {"/home/link": b"bob/share"}, {})
        inputs = {LIST: msgspec.msgpack.encode(names), OUTSIDE: msgspec.msgpack.encode(outside)}
        mounts = ("/home/ada", "/home/bob", "/home/bob/share", "/home/ada/up/shut/in")
        return start(f"cd /home/ada; {script}", inputs=inputs, unsent=True, mounts=mounts, unlisted=unlisted)

    return run


async def test_each_name_sought_in_a_folder_that_cannot_be_listed_is_kept_through_restores(covered):
    hold = "echo kept >../link/a; ln ../link/a ../link/b; exec 3<../link/b; rm ../link/b"
    hold += "; i=$(stat -c %i ../link/a); mkfifo up/shut/in/f; cat up/shut/in/f & sleep 0.2"
    before = f"cat /home/eve/x ../bob/old/x; ls /home || echo refused; {hold}"
    after = "echo piped >up/shut/in/f; wait; cat <&3; test -e up/shut/y; df >/dev/null; mkdir -p $PWD/new"
    await moves(job := await covered(f"{before}; {MOVE}; {after}; [ $i = $(stat -c %i ../link/a) ]"))
    result = await job.finish()
    assert (result.outcome, result.stdout) == (Outcome(Cause.EXITED, 0), "refused\npiped\nkept\n")
    assert (job.work / SOUGHT).read_text() == "/home/bob/old\0/home/eve\0/home/ada/up/shut/y\0"


@pytest.mark.parametrize(
    ("script", "why"),
    [("mv up down", "moved a folder"), ("seq -f /home/%0200g 6000 | xargs rm -f", "too many names")],
)
async def test_a_job_fails_if_what_it_sought_could_be_forgotten(covered, script, why):
    outcome = (await (await covered(script)).finish()).outcome
    assert outcome.exit_code == 1 and why in outcome.detail


@pytest.mark.parametrize("folder", ["/absent", "/home/link"])
async def test_only_a_real_folder_is_covered(covered, folder):
    assert (await (await covered("true", (folder,))).sandbox.next_event()).cause is Cause.CANNOT_START


RACE = """
import os, time
from tidepool.drivers.sandbox.init import wires
wires.libc.mount(b"", b"/run", b"tmpfs", 0, None)
os.mkdir(wires.SOURCE), os.mkdir(path := b"/run/wire")
end, turn = time.monotonic() + 1, 0
while time.monotonic() < end:
    wires._make_source(), wires._arm(path)
    looks = (turn := turn + 1) % 10 == 0 and os.path.exists(path)
    try:
        print("right" if wires._was_used(path) == looks else "wrong")
    except OSError:
        print("doubt")
    wires.libc.umount2(path, 2), wires.libc.umount2(wires.SOURCE.encode(), 2)
"""


# What the kernel does to both marks when it loses that race.
ALWAYS = """
import os
from tidepool.drivers.sandbox.init import wires
expires = wires._expires
wires._expires = lambda at: (b".." in at and os.lstat(at) and os.lstat(wires.SOURCE), expires(at))[1]
"""


def raced(script):
    command = ["unshare", "-Urm", sys.executable, "-c", script]
    racers = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(3)]
    return {word for each in racers for word in each.communicate()[0].split()}


def test_other_programs_mounts_make_no_check_wrong():
    assert raced(RACE) - {"doubt"} == {"right"}
    assert raced(ALWAYS + RACE) == {"doubt"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="9503: the check's own walk clears a mark")
def test_other_programs_mounts_spoil_no_check():
    assert "doubt" not in raced(ALWAYS + RACE)


async def test_its_owner_can_see_into_each_of_its_folders(start):
    job = await start("echo 1 >/tmp/p/a; echo 2 >/home/ada/a; sleep 99", mounts=("/tmp/p", "/home/ada"))
    await job.until(lambda: (path := job.work / "home/ada/a").exists() and path.read_text())
    files = JobFiles(SnapshotRuntime().live_folders(job.launch), job.launch.spec.work)
    assert [files.read(1, FileQuery(path, offset=0)).data for path in ("/tmp/p/a", "home/ada/a")] == [
        b"1\n",
        b"2\n",
    ]
