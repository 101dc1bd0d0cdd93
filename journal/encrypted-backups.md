# Encrypted backups

**Problem.** A backup holds the pool's keys and every user's files, and the manual says to copy it to another machine. Whoever found one owned the pool. [Changing the key](changing-the-key.md) is the cure, and this is the prevention.

## Where the key lives

| Option | Verdict |
|---|---|
| A public key, so that no broker can read a backup | A backup is brought up to date by reading it, and damage is found that way. A broker has everything in the clear anyhow. |
| A file in each broker's folder | A broker that joins later would take plain backups in silence. |
| Derived from the pool's secret | It could never be changed. |
| **In the ledger** | Chosen. One command covers every broker, now and later, and a restored pool keeps it. |

It is not on by default. The key must be kept apart from both the brokers and the backups, which only a person can do, and a backup whose key died with the broker would be no backup.
The client writes the key's file before the pool hears of it.

## The files

Encrypting only the ledger and the keys would have been twenty lines, and left every input and result readable.
The vault's own packs verify and mend records by their plain headers, so they cannot hold ciphertext. The backup reads through a small subclass instead, with a file for each large blob and one growing file for a job's small ones.
Names are keyed hashes, as paths would show users and job numbers, and digests would confirm a guessed file. A user's equal blobs are still hard links.

One difference remains. A damaged length hides the rest of that job's small records, where a plain pack would find the next sound one. `verify` reports it, and the next `take` fetches them again.

## A second tester

**`rotate` could erase the only whole backup.** A run was killed after a change of key, and the key was changed again. The unfinished `latest` was under another key, so it took the place of `previous`. An unfinished backup is now erased instead.

A refused `backup encrypt` left a new key that opened nothing, a key saved as UTF-16 was not found, and of two keys in one file the first was taken in silence. A full disk, and a lost or flipped `encrypted`, `format` or `pool`, were handled rightly.

Seconds on a real local pool of one broker, on four cores of a busy machine, with the plain runs first. Each ran twice, and a restore once.

| | 1 GB, plain | Encrypted | 5,000 small jobs, plain | Encrypted |
|---|--:|--:|--:|--:|
| First `take` | 11.4, 12.8 | 11.6, 13.7 | 51, 63 | 27, 30 |
| `take` with nothing new | 2.9, 3.1 | 4.8, 4.9 | 7.4, 11.8 | 8.4, 8.8 |
| `verify` | 1.5, 2.0 | 4.5, 4.9 | 7.5, 10.6 | 7.4, 8.4 |
| `restore` | 6.5 | 9.3 | 26 | 23 |

Encryption costs about 3 s a gigabyte to read back, far more than AES alone would. Neither that nor the 5 to 12 ms a job of a first `take` was profiled.
