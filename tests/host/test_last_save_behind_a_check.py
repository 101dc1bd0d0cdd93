"""A time limit that comes while an earlier capture's software or data is still being checked."""

from msgspec.structs import replace

from tests.host.test_snapshot_core import FIRST, SPEC, Script
from tidepool.host.core import events
from tidepool.model.spec import Bundle


def test_the_last_save_is_taken_though_an_earlier_capture_outlasts_the_limit():
    host = Script(spec=replace(SPEC, software=Bundle("ab" * 32, 2**30)), time_limit=100.0).run()
    host.wait(40)
    host.step(events.SafePoint)
    host.wait(63)
    host.captured(FIRST)
    assert (host.step(events.SafePoint) + host.wait(5)).startswith("Capture")
    assert host.instance.phase.name == "FINISHING"
