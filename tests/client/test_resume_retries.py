"""`rerun` with `resume` outlasts a leader that has forgotten when it began."""

from types import SimpleNamespace

import pytest

from tidepool.client import CheckpointView, Client, Code, TidepoolError, client


@pytest.mark.parametrize("refusals", [1, 5])
def test_it_exports_again_under_the_same_key_and_then_gives_up(monkeypatch, refusals):
    def call(route, request, job):
        keys.append(request.key)
        if len(keys) <= refusals:
            raise TidepoolError(Code.CONFLICT, "Checkpoint 9 of 7 is not in the vault yet.")
        return SimpleNamespace(id="8")

    keys, exports = [], []
    monkeypatch.setattr(client, "exported", lambda *_, **__: exports.append(1) or [CheckpointView("7", 8)])
    if refusals == 1:
        assert Client.rerun(SimpleNamespace(_call=call), "7", resume=True) == "8"
    else:
        with pytest.raises(TidepoolError, match="not in the vault"):
            Client.rerun(SimpleNamespace(_call=call), "7", resume=True)
    assert len(exports) == len(keys) == min(refusals + 1, 3) and len(set(keys)) == 1
