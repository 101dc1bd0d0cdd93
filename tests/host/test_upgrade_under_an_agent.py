from tests.host.test_host_agent import QUEUED, pool  # noqa: F401
from tidepool.checkpoint.capture import building, native
from tidepool.model.host_messages import Holding

# ruff: noqa: F811


async def test_a_running_agent_keeps_the_native_code_that_it_started_with(pool, tmp_path, monkeypatch):
    native.calls.cache_clear()
    host = await pool.start("a", await pool.controller())
    (newer := tmp_path / "native.c").write_text("int of_another_release;")
    monkeypatch.setattr(building, "SOURCE", newer)
    await host.run(QUEUED)
    held = await host.says(Holding, lambda held: held.instance.proposal or held.instance.ending)
    assert held.instance.proposal
