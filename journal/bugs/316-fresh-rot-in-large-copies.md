# 316: fresh rot in a large copy's shared blocks is called saved

State: open.

**Found by.** The manual, which admits it.

**Cause.** A block that a new checkpoint shares with an older one is trusted for 27 minutes after it was read back, if the copy is over 128
MB.

**To try.** Nothing has been tried. Reading every shared block at each save would end it, at the cost of a whole read of the copy on both
holders.

**Test.** `tests/host/test_open_bugs_of_hosts.py`.
