# 10226: a job could learn which of the owner's file names exist

State: fixed.

**Found by** independent testing of jobs that share a host. The job's image had a link to a private folder of the host's, and its list asked for links under that. Those that were not made were the owner's files.

**Cause.** The agent asked whether the image already had a name, and let the kernel follow the image's links on the host.

**Fix.** It follows them as the job would, inside the image, by the function that the image's other users already had.

**Test.** `test_a_link_in_an_image_tells_nothing_of_the_hosts_files` in `tests/snapshot/test_unsent_files.py`.
