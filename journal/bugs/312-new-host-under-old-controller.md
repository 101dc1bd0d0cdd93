# 312: a new host under a controller of 0.3.0 saves nothing

State: open.

**Found by.** The upgrade drill, whose failing order was then deleted.

**Cause.** A runner lists its captures as `in_memory`, which that controller does not read. An agent whose package is upgraded under it may
also load a newer native module than its Python; that was seen once.

**To try.** Nothing has been tried. A controller's welcome could say that it reads them, and a host that is not told so would take no jobs.

**Test.** `tests/host/test_open_bugs_of_hosts.py`.
