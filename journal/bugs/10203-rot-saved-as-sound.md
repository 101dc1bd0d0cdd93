# 10203: rot was saved as sound in files whose content the host knew

State: fixed.

**Found by** independent testing of disks, which changed blocks beneath an ext4. Wrong lines were committed, and the rot came back with every later restore.

**Causes and fixes.**

| Unwatched | Because | Now |
|---|---|---|
| Every file, from a restore to the next save | The watch began empty | It takes the manifest's content, with each file's stamp just before the job runs |
| A small file that read as zeros, or a file of zeros | Files with no blocks were dropped, to spare the second names of a linked file | All names of one stamp are added up |
| An open file with no name, and the host's libraries | They are virtual files | Each that lies on a disk has a stamp. The engine shows the agent a deleted file as it makes it again. |
| A file written within a second before the last save | A later write might have got the same stamp | The margin is the kernel's own tick, or a second where stamps have no finer part |
| Blocks that had changed places | A file's content was a plain sum | Each block is weighted by its position |

An agent that is root gave a restored directory to the job's user just before the start, which stamped every file anew. It now does so during the restore.

**Weighed.** Taking a renamed file for unchanged if its inode, size and modification time are the same. `tar` or `cp -p` into a reused inode looks just so, and a sound job would be sent back on every host. So a rename counts as a change.

**Cost.** A restore looks at each file once more: 1 ms for 100 files and 0.46 s for 100,000, in single runs. It may then wait for one tick, of up to 10 ms.

**Tests.** `tests/checkpoint/test_rot_in_jobs_files.py`, and `test_so_does_rot_between_a_restore_and_the_next_save` in `tests/acceptance/test_file_systems.py`.
