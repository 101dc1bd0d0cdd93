# 2312: a desktop that had been imaged afresh could not join under its name

State: fixed.

**Found by** trying the manual as a new administrator. Labs are imaged routinely, and even `revoke` did not free the name.

**Cause.** A name was bound to one key for ever. It had to be: controllers and vaults knew a host by the name in its certificate alone, so giving the name again would have let the old key back in.

**Fix.** `host join --replace`, and a number in each certificate by which earlier ones are refused. See [one-package](../one-package.md).

**Cost.** One comparison for each connection to a controller, and for each question to the ledger from a vault.

**Tests.** `tests/deploy/test_imaged_hosts.py` and `tests/broker_core/test_core_replacements.py`.
