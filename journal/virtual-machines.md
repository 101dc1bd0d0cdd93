# Virtual machines

A process job must save its own state. A VM lifts that, at the price of checkpointing memory. Figures are from a
32-core AMD EPYC VM that other work kept at a load of 60 to 130, with QEMU 7.2 under emulation. KVM was not tried.

## Who drives QEMU
| Option | Verdict |
|---|---|
| The agent speaks QMP to a sandboxed QEMU | Not built. It needs a second copy of all that tells a shutdown from a failure, and the agent would parse what a guest wrote. |
| A monitor inside the sandbox, which offers safe points as any job does | Chosen. Freezing, limits, output and rule 12 are the process runtime's, and the VM's `Sandbox` only translates the outcome. |

The price is that the monitor runs at idle priority, so on a busy host its part of the pause is slow.

## What was learnt before building it
Throwaway trials, with one guest that wrote numbered lines as fast as it could:

| Tried | Result |
|---|---|
| Memory in a shared file, and a migration with `x-ignore-shared` | 427 KB of device state at any size of memory, saved in 4.6 ms. 40 restores in a row were byte-exact. |
| Output on a socket | With a slow reader, a save reported success and could not be loaded: QEMU finished a write to the guest's ring after the devices were saved. No hash can catch that. So QEMU writes to files, and the monitor passes them on. |
| The host's `/usr` over 9p or virtiofs | Both mount, and both forbid migration. Hence images. |
| No free-page reporting | Freed memory stayed in the file: 388 MB in use, against 150 MB with it. |

## Files in and out
| Option | Verdict |
|---|---|
| `mke2fs -d` and `debugfs` on the host | Not tried. A hostile file system would be parsed by tools on every desktop, and unchanged inputs must come back with their links and nanoseconds, or they count as results. |
| A tar file on a drive of its own, packed and unpacked at both ends | Chosen. The drive is among the state, so a checkpoint is good at any moment, even during the boot or the packing. |

A guest that is cut short has packed nothing. Packing in `kill` would keep an owner waiting, so a second guest
boots on the disk afterwards. The drive is 8 times the limit and the monitor counts its blocks: with a drive of the
exact size the job would fail on a full disk, where a process job is held and can be released with more.

## Flavours
A record could have been bound at the first claim, which would let a queued job take any host. But every index of
the queue and the hosts is keyed by the spec, and an array would be spread over flavours of very different speeds. So
the broker binds the spec at admission, and `Offer.suits` does the rest. The cost is that a queued job ignores free
hosts of other flavours. The machine type is QEMU's newest, so it changes with QEMU's version: that forbids moves that
might work, since none across versions has been tried.

## KVM by default
It was opt-in at first, because it gives hostile code a large interface to the owner's kernel. But a default that is several
times slower wastes most of what is lent, so an owner now opts out. No guest has run under KVM, so each way to fail has a way back.

| Risk | Options | Chosen |
|---|---|---|
| KVM opens but does not work | `-accel kvm -accel tcg` falls back unseen, so a checkpoint would have the wrong flavour. The old trial quit before any guest instruction. | The firmware must run as far as "No bootable device". |
| It fails later | QEMU stops the guest and lives on, so the job hung. | The monitor asks for the run state at every look, and reports the host's fault. |
| Nowhere to resume | One CPU model under both accelerators might migrate, but that cannot be tried here. | KVM only if two labs and half as many hosts offer it. A job whose KVM hosts all go still waits. |

Local pools stay emulated, since hundreds of hosts would each run the trial.

### A trial that saves and restores
Reaching the firmware says nothing of checkpoints. A host has no image when it starts, so the trial guest is some sixty instructions. Its output depends on a
general register, a vector register, a megabyte of memory and the APIC's timer. It goes through a job's own monitor, freeze and restore in about 1.5 s.
One zeroed page, or a lost `devices` file, fails it.

