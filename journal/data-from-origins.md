# A vault's process fetches, and a job is pinned to what it got

**The problem.** Every byte passed through the user's laptop, and colleagues could share nothing. Of 55 published HTCondor submit files, 15 take an input or an image from remote storage.

## Who fetches

Only the first was built. The others were weighed on paper.

| Option | Outcome |
|---|---|
| **The vault's process of whichever broker the client asks, while the client polls** | Chosen. The result is an ordinary upload, so quota, replication, backups and sharing between hosts need nothing new, and hosts of 0.5.1 can run the job. |
| The leader, from a record in the ledger, with the job waiting | The laptop could close at once. But a signed address would be stored, a job would need a state with no hash yet, and a wrong address would be found late. |
| Each host, as HTCondor's plugins do | Two instances of one job could read different bytes, and the origin would serve every host. |

The price is that `submit` must stay up, and that a fetch starts again if its own broker dies.

## Smaller choices

- **An address in `inputs` is joined to the job's other inputs.** The client reads the fetched bundle's index, and offers one manifest for all. The vault links or copies the parts. Our first thought was an excerpt, which needs no new code, but hosts do not pass those to each other, so it would have crossed an uplink once for each host.
- **A container is unpacked by the client,** from the pool's copy. A broker holds the pool's keys, and should not run skopeo, umoci or unsquashfs on a stranger's file. So an image still passes through the laptop once, and needs Linux there.
- **Only a strong `ETag` joins two pieces, and only one that is the file's hash spares a download.** `Last-Modified` counts in seconds. It is kept by the address of the last redirect, since two files may have the same one.
- **An answer that ends by closing its connection is refused,** as a cut would pass for the whole file.
- **The pool checks only web addresses.** The client chooses the endpoint, so a rule about `s3://bucket` alone would let a user name any server. The administrator's client turns such a prefix into a web address.
- **One form is both checked and fetched.** Plain dot segments are resolved. Encoded ones, and those with a backslash or a semicolon, are refused, since servers differ on them.
- **A dataset is lent as the default container is:** the submission names the owner of the upload. So it is stored and charged once. A colleague's old job can keep the owner's quota taken, which we preferred to a job that loses its data.
- **A dataset takes a number from the uploads' counter,** so a merge can tell one that is new on the other side from one that was removed on this.

## Measured

Real pools on four cores of a busy machine, with SeaweedFS 4.18 or a Python server on loopback, and random bytes. Each is one run, unless it gives several. [Larger ones](checking-0.6.md#a-real-s3-server) came later.

| What | Result |
|---|---|
| `submit` with a 3-byte input: from S3; none | 1.0 s; 0.26 s. A refusal that only loads botocore takes 0.3 s more than one that does not. |
| A sweep of 200 rows, each with its own object | 7.8 s, before their indexes were read eight at a time |
| 1,000 MB from S3, one broker | 15.6, 14.2 and 10.7 s |
| The same, unchanged | 0.9 s |
| For comparison: uploading it from a file; only reading it from S3; only writing it with a sync for each part | 9.3 s; 1.3 s; 3.8 s |
| 300 MB, three brokers | 13.6 s |
| The leader's answer to `me`, median and worst: idle; while its own vault fetches | 1.8 and 8 ms; 2.1 and 7 ms |
| 18 jobs on nine hosts of three campuses read those 300 MB | The origin sent them once, and the vaults' processes wrote 3.01 times as much |
| The leader is killed while another broker fetches 200 MB | 5.2 s in all, and the origin sent it once |
| The fetching broker is killed; then the object is replaced, and a host and the leader are killed | `submit` took 6.4 s, and all four jobs read the first bytes |

**The gap.** A fetch is three to four times slower than the disk alone. Two thirds of its CPU is the kernel's, on the one core that a busy vault keeps to. It writes the file, reads it twice, and writes the parts, because an upload's folder is named by a hash that is known only at the end. Writing parts as they arrive, and linking them afterwards, would save about half. That was not built. It would also halve the disk that a fetch must find free.

**A second reader's try** found four faults, each now mended and tested.

- To know an S3 object under a new signature, any `signature=` or `expires=` was left out of an address. So `?signature=SBS2` got the file of `?signature=SBS1` from a server that gave both one `ETag`, as it may. Now only the seven fields of S3's version 4 are left out. Addresses that are signed otherwise are fetched anew for each signature.
- `Transfer-Encoding: gzip, chunked` gave a job the compressed bytes. It is refused.
- A column in an address in `data` was sent as it stood, braces and all, and every row got that answer. It is refused.
- `data put NEW pool:OLD` dropped the campuses of the old one.
