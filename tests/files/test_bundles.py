import os
import random
import shutil
import stat
import tempfile
from pathlib import Path

import pytest

from tidepool.files.blobs import PART_BYTES
from tidepool.files.bundle import read_index
from tidepool.files.pack import pack_inputs
from tidepool.files.results import pack_results
from tidepool.files.unpack import unpack
from tidepool.model.errors import Code, TidepoolError

NOBODY = 65534


def picture(root):
    """All that a bundle promises to keep, read without any of its code."""
    seen, inodes = {}, {}
    for path in sorted(root.rglob("*")):
        status = path.lstat()
        content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
        first_name = inodes.setdefault(status.st_ino, path.relative_to(root))
        seen[path.relative_to(root)] = (status.st_mode, status.st_mtime_ns, content, first_name)
    return seen


def write(root, files):
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
    return root


def contents_of(directory):
    return pack_inputs([(".", directory)])


def paths_in(packed):
    return sorted(os.fsdecode(entry.path) for entry in read_index(packed.bundle, packed.blob))


def grow_random_tree(root, chance):
    root.mkdir()
    directories, files = [root], []
    for number in range(chance.randrange(40)):
        name = os.fsdecode(chance.choice([b"a", b"a.b", b"\xff\xfe", b"new\nline", b"-", b"*"])) + str(number)
        path, kind = chance.choice(directories) / name, chance.random()
        if kind < 0.2:
            path.mkdir(chance.choice([0o700, 0o755]))
            directories.append(path)
        elif kind < 0.3:
            path.symlink_to(chance.choice(["/nonexistent", "../nowhere", "missing"]))
        elif kind < 0.4 and files:
            os.link(chance.choice(files), path)
        else:
            with path.open("wb") as file:
                for _ in range(chance.randrange(3)):
                    file.seek(chance.choice([0, 4096, chance.randrange(3 << 20)]))
                    length = chance.choice([1, 4095, 4096, 70_000] * 4 + [PART_BYTES - 5, PART_BYTES + 1])
                    file.write(chance.randbytes(length) if chance.random() < 0.8 else bytes(length))
            path.chmod(chance.choice([0o400, 0o644, 0o755]))
            os.utime(path, ns=(0, chance.randrange(1 << 60)))
            files.append(path)
    return files


