# 1165: bytes in a `JobSpec` were sent as base64

State: fixed.

**Found by** independent testing of the Python client. `("echo", b"hello")` printed `aGVsbG8=`, and succeeded.

**Cause.** JSON has no bytes, so the encoder writes them as text, which the broker cannot tell from any other.

**Fix.** The client checks a submission against its types before it encodes it. A `Path` there now gives `invalid` too, and no `TypeError`.

**Cost.** One more pass over each submission.

**Test.** `tests/client/test_spec_types.py`.
