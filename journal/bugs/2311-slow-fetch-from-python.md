# 2311: `Client.fetch` took 78 ms for each tiny result

State: fixed by new calls. A loop over `fetch` is only somewhat quicker.

**Cause.** The command fetched eight jobs at once and synced once. A loop does one at a time, and each call must leave its files on the disk, since the next may be `remove`.
A profile at a load of about 100 on 32 cores gave 66 ms a call: 40 in two requests, and 18 in eight syncs, of the file and of every folder up to `/`.

**Fix.** A fetch syncs only the folders whose entries it may have changed, which makes three syncs. `fetch_array` is now what the command itself calls ([sweeps](../sweeps.md)), and `read` touches no disk.

**Tests.** `test_a_fetch_of_a_few_files_syncs_those_and_their_folders_and_nobody_elses`, and `test_the_example_is_fetched_in_one_request_and_only_by_its_owner`.
