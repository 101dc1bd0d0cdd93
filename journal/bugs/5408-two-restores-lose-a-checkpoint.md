# 5408: a restore from the wrong backup loses later jobs' checkpoints

State: open. Found by independent testing of the fixes of restores.

**Seen.** A backup that was older than a running job was restored, and then the right one. Hosts had deleted both copies within 10 s of the first, as in 0.5.0. The job was held as having "ended since".

**Cause.** Holders keep no copy of a job that the ledger does not know, and a job that no controller lists is taken to have ended (5520).

**Done.** The reason now gives both possibilities. No fix of the loss has been tried, and no test shows it.
