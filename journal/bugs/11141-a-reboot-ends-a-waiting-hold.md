# 11141: a peer's reboot made a waiting `hold` drop all unsaved work

State: fixed. It cost time, and no answer.

**Found by** independent testing of the repairs of holds. A hold had waited 12 s for a link, a holder was away for 3 s, and the job was held with none of its 110 lines.

**Cause.** A request with nowhere to be saved fails after 10 s, but those were counted from the request. So any later instant without holders ended it. For a lost job it was answered whenever no copy was under way.

**Fix.** The short wait is only for a request that has never had holders, while no host is restarting. Failing captures count from when they began to fail. A lost job's request waits for as long as its work is being kept, and no request runs out while many hosts are restarting.
The same mistake was in a pause of the job's own host: three seconds of silence ended a hold. It now waits as long as a takeover would, unless the whole campus is silent.

**Test.** `tests/site/test_site_fresh_saves.py`: a hold that waits for a link, and one for a silent host.
