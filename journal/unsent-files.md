# A Snakemake job's path, and the files that it is not sent

## The problem

A job's folder was `/work`, so `realpath` wrote paths that meant nothing at home ([7612](bugs/7612-absolute-paths-in-outputs.md)), and the plugin rewrote paths inside pickled values to make up for it.
An unsent file was a hole that could not be read. A tool that skips what it cannot read went on with its defaults, and succeeded ([5606](bugs/5606-tool-ignores-unsent-settings.md)).

## The path

| Option | Verdict |
|---|---|
| A second mount beside `/work` | Four lines in a trial. But each file then has two names, a rename between them fails, and the snapshot's walk takes the second for a tree that never changes. |
| A link at home's path | `realpath` sees through it. |
| One mount, in place of `/work` | Chosen, as the spec's `workdir`. Each guard has one prefix, which is now a value. |

Hosts offer the field as a feature, so an old one never gets such a job. The path may lie in `/tmp`, which the job can change, so a link on the way there is refused before bubblewrap could follow it.

A wrong guess: that a link at `/work` would do for the engine's search for watched files. `nftw` drops the trailing slash and does not follow it, so such snapshots were declined. The engine now reads the path from a link of the sandbox's.

At first the plugin's directory was the lowest folder that held all of a rule's files. It now has [several mounts](#links).

## The watch

| Option | Verdict |
|---|---|
| Unreadable placeholders | A refused `open` leaves no event and no time. |
| Access times | `cp` of a hole reads nothing. |
| inotify in the job | Every snapshot was declined, as a capture opens the files too. |
| Process 1 answers each `open`, through seccomp | Every open of every file would wait for Python. Not built. |
| fanotify, which tells the agent's opens from the job's | It merges events, so "read, then overwritten" looks like "overwritten, then read". Not built. |
| inotify in the agent, on each placeholder | Chosen. A job that keeps to its own files causes no event. |

- **The host's own opens.** Only a capture opens a file that is all hole. The watch is read to its end once the job is frozen, and is deaf until it resumes. If the job was not held all that time, or the queue overflowed, the instance is lost and goes back to its last snapshot. No snapshot follows a use.
- **Restores.** A placeholder is known by the nanoseconds of its time, which travel with it through renames. One that loses them, as by `utime`, counts as used.
- **Overwriting is no use,** or a workflow would fail on every `Rplots.pdf` that a local run had left. But `>` and `>>` both give an open and then a change. So a placeholder is setuid: a truncation clears that bit and changes the size in one event, and a write takes two. A file that still has a hole afterwards was only resized, and counts as used.
- **Many files.** A user has some 60,000 watches for 8 GB. Past 5,000 in a job ([now half of them](bugs/10223-rule-beside-many-files.md)), files are watched through their folders. That hears no open through a hard link in another folder, so the host also compares those files' change times. It still misses one that the job then deletes, or whose mode it changes.
- **Links and moves** open nothing. The plugin looks for them when the rule ends.

This replaced the guesses from holes and access times about what had been appended, torn or read.

## What users gain and lose

One workflow of 25 rules ran on a pool of three hosts, with the plugin before and after, and each output was compared with the command's at home. The rules were written to meet the placeholders, and hide each name in a variable, so they are no sample of users' rules.

| Rules | Count | Before | After |
|---|---|---|---|
| `ls`, `find`, `glob`, sizes, a rename over a file, a deletion | 6 | Right | Right |
| `realpath`, `test -r` | 2 | Wrong | Right |
| An absolute label, a look for its index, an overwrite that is read back | 3 | Loud | Right |
| A read whose failure is passed over: `cat`, `configparser`, `awk`, Perl, `grep -r`, `cp`, `tar`, `.`, a hidden folder | 9 | Wrong | Loud |
| **An append to an undeclared file, a `touch` of one, a read that makes no difference** | 3 | Right | **Loud** |
| A placeholder's mode, and a file in a folder too large to list | 2 | Wrong | Wrong |

So wrong answers fell from 13 to 2, and three kinds of rule that worked now need a declaration. The run took 74 s before and 84 s after, once each. Both shared four cores with another pool, and the new plugin ran first, on hosts that lacked the software.

Two jobs with 30,000 placeholders each were held and released on a real pool. One gave home's path and count. The other was restored on another host, opened a placeholder there, and failed by its name.

## Every name, or a refusal

The first version listed 5,000 names beyond the folders that a rule was seen to use, and never `.git`. Opening a name that is absent leaves no event, so `git describe || echo unknown` succeeded with `unknown`.

| Option | Verdict |
|---|---|
| Fail any use of a folder that was not listed | inotify has no event for a lookup. Not built. |
| A link in the folder's place, watched by its access time | `stat` follows it too, and `noatime` hides it. Not built. |
| List everything, and refuse past 100,000 names | Chosen. The error names the largest folder, and `--tidepool-hide` is the user's word that rules declare what they use there. |

A workflow of one empty rule took 9.4 s in an empty project, 15.3 s beside 20,000 files and 25.4 s beside 90,000, once each, on four cores that another check shared. Each job pays that, and `--tidepool-hide` avoids it. A rule that runs `git` and ignores the answer was right, and now needs `.git` as an input.

The same tests, of 38 new workflows, found that `find .` failed: Snakemake's own look for `.snakemake` had left a folder that could not be listed. They also found [a wait of 20 s](bugs/9502-our-descriptor-taken-for-a-script.md).

## Links

An input was sent with its links followed, so `realpath` gave another answer than at home ([9501](bugs/9501-snakemake-inputs-lose-their-links.md)).

| Option | Verdict |
|---|---|
| Raise the one mount to hold the target | `data -> /scratch/x` shares only `/` with a project in `/home`. |
| A link to a hidden folder, and a search of the outputs for its name | Not built. It misses a compressed output, and fails a tool that only records its reference's path. |
| More mounts, from a hidden folder of the first | Not built. Each file has two names, and links among the results need translating. |
| The directory stands for `/`, and the spec's `folders` are mounted from it | Chosen. A file has one name, and a relative link means the same at home. |

A mount is the second level of a path, such as `/home/ada`, so that an image keeps its `/opt` and `/home`. A link above the mounts, such as `/scratch -> /mnt/nfs`, is made at each start.
A bundle puts a copy in place of an outward link, so a folder with links is sent name by name, and the host makes the links.
This deleted the mending of links in outputs and the refusal of changes behind a link. It also ended the rule that a job's files must share a folder.

## Outside the project

A look for an absent name leaves no event, and placeholders cannot cover a disk ([9500](bugs/9500-a-tool-ignores-a-file-outside-the-project.md)).

| Option | Verdict |
|---|---|
| BPF at the system calls' tracepoints notes each failed look, and home checks the paths | Not built. The helpers that read a path are only for programs under the GPL, which ours are not. Hosts without BPF could not run a workflow. It alone would name the very file. |
| seccomp hands each look to process 1 | Not built. Each waits for Python, and a signal can then fail a `stat` with EINTR. |
| FUSE around the project | Not built. It sees one name at a time, so it too would name only a folder, and it needs `/dev/fuse`. |
| A link in each unlisted folder's place, watched by its access time | Chosen. It needs no rights, and costs a running job nothing. |

Above, that link was turned down because of `noatime`. The answer is a second link, the wire, on a tmpfs of the sandbox's own. Captures and `ls -l` read only the first link.
A stamp cannot overflow as a queue can. The host trips one wire itself, to prove that stamps are kept. It checks at each look at the limits, before each snapshot and at the end, so no state has to travel.

`find`, `tar` and `grep -r` follow no link. So a folder with wires also holds a decoy: an empty tmpfs, whose access time tells that it was listed. The first decoy was a folder that could not be read, but a script may ignore that error.
A wrong guess: that a restore would leave decoys alone. Read-only folders are then listed from the snapshot's records, which stamps nothing, so `find /mnt` passed. Decoys are now left out of those records.
A second: that an editable package's folder could be listed like any other. Snakemake seeks plugins in each folder of Python's path, which tripped a wire in every job. Such a folder is now left out as software is, or listed whole if the rule's files are in it.

| Cost, on four cores of a busy machine | Before | After |
|---|---|---|
| A workflow of one empty rule, three times each in turn | 9.3, 9.3, 10.8 s | 9.2, 9.6, 10.4 s |
| Its layout at home, with 49 wires and 9 decoys | | 25 ms |
| A sandbox's life with no wires, and with 400 wires, 400 links and 200 decoys | 0.09 to 0.29 s | 0.34 to 0.38 s |

On a pool of three hosts that did not run as root, two jobs were held, saved and restored. One went on writing through `data -> /dev/shm/…` and gave home's `realpath`. The other then read a path from a sample sheet, and failed by its folder's name.
An R script, a Python script that looks upwards for settings, `git status`, `bash -l`, Perl, `tar` and `find .` all passed. No conda environment was tried.

## Scratch and the system

A job's `/tmp`, `/etc` and `/usr` were its own, and a hidden folder was empty, so a tool could still go on without a file there.

| Where | Option | Verdict |
|---|---|---|
| Scratch | A wire for each name | Cheap, but `>` and `mkdir -p` follow a link, so a rule could not reuse a name that a local run had left. |
| | A placeholder for each | A busy `/tmp` would slow or refuse every job. |
| | Placeholders for the 1,000 newest files, the smallest folders and what the rule names, and wires for the rest | Chosen. What the user cannot read is left out. |
| System | Wire what the host lacks | Not enough. A job has little of its host's `/etc`, and on one machine the host lacks nothing. |
| | Wire what no package owns | Here that is 81 names in `/etc`, with `nsswitch.conf` and `ld.so.cache`, which nearly every program reads. |
| | Send small files | Not built. `pip.conf` may hold a token. |
| | Wire what no package owns or names in its scripts, but for a list of what installers write | Chosen. It leaves 3 of those 81, and takes 0.4 s once for a workflow. |
| Hidden, or only to be entered | A wire | Chosen. |

What the host or the image has installed at the same path stays, as for any program. So do `/usr/bin`, `/usr/lib`, and the inside of a package's folder. Only dpkg's records were tried, and not those of rpm or pacman.
A job can replace a wire, and process 1 loads code from system folders. So a link there ends in a name of 256 bytes, which no file can have.
A search of `/dev/shm` would pass for a cleaner's with a host on the same machine, so that host's folders are wired unread.

One empty rule took 9.4 s, 9.4 s with 12 names added to the system's folders, and 10.4 s with 20,000 files in `/tmp` too, once each, on a busy machine. Rules of Python, R, Perl, `sort`, `git` and `gcc` passed there.

A wrong guess: that only a rule looks for programs. With `conda` in home's `/usr/local/bin`, every job failed, since Snakemake seeks it for its banner.

## Mounts in place of links

A link and a decoy are not what home has. `ls -A` showed the decoy, and `lstat`, `find DIR`, `du DIR` and `cp -r DIR` saw a link and succeeded. Both are gone, with the shared wires and the 256-byte names.

| Option | Verdict |
|---|---|
| Fail any listing of a folder that has wires | Not built. `du DIR` would still be wrong, and Python lists its own folder. |
| A real empty folder, watched by its access time | A look for a name in it stamps nothing. |
| An empty mount, marked with `umount2(MNT_EXPIRE)` | Chosen. Any walk that ends in it clears the mark, and a listing of its parent is right. |

A second call unmounts a wire that still has its mark, so the host checks only while the job is still: at each snapshot, and at the end. A brief child of the agent does it in the sandbox's namespace, so process 1 keeps no capability.
Each is bound from one devpts, which `df` passes over. The folder beneath is known by its time, as a placeholder is, so it follows renames and restores. Scratch's loose files are now all placeholders, which cost less than mounts.

The host's own searches leave wires out, and are never forgiven afterwards: a dump that fails lets the job go on at once, and its looks would be forgiven too. That took changes to the walk for identities, the engine's search for watched files, and a restored job's listings, which looked at each name.

A wrong guess: that only a look clears the mark. One snapshot in 96 failed a job that had done nothing. If any mount on the machine changes just as the check's own walk arrives, the kernel drops its reference, which clears the mark, and walks again. That second walk also clears the mark of a mount that it only passes. So the check goes by way of one, and a doubt loses the instance rather than failing the job ([9503](bugs/9503-mounts-spoil-a-check.md)). An agent's checks take turns.

| Real, on a machine at a load of 38 with many sandboxes | Untouched wires | In doubt | Taken for a look | Looks missed |
|---|---|---|---|---|
| One check at a time | 18,816 | 3 | 0 | 0 of 384 |
| Three at once | 34,545 | 67 | 0 | 0 of 705 |

| Wires, once each on that machine | 0 | 1 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|
| A start | 0.26 s | 0.16 s | 0.15 s | 0.36 s | 2.1 s |
| A snapshot | 0.16 s | 0.13 s | 0.20 s | 0.71 s | 18 s |

An empty project there had 84. Past 10,000, a rule is refused. Threads might shorten the check, if its time is the kernel's wait after each unmount, but they would spoil each other's walks.

## Folders that cannot be listed

A folder such as a `/home` of mode 711 cannot be a wire if the rule's files lie below it, since the job must pass through. Nothing at home knows its other names.
For a while this stood as a limit. Snakemake 9.27 with `cluster-generic` and `--shared-fs-usage none` has it too: a rule that read a neighbour's file wrote `own` at home, and succeeded with `default` on a node.

Home cannot list those names, but it can test any one. So the job must report the names that it sought, and not only that it sought one: `git` and many others look for `/home/.git`.

| Option | Verdict |
|---|---|
| Refuse such rules | It would stop everyone whose `/home` has that mode. |
| Guess the names from `passwd`, and check their number against the folder's link count | Not built. It says nothing of plain files, and a directory service may not give its users. |
| Mark the folder to expire | Not built. It gives no name, and `realpath` clears the mark. |
| BPF or seccomp at each look | [Turned down before](#outside-the-project). |
| A FUSE mount on that folder alone, with the job's folders mounted on it | Chosen, as a *cover*. Only an unknown name reaches the server, and only once, as the kernel keeps each answer. |

The spec's `unlisted` names such folders, and each that the job needs in one is a mount of its own. A small child of the agent mounts the covers, moves those mounts onto them, and serves.
At each snapshot and at the end, the agent adds the names to a file in the job's directory, outside the job's sight. So they travel with it. The plugin fails the rule if one exists at home. The pool's own status is a success, since only home can tell.

- **Who mounts.** FUSE lets in only the mounter's user, or with `allow_other` its user namespace. The agent itself must pass through, to search for FIFOs. So root mounts as itself, and any other agent as the job's user.
- **Why not the wires too.** It would end [9503](bugs/9503-mounts-spoil-a-check.md), and the check's time. But every workflow would then need `/dev/fuse`, which containers and machines without udev deny to an ordinary user.
- **Cost.** Such a rule needs a host with `/dev/fuse`, and is refused at once if the pool has none. It is refused too if `/`, `/var` or a scratch folder cannot be listed. No file can be renamed from one mount to another.

## Tried with new programs

Someone who had not written the wires ran 30 rules at home and on pools of three hosts that were not root's: R, Java, `git`, `make`, Perl, `du`, `unshare` and the shell's globs. Most jobs were held, saved and restored once or twice. One lost its host, and one's host rebooted.
Half ran below a `/home` and a `/home/bob` that could not be listed. Thirteen gave home's bytes, and 17 failed and named a path. None succeeded with another answer.
Of those 17, three would have been right: `ls -d /home/*`, and two uses of `git` that read `.git` and made nothing of it. Reading the code found that a desktop's network shares, in `/run/user`, had no wires. They now have.

## Left

- A wire fails a job that only tests for its folder, runs `ls -l` beside it, or looks there for a name which home lacks too. The failure waits for the next snapshot.
- A rule fails if it appends to a file that home has in scratch, or writes through a wire there. It cannot remove a folder of scratch in which it names one of home's files, as that is a mount.
- A job learns the names in scratch, in the folders above its files, and in each folder of `/`.
- `tidepool ls` starts at `/`. If a project lies in a scratch folder, it shows nothing else of that folder.
- An absolute link among the outputs comes home as a relative one to the same file.
- A snapshot finds a file that the job watches with inotify only in the project's mount or in scratch. For any other it is declined.
- A placeholder's mode has the setuid bit, and the fraction of its time is not home's.
- No job can have a file that really lies directly in `/tmp` or `/`, or under `/usr` or `/etc`, even through a link. Such a rule fails at once, and says why.
- The watch ran only on Linux 7.3, on ext4 and tmpfs. The order of a truncation's events was reasoned for older kernels, and not run.
