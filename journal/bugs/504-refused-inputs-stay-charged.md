# 504: a refused submission's inputs stayed charged, and a removal dropped another's upload

State: fixed.

Found by independent testing of the clients and of the vault.

**How it showed.** A submission refused for its `disk` left 17 of 20 MB in use, and the user's running job was held. Separately, removing a job dropped a data file
that a slower submission had uploaded and was about to name.

**Cause.** An upload had one pin, which any accepted submission took away and no refused one did. A repeat under the same key pinned it again, which is how users with no jobs could be charged.

**Fix.** The leader counts finished offers, less the submissions that have named them, taken or not. At zero the pin goes, or if no job refers to the upload, it becomes *spare*: not
charged, and dropped if a new upload needs the room. A client that fails between two uploads says so with `POST /v1/uploads/abandon`. The count is lost with a leader, so `submit` also
uploads again, once, if its inputs have gone.

**Rejected.** Dropping the upload at the refusal, since the next spec of a batch may share it. Always keeping a pin for its hour, since `remove` would not free the room.

**Not changed.** An upload that is interrupted, or made by `upload()` and never named, is charged for its hour.

**Cost.** One field in the ledger's `inputs` rows, and one route.

**Tests.** `tests/broker_core/test_core_room.py` and `tests/api/test_refused_submissions.py`.
