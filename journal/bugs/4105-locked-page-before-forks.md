# 4105: A locked page before a fork made a save unrestorable

State: fixed.

Found by independent testing of snapshots. A restore dropped others' shared pages from every mapping, and a locked one refuses that. It now drops them only from mappings that it inherited.

Test: "a locked page before forks" in tests/snapshot/test_shared_state.py.
