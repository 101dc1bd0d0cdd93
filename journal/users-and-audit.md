# Tokens, groups and the audit log

**Problem.** Tokens never expired and could not be listed. 300 users took 52 s, one command each. Nothing recorded who did what, and shares knew only users.

## Tokens

- **An id is the start of the hash** that the ledger already had, so the tokens of 0.4.0 have ids with no migration. Dates are in a table of their own, which a broker of 0.4.0 ignores.
- **Expiry deletes nothing.** Deleting would outlast a clock that is set back, but one leader with a fast clock would destroy every token.
- **Only lasting tokens count** towards the rule that the pool keeps an administrator. Otherwise time alone could lock it.
- **A revocation by id** is logged as the withdrawal that join tokens already used, since a controller of 0.4.0 drops its link on a new kind. A restore therefore repeats it.

## Many users

One request takes 1,000 users with their secrets. All are checked before any is written, and a repeat after a lost leader does only the rest.
On three brokers that shared three busy cores, 300 users with their files took 1.3 to 2.6 s in six runs, and 3,000 took 7.4 s. With the leader killed, 1,000 took 4.2 to 6.5 s, and the log had each once.

Of 71 variants of two lists, as people and spreadsheets save them, none was misread. 16 were refused, with the cause. Shares of `1,500` or `1.500` are among those, as either could mean two things.
A second word on a line with no header is refused too, as it might be a group or a person's name.

## Groups

Dividing a group's shares among its members needs no new queue, but what an idle member leaves then goes to the whole pool. So the queue has two levels. With no groups its order is as before.
On a real pool of six slots, a group of five users with one share ran 83 slot-seconds, and a group of one with two shares 167, through a change of leader.
Usage is charged to the group as it accrues, so a move rewrites no month. The row for no group is what remains of the users' total, which also covers the months of 0.4.0.

## The audit log

| Where | Why not |
|---|---|
| The brokers' logs | They are split among leaders, rotated, and in no backup. |
| Files in the vault | An act and its entry would be two commits. |
| A row for each entry | etcd's keys grow for ever, and each costs more than its entry. |
| **Compressed pages in the ledger** | Chosen |

An entry rewrites the last page of 100, in the same write as its act. Full pages go to cold files, and the oldest goes at 8 MB. An entry takes 12 bytes in a batch of users, and 19 among scattered reads.

A cancellation of a large array takes many writes, and the next leader finishes it. So its entry goes into the first write, and not the last.
A page that polls a job would write every two seconds, so a token's reads of one job count once an hour, and again under each new leader.
Each entry names its write. A ledger that gives way or is merged can therefore hand over just the entries that the other lacks.
