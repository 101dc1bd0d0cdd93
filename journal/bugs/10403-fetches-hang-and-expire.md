# 10403: `submit` hung on a garbled chunk, failed after an hour of fetching, and ignored `AWS_REGION`

State: fixed. Found by independent testing against real servers.

**Seen.** As in the title. By reading, `Retry-After` was ignored, a header of 9 KB failed a fetch, and brief credentials expired before an address's turn.

**Cause.** At a garbled chunk aiohttp closes the connection and drops its timer, but does not wake the reader. Only uploads were renewed, and not fetches. botocore reads only `AWS_DEFAULT_REGION`. All addresses were signed at the start.

**Fix.** A reader that waits looks at its connection each second. A submission renews its fetches with its uploads. The region is passed to botocore. Each poll carries a fresh signature, which the download takes up. A pause of up to five minutes is kept to, and headers may have 64 KB.

**Test.** The last five tests of `tests/api/test_origins.py`, but for that of folders.
