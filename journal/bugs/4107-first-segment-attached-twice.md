# 4107: The first System V segment, attached twice, restored nowhere

State: fixed.

Found by independent testing of snapshots. Its inode is 0, which our edit took for no file, so its second view was saved as other memory. The dump now looks at the device too, and a restore mends such views in older snapshots.

Test: "the first segment, attached twice" in tests/snapshot/test_shared_state.py.
