# Trials: running does not wait for the ledger

## The problem

A job could start only from its saved checkpoint, and only with the ledger's word. So a lost job stood still while its draft went to two labs, a job found on its own host's disk waited likewise, and a campus without brokers saved and restored nothing.

## The design

**A job's record holds a line:** its runner, and above that a stack of trials. Each has an epoch and its own latest draft, and started from the draft of the one below, or from the saved checkpoint.

    saved -- runner -- draft -- trial -- draft -- trial -- draft

Four changes act on a line. `model/line.py` has them as pure functions.

| Change | Does |
|---|---|
| Start a trial | Puts it on top of the instance that captured its origin. Any above that one are closed. |
| Name a draft | Sets one instance's draft. Any above it are closed, since they no longer descend from its latest. |
| Drop the top trial | It is gone and left nothing in reach, or an instance below it has turned up alive. |
| Adopt | One write makes the top trial the runner. Unless it started from the saved checkpoint, that write is a save, of its origin or of any capture of its own: epoch, checkpoint, holders and output together. |

Any other save, and any takeover, hold, cancel or end, empties the stack.

**Everyone treats the top of the line as the runner.** The controller and the host both work on `seen_by`, the record as it would be if that instance were adopted. So pacing, drafts, rescues and restores needed no second version, and a lost trial is resumed from its draft exactly as a lost runner is. Only the pure record licenses a deletion from a disk.

**Without a broker, the controller makes the first three changes itself,** to a copy of the record that is *ahead* of the ledger.

- Hosts get that copy, sealed, with each piece of news, and list it in their reports. So whichever controller next has a broker can hand it in. One guarded write, `joined`, takes as much of it as still descends from what the ledger has.
- Its epochs come from a block that the ledger lent that controller for that job, so none is ever used twice (rule 7).
- A capture carries the output that the vault lacks, under its root hash. Whoever resumes from it takes that over, and uploads it when it can. A save still needs the vault's receipts (rule 2).

**Why it is safe.** Output, checkpoint and runner still change only in a write that is guarded by the record's version, and that names two holders in different labs. An adopted line descends from the checkpoint that was saved until that write, and its output extends the committed head. Everything else about a line may be lost or wrong, at the price of time.
