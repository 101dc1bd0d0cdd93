# 5608: Snakemake sent files that only shared a name with one in its software

State: fixed. Found by the test of 5606, whose expected failure passed.

**Cause.** Packing the software opens each file by its bare name, below one of Snakemake's frames. The plugin took those for the Snakefile's reads in the project.

**Fix.** What Tidepool's own code opens is not noted. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_a_file_is_not_sent_for_having_a_namesake_in_the_software`.