`python -m drills.desktop kvm` runs it under `kvm_amd` in an emulated Debian 13 (Linux 6.12, QEMU 10.0), as the service's user:

| CPU model | Result |
|---|---|
| `EPYC`, the real one | Refused for features that no emulated processor has. The host fell back, and `doctor` said why. |
| Nehalem with AVX | A triple fault. I first blamed the loader's GDT, then CPUID's level. It is the emulator: XCR0 reads 7 after `xsetbv`, and 1 after the next exit to KVM. The trial rightly refused KVM. |
| Nehalem | Saved, restored and exact, and KVM was offered. |

The scene goes on to kill the hosts of a Linux guest under KVM. That part has not been run to its end. Three more tries:

| Try | Result |
|---|---|
| 1 | The host's service did not start: systemd passes `%%` in a mount's options on as it is. Mended. |
| 2 | The trial was exact. Then two Python processes died in numpy's `argsort`, at a gather of AVX2 whose index is `ymm4`. We take that for a fault of the outer QEMU 7.2, and the drill now has no AVX2. Emulated jobs never had it. |
| 3 | At a load average of 88 on 32 cores, the trial guest did not resume within its 60 s, and the host fell back to emulation. We do not know whether it was slow or stuck. |

## Software and data
9p cannot be migrated while it is mounted, and a drive that each host builds for itself may differ in its bytes under a guest's cache. So the submitter makes
one squashfs for each, which travels as `data`. Old images have no mount points, so the guest's init binds the image into a new root.

## Read against QEMU's documentation
| It says | We had | Now |
|---|---|---|
| `internal-error` and `io-error` are run states, not exits | Only exits were noticed | The state is checked, also before each save |
| Only a full disk stops the guest by default | A host's bad sector would have failed the job | `werror=stop,rerror=stop` |
| `fd:` is deprecated for files from 9.1, and `file:` needs 8.2 | A file | A socket, which all versions take |

The guide to CPU models advises flags such as `spec-ctrl`, which protect a guest's processes from each other. They were left out:
a guest runs one job, and each flag excludes hosts.

## Long pauses
Timing the steps showed three causes. A first capture had no head start ([the pause](pause.md)). On a busy disk, pauses of
0.8 and 2.9 s had only 20 to 70 ms in the agent; the suspects were emptying the devices' file and punching holes in the output,
and both have left the pause. And on a machine with more busy threads than cores, about 400 ms passed before the capture began,
presumably because threads at idle priority must get a core in order to stop. That one remains.

## Images
An image is a folder that is large, shared and read-only, which is also what a process job's own software is. So there
is one mechanism, a second bundle on the spec. The pool's default is one administrator's upload with a mark on it, which
jobs of any user may name.

Holders fetch it from the runner after the first save, at the lowest rank on the links. Sending it inside the first copy's
transfer would have needed no new message, but would have delayed the first save by a third or more.

mmdebstrap builds it, because unpacking packages by hand skips their scripts, and those choose a BLAS and compile
Python's library. The guest's init is not in the image: the host sends it at the first boot, so images do not age with
Tidepool. It is Python and not shell, which costs a start-up under emulation but tells a signal from an exit code and can
answer safe points.

## Guesses that were wrong
- *A guest out of memory kills something.* With 256 MB and no swap, `tail /dev/zero` ran for over 200 s of CPU with no
  kill, presumably dropping and rereading code. Init now locks itself in memory, and ends the job after 5 s with under 8 MB
  available. Writing and reading 600 MB of files in the same guest does not set that off.
- *A guest's state is what its program uses.* A script that takes 360 MB on the host grew to 816 MB, with deltas of 8 MB
  every 10 s, and stopped at twice its size: the pace of the kernel copying it into huge pages. With huge pages only on
  request, a script with 15% more data stays at 528 MB, and its deltas are 2 MB.
- *The agent's figure is the pause.* In one run its median was 82 ms, and the monitor's, from `stop` to `cont`, 145 ms.
  The benchmark reports the monitor's.
