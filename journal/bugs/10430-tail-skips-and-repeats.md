# 10430: `tail -f` skipped, repeated or stopped showing lines, with no word

State: fixed, but for the cost below. Found by independent testing of the commands.

**Seen.** It repeated lines after a restore to before its start, skipped the start of a file that appeared, missed a file that was replaced at the job's end or changed at its top, and lost lines of a rotated log.

**Cause.** It knew a file only by its last kilobyte, forgot what it had shown when the file went back past that, and took a look that it had thrown away for the end of the results.

**Fix.** A host gives each part the file's identity and time of change. If either shows more than growth, all that is remembered is compared again, and a small file is at every look. A renamed log is found by its identity and read to its end. What was shown is kept across a restore until the file gets there again. A file that was awaited is shown whole, and any rewrite says that lines may be missing.

**Cost.** A follower of a file under 16 KB reads it whole twice a second. A larger file that is changed in place above its last kilobyte, and grows within the same look, still passes for one that has only grown.

**Test.** `tests/client/test_following_a_file.py`.

The change in a large file that also grows is an expected failure there.
