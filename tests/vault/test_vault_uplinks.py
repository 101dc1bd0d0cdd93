"""What crosses between campuses waits for room on both uplinks. Every certificate here says north."""

import asyncio
import random
from collections import Counter

import pytest

from tidepool.broker.core.placement.uplinks import Shares, Way
from tidepool.broker.vault import peers, routes, uplinks
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import ReadResults
from tidepool.client import transport
from tidepool.client import vault as user_vault
from tidepool.client.downloads import fetch_results
from tidepool.client.vault import upload_inputs
from tidepool.files import blobs
from tidepool.files.blobs import PART_BYTES, BlobFolder
from tidepool.files.results import pack_results
from tidepool.files.wire import UNPACED_BYTES
from tidepool.host.servers import vault as host_vault
from tidepool.host.servers import vault_line
from tidepool.model.views import Member, Role
from tidepool.net.pacer import PIECE_BYTES, Pacer, Pieces

SIZE = 1 << 20
DATA = random.Random(0).randbytes(SIZE)
WAYS = [Way(campus, inward) for campus in ("north", "south", "west") for inward in (False, True)]


class Gate:
    """Stands in for every pacer, and counts the bytes by way."""

    def __init__(self, monkeypatch):
        self.bytes, self.asked, self.open = Counter(), asyncio.Event(), asyncio.Event()
        self.open.set()
        gate = self

        async def admit(lane, size):
            gate.asked.set()
            await gate.open.wait()
            gate.bytes[WAYS[lane.rate]] += size

        monkeypatch.setattr(uplinks.Pacer, "admit", admit)

    @property
    def megabytes(self):
        return {way: round(size / SIZE) for way, size in self.bytes.items()}


@pytest.fixture
def gate(monkeypatch):
    return Gate(monkeypatch)


def place(vaults, **campuses):
    for vault in vaults.running.values():
        vault.peers.uplinks.take(Shares(tuple((way, n) for n, way in enumerate(WAYS)), campuses))


