# 9104: a job with scattered pages stands still for minutes, and is then never saved

State: fixed. Its saves and restores are still slow.

**Found by** a job that touches one page in 16 of a large table, as a lightly filled hash table does. With 1.8 GB each pause was 12 to 16 s. With 4.2 GB it was over 100 s and the snapshot was declined, and with 8.8 GB it passed the promised five minutes.

| Cause | Fix | Gain by itself |
|---|---|---|
| `union` merged all spans so far with each new batch | It sorts once. | 23 s became 0.035 s for 470,000 spans, on busy cores. |
| The limit of 64 GB counted blocks of 16 pages, so 4 GB could reach it | It counts pages, and there may be four times as many blocks. | The job of 4.2 GB is saved. |
| The five minutes covered the engine, and not the search for pages | That search is given up four minutes after the dump began. | Only a test has reached that. |

The job of 4.2 GB now pauses for 3.7 to 4.4 s, and came back with every page right. That of 8.8 GB was not run again.

**Still slow.** With three hosts on four cores, `save` took 43 s, and the restore's last step 29 s. Each page is a block, a run and a message of its own.

| Option | Why not |
|---|---|
| A block for every page of 64 GB | A manifest could take 640 MB, and any peer may send one. 16 GB, however scattered, covers a desktop. |
| Pack the pages side by side | A new page would move all later ones, which deltas find by their places. It needs a new format too. |

**The job of 8.8 GB, again.** It ran once on three hosts that shared two cores, with 8 bytes of data in each page. Three pauses took 6.4 to 8.4 s, and a save about 30 s. Its state was 118 MB, and a delta 79 MB though it had written nothing there.
It started on another host 10 s after its own was killed. After a later restore every page was right. Nothing was tried to make it quicker.

**That delta is the manifest.** Each of the 2.15 million pages is a block, and has a name of 34 bytes, which does not compress: 73 MB, and the rest is their positions. A manifest over 12 MiB is [sent whole](../copy-store.md), since zstd needs its base in memory as a dictionary. Such a manifest, offered against itself, took 78.8 MB, and one of 320,000 blocks took 1,234 bytes.
Any job with over 330,000 blocks pays that, which for dense memory is 21 GB and 0.06% of it. To compress it piece by piece against its base would end that, but needs a new kind of offer. That was not built.

**Cost.** A manifest may take 224 MB, and not 64. A host of 0.5.1 refuses a copy with more blocks than it could have saved.

**Tests.** `tests/snapshot/test_scattered_pages.py`.

**No test.** What is left is a time, for a job of several GB.
