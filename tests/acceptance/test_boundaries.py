"""What a job, a faulty peer or a cloned host does stays within its own bounds."""

import os
import secrets
import shutil

import pytest
from msgspec.structs import replace

from tests.host.test_host_agent import is_let_in
from tests.live_folders import found_in
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import Peer, Room
from tidepool.model.host_messages import Hello, Holding, InstanceReport, Phase, ToHost, Vitals, Welcome
from tidepool.model.job import Cause, Ending, Outcome, Stream
from tidepool.net.channel import connect
from tidepool.net.http import client_session
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context
from tidepool.node.folder import Folder
from tidepool.node.version import VERSION

LINKER = """
if [ ! -L file ]; then
    ln -s "$1/diary" file; ln -s "$1" folder; ln -s ../../../../credentials keys
    exit 85
fi
until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 1; done
cat file folder/diary keys/* "$2"/nodes/*/credentials/* "$2/client.toml" 2>/dev/null
python3 -c 'import socket, sys; print(socket.socket().connect_ex((sys.argv[1], int(sys.argv[2]))))' "$3" "$4"
"""


@pytest.mark.parametrize("kind", ["snapshot", "exit"])
def test_a_job_reaches_nothing_outside_and_its_links_lead_capture_and_fetch_nowhere(up, tmp_path, kind):
    world, home, secret = up(), tmp_path / "home", secrets.token_hex()
    home.mkdir()
    noise = secrets.token_bytes  # or a pack would compress the secret out of sight
    (home / "diary").write_bytes(diary := noise(2**18) + secret.encode() + noise(2**18))
    broker = Folder.load(world.node("broker1")).address.split(":")
    flags = (f"--checkpoint={kind}", "--checkpoint-every=1s")
    job = world.submit(*flags, "--", "sh", "-c", LINKER, "linker", home, world.path, *broker)
    before = world.saved(job)
    world.pool.pause(*world.hosts)
    stored = [file for file in world.path.glob("nodes/*/data/copies/**/*") if file.is_file()]
    assert not any(
        secret.encode() in file.read_bytes() or b"PRIVATE KEY" in file.read_bytes() for file in stored
    )

    world.pool.resume(*world.hosts)
    world.local("kill", before.host)
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    world.run("wait", job)
    assert int(world.run("logs", job).stdout) != 0  # nothing was read, and the connection failed
    world.run("fetch", job, tmp_path / "results")
    fetched = {entry.name: os.readlink(entry) for entry in os.scandir(tmp_path / "results")}
    assert fetched == {"file": f"{home}/diary", "folder": str(home), "keys": "../../../../credentials"}
    assert [(file.name, file.read_bytes()) for file in home.iterdir()] == [("diary", diary)]


async def test_a_host_that_talks_nonsense_or_speaks_for_anothers_job_changes_nothing(up, tmp_path):
    world = up(labs=4)
    job = world.record(ONE_SAVE=1)
    before = world.saved(job)
    [name] = set(world.hosts) - {before.host, *(holder.host for holder in before.holders)}
    [ticket] = (state.parent.name for state in found_in(world.node(before.host), "data/work/*/state"))
    world.local("kill", name)
    me, site, broker, runner = (
        Folder.load(world.node(each)) for each in (name, "campus1-site", "broker1", before.host)
    )
    offer = replace(me.host.offer, version=VERSION)
    hello = Hello("run", 1, offer, Vitals(1, Room(0, offer.total)), (), 0, None)
    ended = InstanceReport(ticket, Phase.ENDED, None, 1, ending=Ending(Outcome(Cause.EXITED, 0)))
    claim = Holding(job, "run", 2, ended)

    async with client_session(client_context(me.credentials), me.source_ip) as http:
        for bad, reason in [({"type": "Nonsense"}, "malformed"), (claim, "hello")]:
            async with connect(http, site.address, "/host", tls_name(Role.SITE), ToHost) as channel:
                channel.send(bad)
                assert [message async for message in channel] == []
                assert reason in channel.reason
        for release in ("", "0.5.0", "0.5.0+2"):
            async with connect(http, site.address, "/host", tls_name(Role.SITE), ToHost) as channel:
                channel.send(replace(hello, offer=replace(offer, version=release)))
                assert "older than 0.5.1" in (await anext(aiter(channel))).reason
        async with connect(http, site.address, "/host", tls_name(Role.SITE), ToHost) as channel:
            channel.send(hello)
            channel.send(claim)
            assert isinstance(await anext(aiter(channel)), Welcome)

        assert not await is_let_in(me.credentials, Peer(runner.name, runner.address), "0" * 32)
        (tmp_path / "forged").write_text("forged\n")
        vault = VaultClient(http, lambda: [broker.address])
        with pytest.raises(TidepoolError) as refusal:
            await vault.upload_output(job, 1, Stream.STDOUT, before.output.stdout, tmp_path / "forged", 0, 7)
        assert refusal.value.code in (Code.FORBIDDEN, Code.CONFLICT)

    after = world.status(job)
    assert (after.state, after.holders, after.output) == ("running", before.holders, before.output)
    world.finish(job)
    assert len(world.instances(job)) == 1


def test_a_cloned_host_is_refused_with_a_remedy_and_its_twin_keeps_its_job(up, tmp_path):
    world = up()
    job = world.record()
    twin = world.saved(job).host
    clone = shutil.copytree(
        world.node(twin), tmp_path / "clone", ignore=shutil.ignore_patterns("data", "doorbell")
    )
    settings, port = clone / "node.toml", world.pool.plan.port
    listen = Folder.load(clone).listen
    settings.write_text(settings.read_text().replace(listen, listen.replace(f":{port}", f":{port + 1}")))
    with (tmp_path / "clone.log").open("w") as log:
        world.begin("host", "run", clone, stderr=log)
    world.until(lambda: "`tidepool host join` with a new name" in (tmp_path / "clone.log").read_text())
    world.next_save(job)
    world.finish(job)
    assert len(world.instances(job)) == 1
