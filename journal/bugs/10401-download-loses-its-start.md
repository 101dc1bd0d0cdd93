# 10401: after a broken connection a job got only the file's tail

State: fixed. Found by independent testing against real servers.

**Seen.** With `rclone serve s3` as the origin, the job, a dataset and later submissions had only what followed the break.

**Cause.** That server answers a range with 200 and a `Content-Range`, and ignores `If-Range`. Any 200 was taken for the whole file.

**Fix.** An answer is a part if it has a `Content-Range`, whatever its status. It is joined to what has arrived only if its `ETag`, time, length and range all agree. Any other part is dropped, and the file is asked for whole. After the last byte the server is asked for the file's time again, since a file that is written over arrives torn. Nothing that 0.6.0 fetched is reused for a new submission, as it may be a tail.

**Cost.** One more request, for one byte, after each download from a server that gives times. Each address is fetched once more after the upgrade. The ledger's `Fetched` has two more fields, which 0.6.0 ignores.

**Test.** `test_a_range_that_comes_with_200_is_not_the_whole`, `test_a_part_that_nobody_asked_for_is_refused` and `test_a_file_that_is_written_over_during_its_download_is_fetched_again`.
