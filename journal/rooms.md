# Subfolders, the field's words, and a quick tier of tests

**The problem.** `host/runtime/` held three runtimes beside their shared code, and `broker/core/` had 56 flat files. Two runtimes had folders, and the third was scattered.
"Snapshot" had three meanings and "draft" three. Every later change to the checkpoint's path had to pass through those rooms, so they were moved first, in one commit, before any other work branched.

## The move

| Was | Is |
|---|---|
| `host/runtime/` | `drivers/{sandbox,snapshot,exit,vm}`, which import nothing of `host/` |
| The flat files of `host/` | `inputs/`, `peers/` and `servers/`, beside `core/`, `instance/` and `lending/` |
| The flat files of `broker/core/` | `jobs/`, `accounts/`, `placement/` and `recovery/` |
| `Snapshot`, for the ledger's rows and for a capture | `LedgerRows`, `SealedCapture` |
| The message `Draft` | `Skip`, with its old tag on the wire |
| berth, earmark, withdrawal, carried, leavings | move target, reservation, revocation, virtual file, written files |

A script rewrote the imports: 522 files, 1,487 lines added and 1,432 deleted. Three things tied the drivers to the host. The helpers for threads became `tasks.py`, folders in memory joined the sandbox, and QEMU's allowance went to the model.

**What the script missed.** mypy does not read the tests, so stale names there showed only when they ran. And a VM's guest gets a list of modules by name: a later import of the drivers' interface
from one of them made every guest panic, though ruff, mypy and the host's tests passed. The test of the code's shape now checks what a guest imports.

**What stays tangled.** `jobs/`, `accounts/` and `placement/` import each other's modules, with no circle among modules. The test of shape holds only the directions that were already true.

## The drills without safe points

The standard job offered a safe point after each step. It now exits with 85 when one is due, and keeps its epoch in its state, so that it prints one `start` line for each instance as before.
Moving every scenario to snapshots was weighed. Their lines cannot name an epoch, which the checker of P2 and P3 reads, and hundreds of them do not fit one machine.
The upgrade drill still offers, since it stands for programs written to 0.5's manual. The benchmarks of an offer, of its pause and of saves by offers went with that code.

## The quick tier

It is chosen by folder: the cores, the copy store and the policies. A marker on each test was weighed, but every new test would have to remember it.
On 24 cores its 1,837 cases took 59 s, and 70 s with ruff and mypy. That is 19 minutes of CPU, so a laptop takes longer.
