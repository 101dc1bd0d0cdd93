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

**Measured,** once: one small package in 1,878 MB of Python packages and libraries was charged 33 MB. Small files share parts of 4 MB, so an insertion changes those up to the next large file.

**What it misses.** An upload made of several others is credited for one of them. Exported checkpoints are charged in full.
