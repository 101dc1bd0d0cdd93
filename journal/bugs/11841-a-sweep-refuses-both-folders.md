# 11841: a sweep's rerun refused two folders that it had been given

State: fixed.

**Found by** independent testing of the clients.

**Seen.** `-i a/lib -i b/lib` was accepted by `submit --each`, and refused by `rerun`.

**Cause.** A rerun's inputs are checked as a row's own, of which no two may have one name.

**Fix.** At a rerun, two folders of one name are merged. A file that both have is found by the host.

**Test.** `test_a_sweep_with_two_folders_of_one_name_is_given_both_again`.
