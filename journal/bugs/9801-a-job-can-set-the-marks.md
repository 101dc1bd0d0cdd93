# 9801: a job could hide a write from the next capture

State: fixed before any release.

**Found by** listing every way in which a page can change and still [have its mark](../pause-by-shape.md#pages-that-nobody-wrote). No way of writing kept one. But a job could put one back, as programs that track their own writes do.
`PAGEMAP_SCAN` marks every watched page in its range, whoever watches it. `UFFDIO_WRITEPROTECT` does so through any `userfaultfd`, and a job that had closed its own again was not declined.
The next capture then kept the old page, and so did later ones. A job's `UFFDIO_REGISTER` also began to fail with `EBUSY` once it had been saved.

**Fix.** Both calls fail as on an older kernel, from the job's start. The engine's `userfaultfd` passes by its sixth argument.
Refusing only the requests that set marks would have left the `EBUSY`, and a job with a `userfaultfd` was never saved anyway.

**Since then** [the marks have gone](9802-a-watched-mapping-joins-no-new-one.md#the-watch-is-gone). Both calls still fail, as a test in `tests/snapshot/test_later_captures.py` shows.
