# 4104: Large untouched arrays restored nowhere

State: fixed.

Found by independent testing of snapshots. The kernel joins neighbouring arrays into one mapping, and refuses one request for more than the host's memory. A restore now halves a refused request until it is granted, and the kernel joins the pieces again. Segments are made without reserving memory.

Test: "arrays that together pass the host's memory" in tests/snapshot/test_shared_state.py.
