# 8304: the manual overstated the wait for a takeover

State: fixed in the manual.

**Found by** independent testing of the core. A host that was paused 2 s after a save lost its job within 7 to 14 s, where the manual said 45 at least.

**Cause.** By design, a speculative instance also takes over once it has redone the runner's unsaved work, as it is then further ahead. The manual left that out. The code is unchanged, and no test was added.
