# 8512: files behind a link in an `update()` folder were deleted at home

State: fixed. Found by independent testing of connectors.

**Seen.** `find db -delete` removed the raw data to which `db/source` led.

**Cause.** The job has a plain folder for such a link, and its deletions were repeated through the link.

**Fix.** A change to an existing file behind such a link fails the rule before anything is placed.

**Cost.** So does one that the rule meant. It must name the link's target.

**Test.** `test_nothing_is_deleted_behind_a_link_in_an_updated_folder`.
