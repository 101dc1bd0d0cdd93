# 3053: a late order can delete a copy that counts again

State: open. No checkpoint has been lost by it, but it breaks rule 5.

**Found by** seed 72000316 of the fault simulation at cfcf2fd4, with `--networks --snapshots --streams --crowd`.

**Cause.** A host is told to give up a surplus copy. If it is then needed as a holder, the controller believes its last report after 10 s ([2757](2757-seeds-that-still-fail.md)). Here a one-way partition held the order up for 27 s, and the ledger named the host for 2 s of those, as one of two holders.
It was no longer named when it obeyed, and three other labs had the copy. In a scripted run, where another holder is lost meanwhile, it deletes its copy while it is named.

The job then has one copy fewer than the ledger says, until the host reports and the copy is repaired. To lose the checkpoint, both labs that had it when the order was given must lose theirs too.

**Not tried.** The controller could wait for a report that is known to follow the order, which needs a new field, or the ledger could record each order. Never naming such a host would leave a job unrepaired wherever the host rightly keeps its copy.
