# 11301: some work is still repeated with no reason

State: fixed. It cost time, and no answer.

**Found by** [the account of work](../accounting-for-work.md), with `python -m drills.chaos --long-jobs`. On 0.6.0, 21 of 200 seeds broke rule 17. On ffeccf1d, 4 of seeds 2000 to 2239 did, and 3 of 141007000 to 141007119.

## Fixed: the only keeper of a waiting job's work left with it

In seeds 2031, 2047 and 141007070 a lost job waited for a slot, and one host had its furthest capture. That host then shut down, or rebooted in an erased lab. The job went back 300 to 370 s, twice to its inputs.

**Cause.** A controller asked only a job's own runner to stay. A peer stayed only if its record of the job, which is seldom news, said that it was not running. And without a broker nothing sent the capture on.

**Fix.** A host that will not bring its disk back stays two seconds if it has any unsaved capture, and then for as long as it is asked. If all the keepers of a lost job's furthest work are going for good, the controller sends it to another host and asks them to stay.
An erased one also waits for hosts that are restarting.

**Cost.** Such a stop takes two seconds more. A host of 0.6.0 leaves as before. Tests: `tests/site/test_site_hand_offs.py`.

## The check's fault: two controllers

In seeds 2151, 141007042, 141007074, 157007046, 157007070 and 157007105 a campus was changing controllers after a cut. One took a host that was with the other for silent, and started a trial beside its instance, which ran on. Such a trial is dropped when the two meet, and costs only its slot.

The account now puts off its objections to such a start, and raises them if that instance goes before the trial does. `tests/chaos/test_lost_work.py` shows that it does.

## Fixed: a capture that only a replaced controller knew

In seed 2133 one holder has a save in progress, when the runner loses power and the controller is replaced. The holder has the pages, but only those two had the proposal, with its output and receipts. The job goes back one save.
In seed 157007030 a host parks its job and reboots while its controller is paused. The next controller never hears that it is to come back, and starts a trial from the save.
At 8aa0e697, `--seeds 159307015 --long-jobs` is of this kind too: the next controller restores checkpoint 4 on a host that has 5. The other 383 seeds of that run passed, 48 in each of eight modes.

**Fix.** Each `Transfer` of an unsaved capture gives its target the proposal, sealed with the campus's key, and the target lists that with its copy. A controller opens those only for a job that it has lost. Naming each such capture as a draft would have cost a write for each save.

**Cost.** Each such order and report is longer by a proposal. A host keeps the seal only in memory, and one of 0.6.0 keeps none.

The host of seed 157007030 had left within two seconds, and took an open connection for having been heard. A controller now answers a host that it will await with a `Stay` of no time, and an unanswered host stays six seconds, which covers a failover. That is one more order for each job in a reboot, 14 in place of 13. Under a controller of 0.6.0 each reboot takes the six seconds.

## Fixed: a parked capture outlives the peer's draft

In seed 157047021 a job resumes on its own host after a reboot, and that host loses power 20 s later, before its origin has reached a holder. Naming the parked capture as the draft had outlived the one on a peer, so the job goes back to its save.

**Fix.** A record already has room for a second capture: `skipped`, which uses up its number and leaves the draft alone. If another host has the draft, a claim now names the trial's origin so, and the trial carries its proposal. A parked capture that waits for a slot is not named at all until another host has it.
The same holds for any origin, parked or not. A paused trial is awaited for the work that the earlier draft lacks, and not only for its own.

**Wrong guess.** That this needed a new field, which hosts of 0.6.0 would ignore and delete the draft. They read `draft`, which now stays.

**Cost.** The peer keeps the earlier draft until the next save.

**Checks that changed.** The fault simulation let a trial descend only from a `draft`, and now also from a `skipped` that the record names. Three tests of a trial that has the only copy of much work now destroy the peer's draft first, as it had survived.

**Tests.** `tests/site/test_site_second_faults.py`, and the seals in `tests/site/test_site_alone.py`. Seeds 2133, 157007030, 157047021 and 159307015 pass.

## A start beside a host that is off

That is [11858](11858-a-host-that-is-off-is-not-awaited.md).
