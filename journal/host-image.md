# A ready-made host

A rollout found that few of a campus's desktops could host: most run Windows, many run a Linux that is too old, and labs are erased at night. So `image host` builds a Debian that lends itself.
All figures here are emulated, on one core of a busy machine.

## One system for three formats

| Option | Why, or why not |
|---|---|
| An installed Debian on a writable disk, and a live system for the network | Two systems to keep right. A disk that has booted once has a `machine-id` and a key, which clones then share. |
| Debian's `live-boot`, with an overlay | Jobs' libraries would be on overlayfs, where a mapping and `stat` disagree about a file's device. Not tried. |
| **A read-only `/usr` from squashfs, the rest copied to memory, and one partition for the host's folder** | Every boot is a first boot but for that folder, so an erased host takes the same path as any other. |

It reuses the builder of jobs' images (`bootstrap`, and `initrd.sh`) and installs the ordinary package, whose `tidepool-join.service` [already joined as a machine booted](one-package.md). Nothing in the pool knows of the image.
A build takes 80 s, and the qcow2 is 213 MB. The disk boots by GRUB on a BIOS, and by Debian's signed shim under Secure Boot, which Hyper-V has on. The loaders are put together inside the new system, so the builder needs no root and no loop device.

## The token

| Option | Why, or why not |
|---|---|
| The kernel's command line | Every job can read it. |
| A file in the system | A renewal would be a new build. |
| A second disk | One more file to lose on each of 4,000 desktops |
| **A cpio archive: a second initrd, or a partition of 1 MB** | `qemu-io` rewrites it in a copy of the disk, which then takes the old one's place. That took 0.3 to 1.6 s. |

## Names

An unattended join tries the hostname, and adds a tag of 24 bits if that is taken. The image's hostname is its lab and 32 bits of its hardware, so the first machine is no different from the rest.

Reading that path showed a fault: a name with the machine's own tag replaced its holder without comparing hardware. Among 100 clones of one name, two share a tag in one lab of 3,000, and would push each other out whenever one was off. The hardware is now compared whenever the pool has it.

Virtual machines are the hard case, since theirs is made up:

| Machine | What tells it apart |
|---|---|
| QEMU by hand | Nothing: no UUID, and the same MAC address everywhere. It takes a random name, so it replaces nobody, and leaves a dead name behind when erased. |
| QEMU by our script | A UUID made from the desktop's own numbers |
| Hyper-V in a cloned Windows | The guest's UUID is cloned too. The script sets a MAC address from the desktop's numbers at each start, and cards on Hyper-V's bus now count as built in. |

## The channel

| Option | Why, or why not |
|---|---|
| A port on the guest's network | Any local user or neighbour could write to it, and it differs behind each NAT. |
| QEMU's guest agent, and Hyper-V's key-value pairs | Two channels, with a daemon for each |
| `idle_command`, reading a file | 3 s late, with a second minute of settling |
| Pause or save the guest | Its jobs would be stuck in it, and its copies out of reach. |
| **The second serial port** | Both have one, and only the desktop's administrator reaches it. Silence means in use. |

The listener is 40 lines of bash that do what `host reclaim` does, so the agent did not change. The desktop's side is bash too, since the desktops that need it have no Python of ours.

Memory comes back in two ways. Once its jobs have gone the guest drops its cache, and the balloon device reports the free pages. But the desktop does not depend on the guest: short of memory, it ends it, which the pool takes as a power cut.
The first form gave the guest a fixed five eighths. A guest's cache fills whatever it has, so beside a large locked session it would have been ended again and again. It now gets what is to spare at each start.
On Hyper-V, dynamic memory leaves a guest 20% more than it uses, which our agent would take for a machine that is about to swap. So the script raises that while the guest is lent. That follows Microsoft's manual, and has never been run.

## Runs of `drills.host_image`

An emulated machine took two to five minutes from power to ready.

| Scene | What it showed | Earlier runs |
|---|---|---|
| `power` | Two jobs went from a native host to a guest and a netbooted host, which lost power. Both ended exactly on the native one. | |
| `erased` | An expired token did not join. Erased twice, the host took its name again, and its job was stranded until another holder returned. Another machine got its own name. | **`status` still listed the erased host's copy,** as in touch, since the record keeps its holders when none is left. It now leaves out one that was replaced since the save, unless another could have refilled it. One run mixed two commits' formats of packs. |
| `owner` | The pool knew of the return in 0.8 to 1.1 s. A guest of 1,231 or 1,417 MB gave back a job's 500 MB in 13 to 22 s, and kept 274 to 285 MB. Short of memory, the desktop had it all in 0.2 to 0.5 s. | Twice **`history` charged 8 to 9 s of unsaved work** to a job that had stood still since the reclaim: the length of its last capture. It now goes by the host's count. The first guest kept about 560 MB, when it reported only free runs of 2 MB, and not of 32 KB. |
| `strangers` | The VHDX booted under Secure Boot. It and a diskless PC with the same numbers did not replace each other. | |
| `upgrade` | With a default container, a job that was saved on Debian 12 ended exactly on 13. | |
| `unit` | Under a real systemd and logind, `lend` ran a stand-in for QEMU as its own user, and heard a login and a locker. | |

**The native host is emulated too.** The real CPU has AVX-512, which QEMU does not emulate, and [no snapshot moves between the two](snapshot-platforms.md#cpus). It is a stock Debian 12 with the package. The servers and the other holders run on the real machine.

**Not tried:** KVM, real firmware or network cards, iPXE under UEFI, Windows, and QEMU itself under `lend`'s unit. The image has no non-free firmware.

## Other desktops

**Locked screens (9401).** Plasma sets logind's `LockedHint`, which now counts as idle. That was not enough for LXQt: it recommends xscreensaver or i3lock, and Debian 12's xscreensaver never calls `SetLockedHint`. Each such locker has a process that lives only while the screen is covered,
so that counts too, for a user with one screen. Letting `idle_command` override logind was the other way, but it would also override a person on SSH. No real Plasma or LXQt was run.

**AppArmor (9405).** Since 25.04 Ubuntu ships a profile for `/usr/bin/bwrap` that denies its children every capability. It attaches at the `exec`, so our command's own profile does not help. The package now copies the system's bubblewrap to a path that only our profile matches, and again whenever that is updated.
Shipping our own build would have made its security fixes ours. `doctor` had two remedies, of which the first caused the need for the second. It has one.

On an emulated Debian 13 with that profile loaded, the package took and restored snapshots. Debian's kernel lacks Ubuntu's switch that restricts user namespaces, so that half is untried.

**Python 3.14.** The package has its libraries. conda-forge's build stood in for `/usr/bin/python3`, with four functions and some constants added that it lacks and Debian's have. Of 68 tests of snapshots and local pools, 67 passed.
The other times a wait across a restore, and that build waits by the wall clock, since it has no `sem_clockwait`. The package itself was not installed under 3.14.

**A default container (6404, 2301)** is now a step of setting up, and `doctor` warns without one. Both bugs stay open for jobs outside a container, and for CPU classes.
