# 10412: another package ran than the file named

State: fixed. Found by independent testing of environments.

**Seen.** A mirror overrode the file's `--index-url`, `--pre` was dropped, an `@EXPLICIT` list got another channel's package, and the pip section broke a conda package. By reading, hashes other than SHA-256 and those in addresses went unchecked, an empty list gave a bare Python, and an export without `python` lost its pip lines.

**Cause.** uv puts its variables before the file's options, and passes over `--pre` and hashes as it chooses. An explicit list was turned into names and solved. uv was not told what conda's packages need.

**Fix.** `requirements.py` reads the options and hashes, and only those. An explicit list is downloaded as it stands, and checked. uv gets the needs of conda's packages. If a wheel would replace what a remaining conda package needs, uv tries again without that, and otherwise the file is refused. `submit` names each conda package that pip replaces.

**Cost.** A file whose pip section breaks a conda package is refused, where pip would only warn.

**Test.** `tests/client/test_environment_files.py`, from `test_the_files_own_index_is_used_with_its_password` on.
