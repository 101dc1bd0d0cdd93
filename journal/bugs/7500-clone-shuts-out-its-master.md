# 7500: a clone took the name of a desktop that was off

State: fixed.

**Found by** independent testing of the operator's tools. A desktop had joined by hand, and was off. A clone with its host name joined unattended and replaced it, so its key was refused for good, with its copies.

**Cause.** Only an unattended join named its hardware, and a restore forgets that of later hosts. Unknown hardware passed for the same machine.

**Fix.** An unattended join replaces an unrevoked host only if the hardware is known to match. A join by hand now names its hardware too.

**Cost.** A host with none on record gets a tagged name when it is next imaged.

**Test.** The last of `tests/broker_core/test_core_replacements.py`.

**Wrong turn,** found by independent testing of this fix. A tagged host with no hardware on record could never join again. A name with the machine's own tag is now taken for that machine's.
