"""An encrypted backup shows nothing to whoever lacks its key, and all to whoever has it."""

import random
import shutil

from tidepool.broker.backup.folder import BackupFolder
from tidepool.client import JobSpec
from tidepool.node.folder import Folder

SECRET = "a secret line"


def test_it_hides_everything_is_mended_when_damaged_and_restores_whole(up, tmp_path):
    world, backups, key = up(), tmp_path / "backups", tmp_path / "key"
    broker, backup = world.node(name := world.pool.nodes[0].name), backups / "latest"
    backups.mkdir()
    data = random.Random(1).randbytes(5 << 20)
    spec = JobSpec(("sh", "-c", f"echo {SECRET}; cp in out"), results=("out",))
    world.client.wait(job := world.client.submit(spec, inputs={"in": data}))
    lines = world.finish(recorder := world.saved(world.record()).id)
    world.rotate(broker, backups)

    world.run("backup", "encrypt", key)
    world.run("backup", "encrypt", key)
    assert "--replace" in world.run("backup", "encrypt", tmp_path / "other", check=False).stderr
    assert not (tmp_path / "other").exists()
    (tmp_path / "other").write_text(f"tidepool-backup-key-{'0' * 64}")
    assert "Name a new folder" in world.run("backup", "take", broker, backup, check=False).stderr
    assert "encrypted" in world.rotate(broker, backups).stdout
    world.run("backup", "verify", backups / "previous")

    files = [each for each in backup.rglob("*") if each.is_file()]
    everything = b"".join(bytes(each.relative_to(backup)) + each.read_bytes() for each in files)
    for known in (SECRET.encode(), data[1000:1032], b"admin", Folder.load(broker).pool_keys().secret):
        assert known not in everything
    assert sum({each.stat().st_ino: each.stat().st_size for each in files}.values()) < 2.1 * len(data)
    assert "needs a key" in world.run("backup", "verify", backup, check=False).stderr
    assert (
        "another key"
        in world.run("backup", "verify", backup, "--key", tmp_path / "other", check=False).stderr
    )

    for each in (file for file in files if "encrypted" in file.parts):
        content = bytearray(each.read_bytes())
        content[len(content) // 2] ^= 1
        each.unlink()
        each.write_bytes(content[:-1])
    assert "damaged" in world.run("backup", "verify", backup, "--key", key, check=False).stderr
    world.run("backup", "take", broker, backup)
    world.run("backup", "verify", backup, "--key", key)

    world.pool.kill(name)
    shutil.rmtree(broker)
    assert "needs a key" in world.run("backup", "restore", backup, broker, check=False).stderr
    world.run("backup", "restore", backup, broker, "--key", key)
    world.pool.start(name)
    assert world.run("logs", job).stdout == f"{SECRET}\n"
    assert [line.split() for line in world.run("logs", recorder).stdout.splitlines()] == lines
    world.run("fetch", job, tmp_path / "again")
    assert (tmp_path / "again/out").read_bytes() == data
    assert "encrypted" in world.run("backup", "take", broker, tmp_path / "next").stdout


def test_a_change_of_key_after_an_unfinished_backup_keeps_the_last_whole_one(up, tmp_path):
    world, backups, key = up(), tmp_path / "backups", tmp_path / "key"
    broker = world.node(world.pool.nodes[0].name)
    backups.mkdir()
    world.run("backup", "encrypt", key)
    world.rotate(broker, backups)
    (backups / "latest").rename(backups / "previous")
    BackupFolder(backups / "latest", key=bytes(32)).prepare()  # all that a killed run has left
    assert "the present key" in world.run("backup", "encrypt", key, "--replace", check=False).stderr
    world.run("backup", "encrypt", tmp_path / "new", "--replace")
    world.rotate(broker, backups)

    key.write_text(f"Clé de mai\n{key.read_text()}", "utf-16", newline="\r\n")
    world.run("backup", "verify", backups / "previous", "--key", key)
    world.run("backup", "verify", backups / "latest", "--key", tmp_path / "new")
    key.write_text(key.read_text("utf-16") + (tmp_path / "new").read_text())
    assert "several keys" in world.run("backup", "encrypt", key, "--replace", check=False).stderr
