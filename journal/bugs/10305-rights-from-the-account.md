# 10305: rights came from the account, and not the token

State: fixed.

**Found by** independent testing of services and procedures. A file from `login` issued tokens once its user was made an administrator. After a restore, an old administrator's file listed and planted datasets.

**Cause.** Only a sign-in checked the role, and `Datasets` looked the account up by its name.

**Fix.** A promotion marks the expiring tokens that the user got by herself as demoted, in the table that 0.6.0 heeds too. `Datasets` is given the token's rights. No other reader of `Account.admin` had the mistake.
A file whose user was promoted under 0.6.0 keeps its rights until it expires.

**Tests.** `test_a_file_from_a_sign_in_never_becomes_an_administrators` in `tests/broker_core/test_core_sign_ins.py`, and `test_an_administrators_rights_over_datasets_are_her_tokens` in `tests/broker_core/test_core_datasets.py`.
