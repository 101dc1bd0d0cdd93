"""What the Python client makes of a value that is not of its field's type."""

from pathlib import Path

import pytest

from tidepool.client import Code, JobSpec, TidepoolError
from tidepool.client.calls import Caller, why_unsendable
from tidepool.model import routes
from tidepool.model.views import SubmitRequest


@pytest.mark.parametrize(
    "spec",
    [
        JobSpec(("echo", b"hello")),
        JobSpec(("echo", Path("hello"))),
        JobSpec(("env",), env={"A": b"hello"}),
        JobSpec(("true",), results=(bytearray(b"out"),)),
    ],
)
def test_bytes_are_refused_and_not_sent_as_base64(spec):
    with pytest.raises(TidepoolError) as refusal:
        Caller(transport=None)(routes.SUBMIT, request := SubmitRequest(spec, "key"))
    assert refusal.value.code is why_unsendable(request).code is Code.INVALID
