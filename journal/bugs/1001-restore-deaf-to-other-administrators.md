# 1001: a restore never ended in a pool whose user `admin` had been revoked

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** A review serves and hears only `admin`, since any other administrator may have been revoked in the lost writes. `admin` got a rescue token only if no administrator at all was left.

**Fix.** In a review, `admin` gets one whenever it has none, in the leader's `admin.toml`. In such a pool the client file that was used last is another administrator's, so her request is heard too,
once every controller has repeated its revocations. She is served only when the review is over.

**Rejected.** Hearing every administrator in every pool: one whom `admin` revoked while the controllers were away could then end the review by polling.

**Cost.** `admin` is an administrator again after such a restore, with a token that only the broker's folder holds.

**Test.** `test_a_review_hears_another_administrator_only_where_admin_was_retired` in `tests/broker_core/test_core_access.py`.
