# 10402: an empty `ETag` kept an old file, and an S3 folder arrived as an empty file

State: fixed, but where a server's answer gives no sign. Found by independent testing against real servers.

**Seen.** rclone over a store without hashes gives every file the `ETag` `""`, and confirms it. SeaweedFS answers GET of a folder with 200 and no bytes. A redirect to a sign-in page arrived as the input too.

**Cause.** The server's 304 and its 200 were believed as they stood.

**Fix.** An empty `ETag` is none, and so is that of a file which was changed in the second of the answer. A 304 counts only if the file's time is the same too; if it does not say, one byte is asked for, and its `ETag`, time and length are compared. An empty answer is checked by HEAD, as `aws s3 cp` does, for which the client signs a second query. A web page, by its label and its first bytes, is refused if a redirect to another name led to it, or if the name is of another kind of file.

**Not chosen.** A new field in the request for the second signature: brokers of 0.6.0 refuse unknown fields, so it is a header. A HEAD from the client: it may not reach the server.

**Cost.** A page that is wanted must be named by its final address. A sign-in page that is served with 200 under a name without a suffix cannot be told from a page that is wanted, and still arrives.

**Test.** `test_an_etag_that_hides_a_change_keeps_no_old_file`, `test_an_s3_folder_is_not_an_empty_file` and `test_a_web_page_does_not_pass_for_the_file`.

**Still open.** That sign-in page is an expected failure in `tests/api/test_origins.py`. So is a file that changes and keeps its `ETag`, time and length, which only fetching it for every job would show.
