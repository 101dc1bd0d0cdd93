# 2451: a restore failed with "The vault's disk failed"

State: fixed. No release had it.

**Found by** a restore with `--salvage` of 40 jobs. The check allowed a refusal, and so passed. Only its printed reason gave the fault away.

**Cause.** A vault's first writes each mark its version, on several threads. The fix of [1141](1141-unreadable-markers-of-a-later-version.md) asked whether the marker's link exists, and then compared it. Another thread could remove it in between.
With eight threads, 5 of 400 markings failed.

**Fix** (`durable.py`). A link that is missing at the comparison counts as not made. None of 400 then failed.

**Test.** The last of `tests/host/test_unreadable_files.py`.
