# Read-only data

A large input that the job only reads was part of its directory. So the first save hashed it and carried it to two holders,
for each job of an array. `data` takes the way of software instead: one list, `JobSpec.mounted`, is what hosts cache, share and fetch ahead.

`python -m drills.bench.reference_data`: 1 GB of random bytes, four hosts on loopback with the default 1 Gbit links, on a shared
32-core machine at load averages of 40 to 65. Seconds, for each run.

| | Submitted | Started | First save | Restore | A second such job, to its first save |
|---|---|---|---|---|---|
| 0.3.0, as an input | 10.9, 8.9 | 30.8, 30.4 | 53.4, 53.0 | 0.6, 5.3 | 48.3, 42.4 |
| As `data` | 8.0, 8.5, 6.5 | 24.9, 27.3, 21.3 | 25.5, 27.8, 21.6 | 0.1, 0.1, 0.1 | 22.1, 5.7, 23.8 |

The first three columns count from the start of the submission. The host was lost 5 or 10 s after the first save with 0.3.0, and 40 or 50 s
after it with `data`, by when the holders had fetched it. The first save fell from 23 s to under one. The start is still 15 to 19 s after the
submission, against 8.6 s for the link alone. Unpacking begins only when the download has ended; overlapping them has not been tried.

- **One bundle for each path,** with a fixed name inside, so that a reference is cached once whatever goes with it and whatever a job calls it.
- **The cache would have undone the fetching ahead.** Unused bundles could take a tenth of the lent disk, and lapsed within hours. What a
  held checkpoint needs now stays, within half of the store's free room.
- **Data is bounded by no `disk`,** so a host's whole offer bounds it. A host keeps it packed, to share, and unpacked: twice its size.
