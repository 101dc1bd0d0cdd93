# 1065: a pattern of results did not pass through a link to a folder

State: fixed.

**Found by** independent testing of the clients. With `out/b` a link to `runs/b`, `out/*/a.csv` dropped `out/b/a.csv` without a word. With `latest` a link, `latest/model.pt` failed the job as missing.

**Cause.** Patterns were matched against the listed tree, in which a link has no children.

**Fix.** A step other than `**` that matches a link goes on from where it leads in the job's folder, for at most 40 links. The results hold what matched there and the links on the way, and not the rest of that folder. No link is followed on the disk, so one that leaves the job's folder still matches nothing.

This fix brought in [1066](1066-links-that-loop-swell-the-agent.md), and missed its twin, [1067](1067-restart-file-behind-a-link.md).

**Cost.** Such a glob now keeps more files. Matching indexes the tree by folder once.

**Test.** `test_a_pattern_passes_through_a_link_to_a_folder_of_the_job` in `tests/files/test_links_in_bundles.py`.
