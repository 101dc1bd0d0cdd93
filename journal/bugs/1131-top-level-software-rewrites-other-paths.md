# 1131: software in a top-level folder had other paths in its scripts rewritten

State: fixed. [1133](1133-softwares-path-ends-another.md) remains.

**Found by** reading the code, and shown by packing a folder `/env` in a mount namespace. `${P}/env`, `"$P"/env`, `$(...)/env` and `/data/run-a/env` were all sent with `/software` for `/env`. `/usr/bin/env` was not touched.
A venv that was made at `/env` and then copied was treated alike.

**Cause.** The folder's path was taken to begin wherever no letter came before it, or after anything that looked like a flag.

**Fix.** A top-level name is replaced only after a separator, a flag or an opening quote, and not in a string that is added to a variable.

**Cost.** `${wl}/env/lib`, where the variable holds a flag, is no longer rewritten, so the job does not find that path.

**Tests.** The two on top-level folders in `tests/files/test_environments.py`.
