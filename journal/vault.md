# The vault

The options below were weighed by argument unless a figure is given. Figures are single runs on one busy 32-core
machine, with all brokers on one disk.

## Deleting without a race
A collector decides that a file is unused, pauses, and deletes it after someone has uploaded it again and been
acknowledged. Content addresses make this easy to hit, because the same bytes get the same name.

- *Mark, delete, unmark* in the ledger was the first plan. Unmarking must wait for every broker to have deleted, so one
  dead broker blocks a re-upload. Not waiting lets a paused broker delete the new copy.
- *A grace period* makes safety depend on a clock.
- *Never reuse a place* was chosen. Blobs sit under a job's id or an upload's number, and neither is issued twice. "This
  shelf is gone" then stays true, and brokers delete whenever they like. A submission checks the upload's record and
  refers to it in one step of the core, so the API needs no pin of its own.

The price is that two uploads do not share a folder. Hard links from the user's last eight uploads win that back: after
editing a script beside 8 MiB of data, only the index and the script are sent.

## Naming a blob by its header
A hash of the compressed bytes would tie names to zstd's version, and make a client compress everything just to learn that
the vault has it. A hash of the content would make a reader verify a whole chain of output before its first byte. The name
is the hash of a header that holds the content's hash and the previous head, which avoids both.

It also removes the spool. Packing only hashes, and a wanted part is read again, so a host needs no second copy of the
results on a disk that it has already filled.

| Inputs, to three brokers in one process | Pack | First upload | Repeated | Unpack |
|---|---|---|---|---|
| 50,000 files of 1 kB | 2.1 s | 4.3 s | 2.4 s | 4.3 s |
| One sparse file of 8 GiB, 64 MiB of it data | 0.07 s | 1.8 s | 0.07 s | 0.3 s |
| 1 GiB of random bytes | 0.65 s | 22 s | 0.5 s | 2.3 s |

The tail of a chain of 5,000 segments took 3 ms to read, and all of it 0.6 s. Through a broker with an empty disk it took
39 s, since each segment is fetched and synced in turn. That lasts only until it has caught up, so it was left.

## No log of its own
The ledger already says which blobs matter, and a blob proves itself. So the vault needs no order of writes and no terms,
only copies. Brokers push rather than pull, because the writer is the one that knows of a missed write, and the same
comparison then fills a new or wiped broker.

A wrong guess: that a majority of the enrolled brokers is always the right quorum. A pool passes through two brokers on
its way to three, with its ledger still on the first. A second that had enrolled but not started would have stopped every
save. Until the ledger is replicated, the leader's disk alone counts.

## Leaving a paused broker
A deadline short enough to get past a paused broker would cut off 4 MiB on a thin uplink. Sending to a second broker after
a delay would multiply the traffic just when the link is full. So a host lets the request run, pings that broker, and moves
only if the ping fails and another broker answers. That took 1.7 s.

On a real pool of three brokers, with a job saving every second, the leader was paused, killed and paused again. Two more
saves had been committed 2.0, 2.0 and 3.3 s later, and the job's output was exact. The killed broker was wiped, and had
its 600 MB back about 4 s after its vault restarted.

## One bad shelf, one slow broker, one long pause
A review found three ways in which a local trouble stopped all upkeep. `tests/vault/test_vault_upkeep.py` has each.

**A pack that could not be opened** ended every round of catching up, in both directions. A folder that could not be listed did
the same to collection and to its user's next upload, and output was not read from another broker.

| Option | Verdict |
|---|---|
| Go on after every failed push | A sender cannot tell a bad shelf from a full disk, and would send that disk a blob of every shelf each second. |
| Set the pack aside, and fetch it again | The trouble may pass, or be the directory's, and the pack may be the only copy. |
| End the round, remember what is still owed, and try the shelf that failed last | Chosen. Each bad shelf costs a fill one round of a second. |

**A round waited for all peers,** so a missed write of five bytes waited for another broker's whole fill. Each now has its own task.

**Rests were multiples of wall time,** so a pause of 40 s put off collection for 13 minutes, and an hour's fill the next full
comparison for two days. Counting CPU time instead would miss a busy disk, which is what the rests are for. Each has a cap.

## Symbolic links
Bundles at first kept every link as a link. A job whose input folder linked to data elsewhere then summed half of it and succeeded, and a
declared `best -> epoch40` came back without `epoch40`.

| For | Option | Verdict |
|---|---|---|
| Inputs | Refuse a link that leads outside | Safe, but `data -> /scratch/data` is how such folders look. |
| | Follow every link | Copies `/usr/bin/python3`, and parts two names for one file. |
| | **Follow those that would dangle in the job** | Chosen. A fetched result could then name the user's keys, so a file that only its owner may read is refused. |
| Results | Replace the link by its target | Changes what existing jobs get. |
| | **Add the target, resolved in the listing and never on the disk** | Chosen. Unchanged inputs are left out, or each job of an array would return the data set. |

## Borrowing a part that had rotted
A new upload links the parts that the user's last uploads already have. It did so unread, so rot outlived the upload that it had struck, and a drill
had a submission acknowledged whose script was rotten on all three brokers. The client had the good bytes, and was never asked. A part is now read before
it is linked, for at most 5 s an offer, and the rest is sent. The same drill showed that such a job was tried for ever: a candidate that fails has no
epoch, so the broker counted nothing. Its controller now holds it after 30 s.
The first version of that also held a running job whose move could find no host, and so threw its work away. A review found that, and that such a job had always benched every host that it tried.

## Fetching a large result (9206)

`fetch` synced each part, unpacked it three times, and wrote no file until all parts had come. Now a part is not synced, since a torn one is fetched again, and is unpacked twice.
Where the disk has room for both, files are written while the parts arrive. Every part then stays to the end, or a broken download would lose its large file. Hosts no longer sync their cached inputs either.

| 1 GB over loopback, with the pool and the client on three busy cores | Seconds |
|---|--:|
| The client of 0.5.1 | 10.5, 10.9 |
| No syncs, and one unpacking fewer | 8.4 to 9.9 |
| Writing meanwhile | 7.0, 7.1 |
| The floor (`drills.bench.results`): unpacking on one core; a synced write | 1.2; 2.0 |

That is faster than a link of 1 Gbit/s, but over three times the floor. The download alone takes 5.9 s, with the cores idle for over half of it. The vault's process verifies each part and hands it to the broker's, which sends it.
Each of those takes 2.3 to 2.7 CPU s a GB, and a quarter of that is page faults in buffers that are freed and made again. From the job's end until the result was readable took 8.6 s, where its host's link of 1 Gbit/s needs 6.

**Not changed:** a result's upload still outranks the checkpoint that would protect it. On one link, that checkpoint's two copies take longer than the result.
