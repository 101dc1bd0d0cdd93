# 881: one wrongly typed spec had its whole batch refused

State: fixed.

**Found by** independent testing of the clients, and shown on a local pool with `"command": "true"` among three submissions.

**Cause.** `POST /v1/batches` decoded its body in one piece. The Python client hid that, by checking each spec before sending it.

**Fix.** Each submission is decoded by itself, and one that cannot be read gets its own error. The route's published type is unchanged. A body that is not JSON, or has over 100, is still refused whole.

**Cost.** A second pass over the body, not measured.

**Test.** `tests/api/test_api_requests.py`.
