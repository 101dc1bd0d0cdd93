# 5403: a far holder's loss of its copy went unheard

State: fixed.

**Found by** reading the code, and shown in the simulation.

**Cause.** Campuses repeat what their hosts hold, but not what they have lost. If that one report went with a controller, the ledger named the host until the job next saved.

**Fix.** At each resync, a campus asks the far holders that its records name.

**Test.** `test_a_far_holders_loss_is_repaired_though_its_report_went_with_a_controller`.

**Cost.** One question for each such holder, every five minutes and when a controller changes.
