# 4314: status showed a name from a host's private folder

State: fixed.

**Found by.** Independent testing of access.

**How it showed.** Software that was made below such a folder could not start, and the error named a file in it.

**Cause.** To make room for a link, root's agent listed the folder for the sandbox.

**Fix.** A folder of the host that is not public is replaced by an empty one.

**Cost.** None.

**Test.** `test_no_name_in_a_hosts_private_folder_reaches_the_sandbox`.
