# 11840: a folder's listing in JSON arrived as the input

State: fixed.

**Found by** independent testing of the clients.

**Seen.** nginx with `autoindex_format json` redirected `runs` to `runs/`, and the job got the list of names.

**Cause.** Only HTML was taken for a listing.

**Fix.** After such a redirect, nginx's listings in JSON and XML are refused too.

**Not chosen.** Refusing every redirect that adds a slash. Web frameworks add one before they serve real data.

**Test.** `test_a_folder_or_part_of_a_dataset_is_refused`, with a server that sends those forms.