@pytest.mark.parametrize("seed", range(15))
def test_any_tree_comes_back_exactly_even_after_a_partial_unpacking(tmp_path, seed):
    chance = random.Random(seed)
    source, target = tmp_path / "source", tmp_path / "target"
    files = grow_random_tree(source, chance)
    packed = contents_of(source)
    unpack(packed.bundle, packed.blob, target)
    assert picture(target) == picture(source)
    assert contents_of(target).bundle == packed.bundle

    for lost in chance.sample(files, len(files) // 2):
        (target / lost.relative_to(source)).unlink()
    unpack(packed.bundle, packed.blob, target)
    assert all((target / path.relative_to(source)).read_bytes() == path.read_bytes() for path in files)


def test_holes_cost_nothing_and_stay_holes(tmp_path):
    source = write(tmp_path / "source", {"disk": b"start"})
    with (source / "disk").open("r+b") as file:
        file.seek(5 << 30)
        file.write(b"middle")
        file.truncate(8 << 30)
    packed = contents_of(source)
    unpack(packed.bundle, packed.blob, tmp_path / "target")
    made = tmp_path / "target/disk"
    assert packed.bundle.size < 10_000
    assert (made.stat().st_size, made.stat().st_blocks < 1000) == (8 << 30, True)
    with made.open("rb") as file:
        assert os.pread(file.fileno(), 7, 5 << 30) == b"middle\0"


def test_changing_a_small_file_keeps_the_parts_of_a_large_one(tmp_path):
    write(tmp_path, {"a.sh": b"one", "data": random.Random(0).randbytes(2 * PART_BYTES)})
    before = contents_of(tmp_path).manifest.data
    write(tmp_path, {"a.sh": b"longer"})
    assert contents_of(tmp_path).manifest.data[1:] == before[1:]


def test_a_file_that_changes_before_it_is_sent_is_an_error(tmp_path):
    packed = contents_of(write(tmp_path, {"a": b"one"}))
    write(tmp_path, {"a": b"two"})
    with pytest.raises(TidepoolError, match="changed while"):
        packed.blob(packed.manifest.data[0].digest)


def test_a_directory_swapped_for_a_link_is_not_followed(tmp_path):
    packed = contents_of(write(tmp_path / "job", {"d/a": b"one"}))
    (tmp_path / "job/d").rename(tmp_path / "outside")
    (tmp_path / "job/d").symlink_to(tmp_path / "outside")
    with pytest.raises(TidepoolError, match="Cannot read"):
        packed.blob(packed.manifest.data[0].digest)


def test_inputs_take_their_given_names_and_folders_merge(tmp_path):
    write(tmp_path, {"one/d/x": b"1", "two/d/y": b"2", "file": b"3"})
    (tmp_path / "link").symlink_to("file")
    sources = [(".", tmp_path / "one"), (".", tmp_path / "two"), ("deep/named", tmp_path / "link")]
    assert paths_in(pack_inputs(sources)) == ["d", "d/x", "d/y", "deep", "deep/named"]


@pytest.mark.parametrize(
    ("sources", "complaint"),
    [
        ([("x", "a"), ("x", "b")], "Two different inputs"),
        ([("x", "a"), ("x/y", "b")], "Two different inputs"),
        ([("../x", "a")], "not a plain path"),
        ([("x", "absent")], "No such file"),
        ([("x", "pipe")], "must be a file or a directory"),
    ],
)
def test_bad_inputs_are_named(tmp_path, sources, complaint):
    os.mkfifo(write(tmp_path, {"a": b"1", "b": b"2"}) / "pipe")
    with pytest.raises(TidepoolError, match=complaint):
        pack_inputs([(name, tmp_path / path) for name, path in sources])


def test_unpacking_changes_nothing_if_a_different_file_is_in_the_way(tmp_path):
    packed = contents_of(write(tmp_path / "source", {"a": b"new", "z": b"new"}))
    target = write(tmp_path / "target", {"z": b"old", "other": b"mine"})
    before = picture(target)
    with pytest.raises(TidepoolError, match="different 'z'") as refusal:
        unpack(packed.bundle, packed.blob, target)
    assert (refusal.value.code, picture(target)) == (Code.CONFLICT, before)
    unpack(packed.bundle, packed.blob, target, overwrite=True)
    assert {path.name: path.read_bytes() for path in target.iterdir()} == {
        "a": b"new",
        "z": b"new",
        "other": b"mine",
    }


@pytest.mark.parametrize(("overwrite", "mode"), [(True, 0o755), (False, 0o644)])
def test_only_overwriting_replaces_a_file_that_differs_in_its_mode_alone(tmp_path, overwrite, mode):
    source, target = (write(tmp_path / name, {"run": b"same"}) for name in ("source", "target"))
    (source / "run").chmod(0o755)
    (target / "run").chmod(0o644)
    os.link(source / "run", source / "twin")
    os.link(target / "run", target / "twin")
    os.link(target / "run", outside := tmp_path / "outside")
    packed = contents_of(source)
    unpack(packed.bundle, packed.blob, target, overwrite=overwrite)
    modes = [path.stat().st_mode & 0o777 for path in (target / "run", target / "twin", outside)]
    assert modes == [mode, mode, 0o644]


def test_overwriting_never_replaces_a_directory(tmp_path):
    packed = contents_of(write(tmp_path / "source", {"a": b"new"}))
    with pytest.raises(TidepoolError, match="never replaced"):
        unpack(packed.bundle, packed.blob, write(tmp_path / "target", {"a/mine": b"1"}), overwrite=True)


def test_unpacking_never_writes_through_a_link_in_the_target(tmp_path):
    packed = contents_of(write(tmp_path / "source", {"d/f": b"new", "soft": b"new", "hard": b"new"}))
    outside, target = write(tmp_path / "outside", {"f": b"old"}), tmp_path / "target"
    target.mkdir()
    (target / "d").symlink_to(outside)
    (target / "soft").symlink_to(outside / "f")
    os.link(outside / "f", target / "hard")
    before = picture(outside)
    unpack(packed.bundle, packed.blob, target, overwrite=True)
    assert picture(outside) == before
    assert picture(target) == picture(tmp_path / "source")


def test_setuid_bits_and_special_files_are_left_behind(tmp_path):
    job = write(tmp_path / "job", {"tool": b"x"})
    (job / "tool").chmod(0o6755)
    os.mkfifo(job / "pipe")
    packed = pack_results(job).packed
    unpack(packed.bundle, packed.blob, tmp_path / "target")
    assert [(path.name, stat.S_IMODE(path.stat().st_mode)) for path in (tmp_path / "target").iterdir()] == [
        ("tool", 0o755)
    ]


def test_default_results_are_what_was_made_or_changed(tmp_path):
    source = write(tmp_path / "source", {"same": b"1", "d/same": b"2", "d/sly": b"3", "gone": b"4"})
    os.link(source / "same", source / "twin")
    (source / "link").symlink_to("same")
    inputs, job = contents_of(source), tmp_path / "job"
    index = unpack(inputs.bundle, inputs.blob, job)
    mtime = (job / "d/sly").stat().st_mtime_ns
    write(job, {"d/sly": b"X", "new/file": b""})
    os.utime(job / "d/sly", ns=(mtime, mtime))
    (job / "gone").unlink()
    assert paths_in(pack_results(job, (), index).packed) == ["d", "d/sly", "new", "new/file"]


@pytest.mark.parametrize(
    ("pattern", "chosen"),
    [
        ("*.csv", ["a.csv"]),
        ("**/*.csv", ["a.csv", "out", "out/b.csv"]),
        ("./out/", ["out", "out/b.csv", "out/c.txt"]),
        ("x[1]", ["x[1]"]),
        (".", ["a.csv", "out", "out/b.csv", "out/c.txt", "x[1]"]),
    ],
)
def test_declared_results_narrow_the_choice(tmp_path, pattern, chosen):
    write(tmp_path, dict.fromkeys(["a.csv", "out/b.csv", "out/c.txt", "x[1]"], b"1"))
    packed, missing = pack_results(tmp_path, [pattern])
    assert (paths_in(packed), missing) == (chosen, ())


def test_a_missing_result_is_named_and_nothing_written_is_dropped(tmp_path):
    job = write(tmp_path / "job", {"a": b"1", "b": b"2"})
    (job / "out").symlink_to(write(tmp_path / "owner", {"secret": b"3"}))
    packed, missing = pack_results(job, ["a", "absent", "out/secret"])
    assert (paths_in(packed), missing) == (["a", "b", "out"], ("absent", "out/secret"))


def test_a_tree_deeper_than_a_path_may_be_is_refused(tmp_path):
    directory = os.open(tmp_path, os.O_RDONLY)
    for _ in range(30):
        os.mkdir("d" * 200, dir_fd=directory)
        directory, parent = os.open("d" * 200, os.O_RDONLY, dir_fd=directory), directory
        os.close(parent)
    os.close(directory)
    with pytest.raises(TidepoolError) as refusal:
        pack_results(tmp_path)
    assert refusal.value.code is Code.TOO_LARGE


@pytest.fixture
def ordinary_user():
    was_root = os.geteuid() == 0
    if was_root:
        os.seteuid(NOBODY)
    yield
    if was_root:
        os.seteuid(0)


def test_an_ordinary_user_packs_what_the_job_made_unreadable(ordinary_user):
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        job, target = write(Path(scratch, "job"), {"d/e/f": b"shut in"}), Path(scratch, "target")
        for name in ("d/e/f", "d/e", "d", "."):
            (job / name).chmod(0)
        packed = pack_results(job).packed
        unpack(packed.bundle, packed.blob, target)
        assert stat.S_IMODE(job.stat().st_mode) == 0
        job.chmod(0o700)
        for path in (root / name for root in (job, target) for name in ("d", "d/e", "d/e/f")):
            assert stat.S_IMODE(path.stat().st_mode) == 0
            path.chmod(0o700)
        assert (target / "d/e/f").read_bytes() == b"shut in"


def arrived(tmp_path, *names):
    """The inputs as a job finds them, once nothing else of the submitter's is there."""
    packed = pack_inputs([(name, tmp_path / "home" / name) for name in names])
    unpack(packed.bundle, packed.blob, tmp_path / "far/job")
    shutil.rmtree(tmp_path / "home")
    return tmp_path / "far/job"


def link_up(root, links):
    for name, target in links.items():
        (root / name).symlink_to(target)


def test_what_links_lead_to_outside_the_inputs_is_sent_in_their_place(tmp_path):
    home = write(tmp_path / "home", {"p/a": b"5", "common/b": b"7", "further/c": b"9"})
    for file in ("p/a", "common/b", "further/c"):
        (home / file).chmod(0o644)
    link_up(home, {"p/b": home / "common/b", "p/more": "../common", "common/c": "../further/c"})
    link_up(home, {"p/own": home / "p/a", "p/second": "b", "p/through": "more/b"})
    job = arrived(tmp_path, "p") / "p"
    names = ("b", "more/b", "more/c", "own", "second", "through")
    assert b"".join((job / name).read_bytes() for name in names) == b"779577"


def test_a_link_behind_a_followed_one_is_not_taken_for_an_input_of_the_same_name(tmp_path):
    home = write(tmp_path / "home", {"p/cfg": b"wrong", "sets/cfg": b"right", "sets/v2/a": b"1"})
    for file in ("sets/cfg", "sets/v2/a"):
        (home / file).chmod(0o644)
    link_up(home, {"p/data": "../sets/v2", "sets/v2/cfg": "../cfg", "p/via": "data/../cfg"})
    job = arrived(tmp_path, "p") / "p"
    assert (job / "data/cfg").read_bytes() == (job / "via").read_bytes() == b"right"


def test_what_a_link_leads_to_in_shared_memory_is_sent(tmp_path):
    with tempfile.NamedTemporaryFile(dir="/dev/shm", buffering=0) as file:
        file.write(b"7")
        os.chmod(file.name, 0o644)
        link_up(write(tmp_path / "home", {"p/a": b"5"}), {"p/b": file.name})
        job = arrived(tmp_path, "p")
    assert (job / "p/b").read_bytes() == b"7"


def test_links_that_work_in_the_job_or_nowhere_stay_links(tmp_path):
    home = write(tmp_path / "home", {"p/a": b"1", "q/b": b"2"})
    links = {"in": "a", "over": "../q/b", "up": "..", "sh": "/bin/sh", "alias": "sh", "null": "/dev/null"}
    links |= {"scratch": "/tmp", "gone": "../absent", "loop": "loop"}
    link_up(home / "p", links)
    job = arrived(tmp_path, "p", "q")
    assert {name: os.readlink(job / "p" / name) for name in links} == links


@pytest.mark.parametrize(
    ("links", "complaint"),
    [
        ({"p/up": ".."}, "a folder that holds it"),
        ({"p/there": "../q", "q/back": "../p"}, "a folder that holds it"),
        ({"p/key": "../keys/id"}, "only its owner may read"),
        ({"p/all": "../keys"}, "only its owner may read"),
        ({"p/config": "../closed/config"}, "closed', which only its owner may read"),
    ],
)
def test_a_link_to_a_loop_or_a_private_file_is_refused(tmp_path, links, complaint):
    write(tmp_path, {"p/a": b"1", "q/b": b"2", "keys/id": b"secret", "closed/config": b"secret"})
    modes = {"p/a": 0o644, "q/b": 0o644, "keys/id": 0o600, "closed/config": 0o644, "closed": 0o700}
    for file, mode in modes.items():
        (tmp_path / file).chmod(mode)
    link_up(tmp_path, links)
    with pytest.raises(TidepoolError, match=complaint):
        contents_of(tmp_path / "p")


@pytest.mark.parametrize(
    ("target", "brought"),
    [
        ("run/model", ["run", "run/model"]),
        ("/work/run/model", ["run", "run/model"]),
        ("../../work/run/model", ["run", "run/model"]),
        ("/tmp/../work/run/model", ["run", "run/model"]),
        ("latest/../other", ["latest", "other", "run"]),
        ("latest", ["latest", "other", "run", "run/model", "run/notes"]),
        ("given", ["given"]),
        ("/usr/bin", []),
        ("../secret", []),
    ],
)
def test_a_declared_link_brings_what_the_job_left_behind_it(tmp_path, target, brought):
    inputs, job = contents_of(write(tmp_path / "source", {"given": b"1"})), tmp_path / "job"
    index = unpack(inputs.bundle, inputs.blob, job)
    write(tmp_path, {"job/run/model": b"2", "job/other": b"3", "job/unwanted": b"4", "secret": b"5"})
    link_up(job, {"best": target, "latest": "run", "run/notes": "../other"})
    packed, missing = pack_results(job, ["best"], index)
    assert (paths_in(packed), missing) == (["best", *brought], ())


@pytest.mark.parametrize("target", ["/tmp/out", "../tmp/out", "/work/../tmp/out", "/usr/../dev/shm/out"])
def test_a_declared_link_to_scratch_is_a_missing_result(tmp_path, target):
    link_up(write(tmp_path, {"d/a": b"1"}), {"out": target, "d/cache": "/dev/shm/cache"})
    assert pack_results(tmp_path, ["out", "d"]).missing == ("out",)


def test_links_that_are_made_to_be_slow_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("tidepool.files.links._MAX_STEPS", 1000)
    link_up(tmp_path, {"slow": "./" * 100 + "slow"})
    with pytest.raises(TidepoolError) as refusal:
        pack_results(tmp_path, ["slow"])
    assert refusal.value.code is Code.TOO_LARGE


def test_a_small_file_among_small_files_leaves_the_parts_after_the_next_anchor(tmp_path):
    def parts():
        return {part.digest: part.size for part in pack_inputs([(".", tmp_path)]).manifest.data}

    write(tmp_path, {f"{number:03}": number.to_bytes(2) * 100_000 for number in range(1, 400)})
    before = parts()
    write(tmp_path, {"000": b"new"})
    new = sum(size for digest, size in parts().items() if digest not in before)
    assert 0 < new < sum(before.values()) - 4 * PART_BYTES
