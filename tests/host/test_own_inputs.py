"""Inputs that a job takes out of larger bundles."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tidepool.host.inputs.own_inputs import OwnInputs, UnusableInputs


async def test_too_many_are_refused_before_all_are_listed(monkeypatch):
    tree = SimpleNamespace(excerpt=Mock(return_value=[None] * 100_000))
    source = SimpleNamespace(tree=AsyncMock(return_value=tree))
    monkeypatch.setattr(OwnInputs, "_results", AsyncMock(return_value=source))
    spec = SimpleNamespace(inputs=None, excerpts=[SimpleNamespace(bundle=None)] * 200)
    with pytest.raises(UnusableInputs, match="more than 250,000"):
        await OwnInputs(SimpleNamespace(spec=spec), None, None).items()
    assert tree.excerpt.call_count == 6
