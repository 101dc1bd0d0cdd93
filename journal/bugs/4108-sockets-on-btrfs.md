# 4108: A snapshot with a named socket restored on no btrfs host

State: fixed.

**Found by** independent testing of desktops, with `multiprocessing.Manager`. btrfs did not list a socket that was made after its folder had been opened, so the table of attributes did not fit.

**Fix.** The folder is opened anew to list it, which costs one `open`. **Test.** `test_a_snapshots_socket_is_restored_on_btrfs`.
