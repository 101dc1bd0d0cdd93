# 606: the manual contradicted itself, and the newest formats had no stored pool

State: fixed, but for the promises that other bugs break.

**Found by** an independent listing of the manual's promises, which found 22 contradictions.

**Fix.** The package now calls itself 0.4.0. A pool that f0639de wrote, with three brokers, a cold file and blobs in a vault's log, is among the fixtures.
So are two of 38fe6f9, for this release's formats: one like that, and one with a lone broker. Only blobs that arrive together reach that log, so a first try with one submission at a time left it empty.

| Contradictions | How they were settled |
|---|---|
| The answer is always right; 5 s; slots kept for restores; links' budgets; coming back after a power cut | The promises stand, and the code is at fault: 225, 419, 410, 420 and 311. The page of guarantees now names the known issues at its top. The 5 s names its conditions, and the budgets leave out users' own transfers, as other pages always said. |
| No instance is stopped; a quota loses nothing; a drained lab stays empty; output is on a majority; "two other labs"; HTCondor jobs run unchanged; VMs are like any job; `checkpoint_every`; a controller rebuilds all its state | A summary left out what the page on that subject describes, and what the code has always done on purpose. The summary now says it, or links to it. |
| 300 or 330 GB a day | The figure stands once, as an aim. |
| Whose failure it is; the results of a time limit; the jump of ids; exit codes; the size of a MB | Both sentences were true, of different things. Each now says of which. |
| How lately a shared block was read | Both hold, as one is the rule and the other its stricter setting. |
| Linux 5.5; Ubuntu | Such a host declines safe points behind filters. The README no longer says that Ubuntu works. |

**Test.** `tests/fixtures/test_stored_pools.py`. The rest is a matter of reading.
