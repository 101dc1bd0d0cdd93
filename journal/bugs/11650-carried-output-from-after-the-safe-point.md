# 11650: a capture could carry output from after its safe point

State: fixed. It could have repeated lines, against P3. It was never seen in a pool.

**Found by** reading the code.

**Cause.** Only an upload checked that no later output had gone first. Carrying and parking did not. Later output could go first: an upload of piled-up output that waited in line chose its end only when its turn came, when a capture might be waiting behind it.

**Fix.** One check guards all three ways, and costs only that save. A pile's end is fixed as it gets in line.

**Test.** `tests/host/test_last_captures.py`: no capture gets output from after its safe point; a pile that waits in line.
