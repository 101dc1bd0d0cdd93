# 11794: a rule's change to a linked input, or in a folder, was dropped

State: fixed.

**Found by** independent testing of the clients' fixes.

**Seen.** `sed -i` on an input that was a link, and `gzip d/a` in an input folder, left no trace at home.

**Cause.** The fix of [11546](11546-a-changed-input-stays-in-the-job.md) knew inputs only by their real paths, and took only files that were there both before and after.

**Fix.** A link's own path counts too. Files and links that a job adds to an input folder come home, except Python's caches. What it deletes there is deleted at home, if that is still as it was sent.

**Not chosen.** Deleting a whole input at home because the job deleted its copy.

**Cost.** Such files take the job's disk twice. A new empty folder does not come home.

**Test.** `test_changes_to_a_linked_input_and_in_a_folder_come_home`.
