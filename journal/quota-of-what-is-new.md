# An upload is charged for what it adds to one other

**The problem.** One small package in 1.3 GB of software stored 13 MB, as vaults link equal parts, but was charged 1.2 GB.

| Option | Outcome |
|---|---|
| Count each user's distinct parts in the ledger | Exact, but a full quota of 100 GB is 25,000 digests for each user, in a ledger of 2 GB. Not built. |
| Measure each user's folder on the vaults | Brokers differ, and a refusal would depend on which was asked. Not built. |
| Charge what had to be sent | The first upload could then be removed, and the second kept for nothing. |
| **Record one base for each upload, and the bytes in common** | Chosen. Two numbers in a row that exists already, and 0.5.1 ignores them. |

The vault compares the new manifest with those of the eight uploads nearest in size. When a base goes, the upload that shared most takes its place, and the others are based on that one. What they share with it is not known, but is at least what each shared with the old base, less what the heir lacked of it. So a charge can be too high, and is never below the distinct parts. A seeded test holds it to that over 150 changes.

The new manifest is charged too, or endless near copies would be free. The question rides on the one that opens an upload, so a leader of 0.5.1 answers it and charges in full.

**Measured,** once: one small package in 1,878 MB of Python packages and libraries was charged 33 MB.

**Among small files alone it failed.** They share parts of 4 MB, so an insertion shifted every part up to the next large file. In 1,300 MB of files of 200 KB, one more of 300 KB was charged 441 MB.
A part now also ends with a file whose name's hash is below its size, which is one in 16 MB. The same was then charged 17 MB, and a venv of 273 MB has 74 parts in place of 72. The distance to the next such file is random, and was 51 MB in one test.
The price is that a client of 0.6.0 cuts a folder otherwise than one of 0.5.1, so it is sent and charged once more. Cutting by content would also serve insertions inside a file, but needs a rolling hash over every byte.

**What it misses.** An upload made of several others is credited for one of them. Exported checkpoints are charged in full.
