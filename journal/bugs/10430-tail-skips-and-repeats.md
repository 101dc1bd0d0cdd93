# 10430: `tail -f` skipped, repeated or stopped showing lines, with no word

State: fixed. Found by independent testing of the commands.

**Seen.** It repeated lines after a restore to before its start, skipped the start of a file that appeared, missed a file that was replaced at the job's end or changed at its top, and lost lines of a rotated log.

**Cause.** It knew a file only by its last kilobyte, forgot what it had shown when the file went back past that, and took a look that it had thrown away for the end of the results.

**Fix.** A host gives each part the file's identity and time of change. If either shows more than growth, all that is remembered is compared again, and a small file is at every look. A renamed log is found by its identity and read to its end. What was shown is kept across a restore until the file gets there again. A file that was awaited is shown whole, and any rewrite says that lines may be missing.

**Cost.** A follower of a file under 16 KB reads it whole twice a second. Of a larger one that changes, it reads 16 KB more for each look on average.

**Second fix.** A larger file that was changed above its last kilobyte, and grew within the same look, passed for one that had only grown. After any change, all that is remembered is now compared again, within one look for each 16 KB of it. That is half a minute for the full megabyte. What `tail` has not shown, or no longer remembers, is not compared.

**Test.** `tests/client/test_following_a_file.py`.
