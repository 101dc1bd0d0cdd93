# 7600: a Snakemake rule found an outside folder empty, and succeeded

State: fixed. Found by independent testing of connectors.

**Cause.** Only absolute paths of files were refused, and `config` was not read for names. So a filter found no panel of normals, and kept every variant.

**Fix.** The texts in `config` whose keys a rule's code or script gives count as named. A named absolute folder with content fails the job if it is absent there.

**Cost.** A rule that only prints such a path now fails, as it did for a file.

**Tests.** `test_a_folder_that_config_names_by_an_absolute_path_is_not_found_empty`, and the test before it.
