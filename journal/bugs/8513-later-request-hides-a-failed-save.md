# 8513: `save` succeeded though its request had failed

State: fixed. Found by a reading of the client, and shown on a local pool.

**Seen.** A job was stopped with `hold --now` while one client awaited its save, and a second `save` came before that client's next look. It reported one job saved, of which nothing was.

**Cause.** A request clears the record of an earlier one's failure, and the client took no record for success.

**Fix.** Each job that was running must show a new save, or have ended by itself (`saves.begin_checked_save`).

**Cost.** Two more looks at those jobs. If one is removed meanwhile, the command fails.

**Test.** `test_a_later_request_does_not_hide_that_a_save_failed`.
