# 5300: rot on a holder passed through an export into `rerun --resume`

State: fixed.

**Found by.** Independent testing of the core.

**How it showed.** A job that was resumed from an export went on from rotten files.

**Cause.** The holder verified the copy as it wrote its files out, and then packed whatever the disk gave back.

**Fix.** Before the upload, the bundle's index is compared with the verified copy: names, links, modes, times, sizes and hashes. Each part
was already checked against the same reading as the index. A difference counts as damage, and fails that export.

**Cost.** An export reads its copy twice.

**Test.** `tests/host/test_exports.py`.