async def test_an_upload_is_not_sent_until_there_is_room_and_holds_up_no_small_one(one, gate):
    place(one, b1="south")
    gate.open.clear()
    host, large, small = one.host(), one.run_job(), one.run_job()
    upload = asyncio.create_task(one.print(host, large, DATA))
    await gate.asked.wait()
    assert await one.print(host, small, DATA[: UNPACED_BYTES // 2])
    assert one.puts == 1 and not upload.done()
    gate.open.set()
    (receipt,) = await upload
    assert await one.read("b1", large, receipt.after) == DATA
    assert gate.megabytes == {Way("north", False): 1, Way("south", True): 1}


async def test_a_host_on_the_brokers_campus_costs_only_the_copies(three, gate):
    place(three, b1="north", b2="south", b3="west")
    await three.print(three.host(via=["b1"]), three.run_job(), DATA)
    while not (three.blobs("b2") and three.blobs("b3")):
        await asyncio.sleep(0.01)
    assert gate.megabytes == {Way("north", False): 2, Way("south", True): 1, Way("west", True): 1}


async def test_inputs_are_paced_on_their_way_to_another_campus(one, gate, tmp_path):
    place(one, b1="south")
    (tmp_path / "data").write_bytes(DATA)
    bundle = await one.as_user(upload_inputs, [("data", tmp_path / "data")])
    await one.host().download_inputs(one.run_job(inputs=bundle), bundle, BlobFolder(tmp_path / "cache"))
    assert gate.megabytes == {Way("south", False): 1, Way("north", True): 1}


async def test_a_user_whose_upload_waits_for_room_does_not_send_it_elsewhere(
    three, gate, monkeypatch, tmp_path
):
    words, say = asyncio.Queue(), routes._say_continue

    async def say_continue(request):
        await say(request)
        words.put_nowait(None)

    monkeypatch.setattr(routes, "_say_continue", say_continue)
    monkeypatch.setattr(routes, "REASSURE_SECONDS", 0.05)
    monkeypatch.setattr(transport, "FIRST_DEADLINE_SECONDS", 1.0)
    monkeypatch.setattr(user_vault, "WAIT_SECONDS", 0.0)
    place(three, b1="north", b2="south", b3="west")
    gate.open.clear()
    (tmp_path / "data").write_bytes(DATA)
    upload = asyncio.create_task(three.as_user(upload_inputs, [("data", tmp_path / "data")]))
    await gate.asked.wait()
    puts = three.puts
    for _ in range(30):  # for longer than its deadline
        await words.get()
    assert three.puts == puts
    gate.open.set()
    await upload


async def test_a_copy_that_is_on_its_way_is_not_fetched_as_well(three, tmp_path):
    paths, asked = [], asyncio.Event()
    pacing = three.running["b1"].peers.uplinks

    async def admit(size):
        await asked.wait()

    def note(request):
        paths.append((request.method, request.path))
        if request.path.endswith("/sending"):
            asked.set()

    pacing.body_for = lambda broker, blob: (
        Pieces(blob, admit) if broker == "b3" and len(blob) > SIZE else blob
    )
    (tmp_path / "job").mkdir()
    (tmp_path / "job/data").write_bytes(DATA)
    job, packed = three.run_job(), pack_results(tmp_path / "job").packed
    three.end(job, results=await three.host(via=["b1"]).upload_results(job, 1, packed))
    three.on_request, vault = note, three.running["b3"]
    grant, _ = await vault.grant(ReadResults("a" * 43, job))
    digest, _ = blobs.encode(DATA)
    assert blobs.decode(digest, await vault.read_bundle_blob(grant, digest)) == DATA
    assert asked.is_set() and not [path for method, path in paths if method == "GET" and digest in path]


async def test_a_paced_blob_may_take_longer_than_a_deadline_either_way(three, monkeypatch):
    async def admit(lane, size):
        await asyncio.sleep(0.05)  # twice for each of 17 pieces

    monkeypatch.setattr(uplinks.Pacer, "admit", admit)
    monkeypatch.setattr(peers, "BLOB_SECONDS", 1.0)
    place(three, b1="south", b2="west", b3="south")
    (to_b2,) = three.running["b1"].peers.among({"b2": three.members["b2"]})
    (to_b3,) = three.running["b1"].peers.among({"b3": three.members["b3"]})
    namespace, (digest, blob) = Namespace.of_job("ada", "1"), blobs.encode(DATA)
    await to_b3.put(namespace, digest, blob)
    assert await asyncio.gather(to_b2.put(namespace, digest, blob), to_b3.get(namespace, digest)) == [
        None,
        blob,
    ]


async def test_downloads_that_wait_for_an_uplink_hold_up_no_user(one, gate, monkeypatch, tmp_path):
    monkeypatch.setattr(routes, "DOWNLOADS", 1)
    await one.stop("b1")
    await one.start("b1")
    (tmp_path / "job").mkdir()
    (tmp_path / "job/data").write_bytes(DATA)
    bundle = await one.as_user(upload_inputs, [(".", tmp_path / "job")])
    host, ended, starting = one.host(), one.run_job(), one.run_job(inputs=bundle)
    one.end(ended, results=await host.upload_results(ended, 1, pack_results(tmp_path / "job").packed))
    place(one, b1="south")
    gate.open.clear()
    download = asyncio.create_task(host.download_inputs(starting, bundle, BlobFolder(tmp_path / "cache")))
    await gate.asked.wait()
    assert await one.as_user(fetch_results, ended, one.record(ended).results, tmp_path / "out") == ["data"]
    gate.open.set()
    await download


async def test_a_small_blob_passes_a_queue_of_large_ones(pacers_clock):
    links, passed = uplinks.Uplinks("b1"), []
    links.take(Shares(tuple((way, 1 << 28) for way in WAYS), {"b1": "north"}))

    async def send(size):
        await links.receive("south", size)
        passed.append(size)

    await asyncio.gather(*map(send, [PART_BYTES] * 8 + [2 * UNPACED_BYTES]))
    assert passed.index(2 * UNPACED_BYTES) < 7


@pytest.mark.parametrize("size", [2 * UNPACED_BYTES, 200_000, PART_BYTES])
async def test_a_crowd_of_equal_blobs_gets_leave_one_by_one(size, monkeypatch):
    links, paid, paid_at_leave = uplinks.Uplinks("b1"), Counter(), []
    links.take(Shares(tuple((way, 1 << 28) for way in WAYS), {"b1": "north"}))

    async def admit(lane, piece):
        await asyncio.sleep(0)
        paid[lane] += piece

    async def send():
        await links.receive("south", size)
        paid_at_leave.append(min(paid.values()))

    monkeypatch.setattr(uplinks.Pacer, "admit", admit)
    await asyncio.gather(*(send() for _ in range(20)))
    assert paid_at_leave == [size * count for count in range(1, 21)]


async def test_whole_blobs_from_a_thin_campus_fit_any_ten_seconds(pacers_clock):
    rate, came = 1 << 20, []
    links = uplinks.Uplinks("b1")
    links.take(Shares(tuple((way, rate) for way in WAYS), {"b1": "north"}))
    for size in random.Random(0).choices([PART_BYTES, 200_000], [1, 20], k=500):
        await links.receive("south", size)
        came.append((pacers_clock.now, size))
    fullest = max(sum(size for at, size in came if since <= at < since + 10) for since, _ in came)
    assert 9 * rate < fullest < 11.5 * rate


@pytest.mark.parametrize("is_told", [True, False])
async def test_a_vault_that_has_just_started_waits_for_its_shares_but_not_for_ever(
    gate, monkeypatch, is_told
):
    monkeypatch.setattr(uplinks, "FIRST_SHARES_SECONDS", 60 if is_told else 0.1)
    links, answer = uplinks.Uplinks("b1"), asyncio.Future()
    asking = asyncio.create_task(
        links.keep_shares(lambda using, waiting: answer if not answer.done() else asyncio.Future())
    )
    await asyncio.sleep(0)
    body = links.body_for("b2", DATA)
    if is_told:
        answer.set_result(
            Shares(tuple((way, n) for n, way in enumerate(WAYS)), {"b1": "north", "b2": "south"})
        )
    assert b"".join([piece async for piece in body]) == DATA
    assert gate.megabytes == ({Way("north", False): 1, Way("south", True): 1} if is_told else {})
    asking.cancel()


async def test_a_broker_that_has_just_joined_is_sent_nothing_unpaced(gate, monkeypatch):
    monkeypatch.setattr(uplinks, "FIRST_SHARES_SECONDS", 60)
    monkeypatch.setattr(uplinks, "IDLE_ASK_SECONDS", 3600)
    links, campuses = uplinks.Uplinks("b1"), {"b1": "north"}

    async def shares(using, waiting):
        return Shares(tuple((way, n) for n, way in enumerate(WAYS)), dict(campuses))

    asking = asyncio.create_task(links.keep_shares(shares))
    await asyncio.sleep(0)
    assert links.is_near("north")
    campuses["b2"] = "south"
    assert b"".join([piece async for piece in links.body_for("b2", DATA)]) == DATA
    assert gate.megabytes == {Way("north", False): 1, Way("south", True): 1}
    asking.cancel()


async def test_a_vault_says_on_which_way_it_is_holding_a_transfer_back():
    links, told = uplinks.Uplinks("b1"), asyncio.Queue()

    async def shares(using, waiting):
        told.put_nowait(waiting)
        rates = tuple((way, 1 if way == Way("south", True) else 1 << 30) for way in WAYS)
        return Shares(rates, {"b1": "north"})

    asking = asyncio.create_task(links.keep_shares(shares))
    assert await told.get() == ()
    await links.send("south", 1 << 16)
    sending = asyncio.create_task(links.send("south", 1 << 16))
    async with asyncio.timeout(30):
        while not (waiting := await told.get()):
            pass
    assert waiting == (Way("south", True),)
    asking.cancel()
    sending.cancel()


async def test_a_follower_gets_its_shares_from_the_leader(three):
    three.core.members.add(Member("b2", Role.BROKER, "south", address="b2:1"))
    shares = await three.running["b2"].leader_client.shares((Way("south", True),))
    assert shares.campuses == {"b2": "south"}
    assert {way for way, rate in shares.rates if rate > 0} == set(WAYS[:4])


async def test_a_host_uses_its_campuss_broker_and_goes_back_to_it(three, monkeypatch):
    monkeypatch.setattr(vault_line, "HOMESICK_SECONDS", 0)
    members, asked = three.members, []
    host = host_vault.VaultClient(
        three.session(Role.HOST, "h1"), lambda: list(members.values()), near=lambda: [members["b3"]]
    )
    three.on_request = lambda request: "/output/" in request.path and asked.append(request.host)
    await three.print(host, three.run_job(), b"home")
    assert asked == [members["b3"]]
    three.awake["b3"].clear()
    await three.print(host, three.run_job(), b"away")
    assert asked[-1] != members["b3"]
    three.awake["b3"].set()
    while asked[-1] != members["b3"]:
        await three.print(host, three.run_job(), b"back")


async def test_inputs_come_in_pieces_at_the_rate_that_their_host_was_granted(one, monkeypatch, tmp_path):
    rate, admitted = 100_000, []

    async def admit(pacer, size):
        admitted.append((pacer.rate, size))

    monkeypatch.setattr(uplinks.Pacer, "admit", admit)
    (tmp_path / "data").write_bytes(DATA)
    bundle = await one.as_user(upload_inputs, [("data", tmp_path / "data")])
    await one.host().download_inputs(
        one.run_job(inputs=bundle), bundle, BlobFolder(tmp_path / "cache"), rate=rate
    )
    assert sum(size for _, size in admitted) >= SIZE
    assert all(paced_at == rate and size < rate for paced_at, size in admitted)


@pytest.mark.parametrize("keeper", ["its controller", "the vault"])
async def test_results_leave_their_host_piece_by_piece(one, monkeypatch, tmp_path, keeper):
    """No piece leaves before it is paid for, at the host's rate and on the uplinks."""
    paid, left, unpaid, pieces = Counter(), [], [], Pieces.__aiter__

    async def admit(pacer, size):
        await asyncio.sleep(0.002 if (pacer is granted) == (keeper == "its controller") else 0)
        paid[pacer] += size

    async def watched(body):
        async for piece in pieces(body):
            left.append(len(piece))
            unpaid.append(sum(left) - min(paid.values()))
            yield piece

    monkeypatch.setattr(Pacer, "admit", admit)
    monkeypatch.setattr(Pieces, "__aiter__", watched)
    place(one, b1="south")
    (tmp_path / "job").mkdir()
    (tmp_path / "job/data").write_bytes(DATA)
    granted = Pacer(1)
    assert await one.host().upload_results(
        one.run_job(), 1, pack_results(tmp_path / "job").packed, pacer=granted
    )
    assert sum(left) > SIZE and max(left) == PIECE_BYTES
    assert len(paid) == 3 and max(unpaid) <= UNPACED_BYTES
