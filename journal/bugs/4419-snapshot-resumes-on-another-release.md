# 4419: A snapshot resumed on another OS release

State: fixed.

Found by independent testing of relays and upgrades. A drained desktop was upgraded under its agent, which went on offering the old release, as Python reads `os-release` only once. The file is now read at each look. Looks are 30 s apart, so it is read at each start too, and a host whose release has just changed starts nothing.

Test: tests/snapshot/test_changing_hosts.py.
