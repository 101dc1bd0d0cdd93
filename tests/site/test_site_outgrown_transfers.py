"""A copy's size on the wire is only estimated, so a transfer may have to be ordered again."""

from drills.chaos.peers import Peers
from tests.chaos.scripted import Pool
from tidepool.model.host_messages import TransferFailed, TransferFault
from tidepool.site.services.health import Health


def blamed_after(times, monkeypatch):
    receive, sizes, blamed = Peers._receive, [], []

    async def outgrow(peers, session):
        sizes.append((order := session.order).size)
        if len(sizes) > times:
            return await receive(peers, session)
        peers.report(TransferFailed(order.job, order.id, TransferFault.BROKEN, needs=2 * order.size))
        return await peers._wait(session)

    monkeypatch.setattr(Peers, "_receive", outgrow)
    monkeypatch.setattr(Health, "transfer_failed", lambda *arguments: blamed.append(arguments))
    Pool().saved_job()
    assert max(sizes) >= 2 * sizes[0]
    return blamed


def test_no_host_is_blamed_for_a_low_estimate(monkeypatch):
    assert not blamed_after(1, monkeypatch)


def test_one_that_outgrows_what_its_target_asked_for_counts_as_a_break(monkeypatch):
    assert blamed_after(4, monkeypatch)
