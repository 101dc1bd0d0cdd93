# 11048: a backup from while a restore still waited let its own restore skip the controllers

State: fixed.

**Found by** independent testing of procedures. A user who had been revoked since was served.

**Cause, fix and test.** As [11042](11042-repeated-restore-skips-a-controller.md).
