"""The drill that rots vaults must leave a sound copy of everything, or a job is rightly held."""

from pathlib import Path
from random import Random

from drills.history.errands.vaults import rot_shelf
from drills.history.shelves import sound_blobs
from tidepool.files import blobs

OLD, NEW = Path("ada/inputs/1-old"), Path("ada/inputs/2-new")


def test_a_part_that_uploads_share_on_some_brokers_keeps_a_sound_copy(tmp_path):
    vaults = {name: tmp_path / name for name in "abc"}
    digest, blob = blobs.encode(Random(1).randbytes(10_000))
    for vault in vaults.values():
        for shelf in (OLD, NEW):
            (vault / shelf).mkdir(parents=True)
        (vault / OLD / digest).write_bytes(blob)
    for name in "ab":
        (vaults[name] / NEW / digest).write_bytes(blob)
    (vaults["c"] / NEW / digest).hardlink_to(vaults["c"] / OLD / digest)

    assert rot_shelf(vaults, NEW, ["a", "b"], Random(1)) == {NEW}
    assert rot_shelf(vaults, OLD, ["c"], Random(1)) == set()  # though all three have that shelf whole
    assert digest in sound_blobs(vaults["c"] / NEW)
    assert rot_shelf(vaults, OLD, ["a"], Random(1)) == {OLD}


def test_nor_is_the_last_copy_hit_of_an_upload_that_one_broker_has_missed(tmp_path):
    vaults = {name: tmp_path / name for name in "abc"}
    digest, blob = blobs.encode(Random(1).randbytes(10_000))
    for name, vault in vaults.items():
        (vault / OLD).mkdir(parents=True)
        (vault / OLD / digest).write_bytes(blob)
        if name != "c":
            (vault / NEW).mkdir()
            (vault / NEW / digest).hardlink_to(vault / OLD / digest)

    assert rot_shelf(vaults, OLD, ["a", "b"], Random(1)) == set()
    assert rot_shelf(vaults, OLD, ["a", "c"], Random(1)) == {OLD, NEW}
