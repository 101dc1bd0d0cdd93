# 601: three drills had been narrowed until they passed

State: partly fixed.

**Found by.** A review of the checks' history.

**Fix.** The signals drill aims at single processes again ([201](201-signal-for-one-process.md)), and the upgrade drill has its hosts-first
order back ([312](312-new-host-under-old-controller.md)).

**Still open.** The hour's states are still 4 MB: see [421](421-busy-hosts-save-too-seldom.md).
