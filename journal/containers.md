# Containers

A job saw its host's `/usr`. In a trial as a new user, one host with another release failed 146 of 200 tasks, and an unpacked Debian 13 given as `software`
broke even `sh`. A snapshot was also bound to its OS release. Times below come from a 32-core machine at a load of 70 to 100. Options without a figure were
judged and not built.

## Where an image is unpacked

| Option | Verdict |
|---|---|
| Hosts mount it, or run Apptainer or Podman | It needs privilege or FUSE, has 4,000 desktops parse a hostile file system, and nests namespaces that snapshots cannot save. |
| Our own code applies the layers | Whiteouts and links are where unpackers have gone wrong. |
| **The client runs skopeo and umoci, or unsquashfs, and sends an ordinary bundle** | Quotas, sharing between peers, prefetching and checks for rot already exist. A bundle cannot express a device, a setuid bit or a path out of its root. |

The client keeps the bundle's blobs, by the image's hash, and not the tree. For a minimal Debian 13 the first submission took 6.5 to 7.3 s, and a repeat 0.7 to 1.6 s.
A tag is looked up each time, and pulled by its digest. Folders that no layer names get the time 0, or each unpacking would give another bundle.
What an image may unpack to [was at first unlimited](bugs/2842-image-unpacks-without-end.md).

A SIF file's variables are shell scripts. Running them on the client would run the image's code there, and parsing them would be a guess. The image's
own shell runs them in the sandbox, before the command.

## Who is process 1

It is the host's Python, and an image may have no Python, or musl.

| Option | Verdict |
|---|---|
| Show the host's `/usr` at a side path, and start Python through its loader | The loader would still obey the image's `/etc/ld.so.preload`, in a process with capabilities. |
| `chroot` only the job | Every path that process 1 and CRIU read from `/proc` would need translating. |
| **Start on the host's files, load everything, then `pivot_root`** | The rest of the sandbox is unchanged. |

After the pivot, any code that is loaded by a path would be the image's. There were five ways: `os.execvpe` imports `warnings`; a codec is imported on first use; glibc loads
`libgcc_s` to end a thread; CRIU loads plugins from `/usr/lib/criu`; and it seeks `sh` and `iptables` on a `PATH` that was `/nowhere`, which an image can supply.
The first three are loaded beforehand and importing is then switched off. The last two point into `/proc/sys`. A missing folder will not do: CRIU then refuses to dump.

## Mount points

Mounting the image whole and ours on top needs mount points in it, which may be links. Adding them on the client would tie stored bundles to one release's list.
Instead `/`, `/etc` and `/var` are made afresh, and the image's other entries in them are mounted one by one. Debian 13 with Python makes 91 mounts in all.
Running `true` took 162 and 210 ms against 132 and 148 ms without a container (medians of nine, alternating; the worst were 2,391 and 242 ms).
The limit of 1,000 entries is there so that an image fails its job, and cannot make bubblewrap fail and get the host blamed.

## What was seen

- `python -m drills.containers --seed 1`, on three Debian 12 hosts: 19 busy hosts and 10 leaders killed, 18 resumes among six jobs in five formats, and every answer right. Seed 2 gave the same with 17, 8 and 15.
- Seed 575963, with Python in the image and on three shared cores: 27 hosts and 14 leaders killed, 26 resumes, and every answer right. Trying that image first found [2840](bugs/2840-second-check-of-a-hard-link.md).
- A SIF file from Apptainer 1.4.5 passed `check`, with the variables of both its Docker base and its `%environment`. The tests write their own SIF header.
- With 239 existing tests of sandboxes moved into a Debian 13 image, 233 passed. The other six expect the host's files, such as `git` and `rsync`.
- A musl program was moved from Debian 12's `/usr`, to Debian 13's, and back, on one kernel. That found [2540](bugs/2540-restores-hang-under-newer-python.md), which hosts that only claimed another release had hidden.
- Skopeo 1.9 failed on a gzipped Docker archive with "unexpected EOF", so the client decompresses it first.
