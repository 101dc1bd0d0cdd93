# 4110: Forked workers stopped sharing pages

State: fixed.

Found by independent testing of snapshots. Only one version of each address was shared, and only in plain memory, so restored jobs were held for memory. Now each version has a lender, mapped files and stacks take part, and a parent writes the versions between its forks, in the order of birth. One common area for each version was rejected: a mapping can come from only one, so pages that all generations share would be copied. A first try told files apart by CRIU's ids, and shared none of their pages; device and inode do. Cost: snapshot format 2, and a request to the agent for each fork, which was not timed. Processes that share a version but are not neighbours in the tree may still get a copy, and format 1 restores as unshared as it was saved.

Test: `test_each_generation_of_workers_shares_its_pages_again` in tests/snapshot/test_shared_state.py.
