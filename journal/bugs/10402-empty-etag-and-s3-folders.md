# 10402: an empty `ETag` kept an old file, and an S3 folder arrived as an empty file

State: fixed, but for a sign-in page that only a script draws. Found by independent testing against real servers.

**Seen.** rclone over a store without hashes gives every file the `ETag` `""`, and confirms it. SeaweedFS answers GET of a folder with 200 and no bytes. A redirect to a sign-in page arrived as the input too.

**Cause.** The server's 304 and its 200 were believed as they stood.

**Fix.** An empty `ETag` is none, and so is that of a file which was changed in the second of the answer. A 304 counts only if the file's time is the same too; if it does not say, one byte is asked for, and its `ETag`, time and length are compared. An empty answer is checked by HEAD, as `aws s3 cp` does, for which the client signs a second query. A web page, by its label and its first bytes, is refused if a redirect to another name led to it, or if the name is of another kind of file.

**Not chosen.** A new field in the request for the second signature: brokers of 0.6.0 refuse unknown fields, so it is a header. A HEAD from the client: it may not reach the server.

**Cost.** A page that is wanted must be named by its final address.

**Test.** `test_an_etag_that_hides_a_change_keeps_no_old_file`, `test_an_s3_folder_is_not_an_empty_file` and `test_a_web_page_does_not_pass_for_the_file`.

## A change that keeps the `ETag`, time and length

`cp -p` or `rsync -t` of a file of the same size does that on nginx and Apache, whose `ETag`s are made of the time and length.

**Fix.** An `ETag` spares a download only if the broker has found it to be a hash of the bytes that came (`broker/vault/etags.py`): MD5, SHA-1, git's, SHA-256, BLAKE3, or S3's for an upload in parts. We first thought of distrusting the known shapes, but that list would never end.

**Cost.** Every other server's file is fetched for each submission. That includes Azure's, S3 objects under KMS, and those whose parts were of an unusual size. The check took 2.0 s of CPU for a GiB by MD5, 3.2 s when no hash of that length fitted, and nothing for nginx's shape, once each.

**Tests.** `test_a_file_that_keeps_its_etag_time_and_length_is_fetched_again` and the next. The test of queries had a server with one `ETag` for all files, and required the older file of it. Its `ETag` is now the hash, and it still says 304 to any question.

## A sign-in page under the file's own name

**Fix.** Under a name without a suffix, or a script's such as `get.php`, a page is refused if it has a password field or a form that is not for searching, is headed "sign in" or the like, or refreshes. A name such as `login` asks for such a page.

**Cost.** A wanted page with a form for comments must be downloaded and given as a file.

**Still open.** A page that is one `<script>` has the same status, label and bytes whether it will draw a sign-in form or what the user wanted. Only refusing every page without `.html` would end that, and the manual says that a page can be fetched. `test_a_sign_in_page_that_only_a_script_draws_is_refused` is an expected failure.
