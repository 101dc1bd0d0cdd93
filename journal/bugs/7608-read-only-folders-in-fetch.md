# 7608: `fetch` mishandled read-only folders that it had made

State: fixed. Found by independent testing of the client.

**Seen.** A resumed `fetch` left one writable, and `--overwrite` failed in one unless root ran it.

**Fix.** Such a folder is opened for the unpacking and closed after it. One whose group's or others' rights differ from the result's is left alone.

**Test.** `test_a_resumed_unpacking_closes_a_read_only_folder`.
