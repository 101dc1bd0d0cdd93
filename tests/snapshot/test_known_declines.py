"""Ordinary jobs that are declined for as long as they run."""

import pytest

from tidepool.host.runtime.interface import Declined


@pytest.mark.xfail(strict=True, raises=Declined, reason="bug 2514: so much text might not fit back in")
async def test_a_terminal_that_is_full(moved):
    await moved("master, slave = os.openpty(); os.write(slave, bytes(5000)); move()")
