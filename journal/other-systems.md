# The client on macOS and Windows

## The problem

Researchers' laptops mostly do not run Linux. Without `os.O_PATH`, as on macOS, `submit -i` and `fetch` ended in a traceback (9301). On Windows even `--version` did.
The cause on Windows is deeper than a few names: packing and unpacking walk a tree by descriptors of directories, so that a hostile tree cannot lead them through a link, and Windows's Python has none.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require WSL | It asks for an administrator's rights on a managed laptop. |
| A second packer and unpacker by paths | Resuming, twins by case and "no file is lost unasked" would be written twice. |
| Real handles through `NtCreateFile` | Exact, but several hundred lines of `ctypes` that no real Windows was at hand to check. |
| Give the same code another `os` | Chosen. `files/windows.py` keeps a path for each descriptor. On Linux `disk` is `os` itself, so hosts are unchanged. |

A path can be redirected between two calls, but unpacking on Windows makes no links, so a job's results cannot do that.
A job can name a file `..\evil`, `a:b` or `nul`. These are refused by name, through the path that already served FAT disks, and the rest is fetched.

## What was run

conda-forge's Python 3.11 for Windows, under Wine 8.0, against a running pool: `--version`, `--help`, `submit` with files, folders, backslashes, a job file, a table, `data` and `software`, then `wait`, `logs`, `status`, `fetch` twice, and an `Executor` with a module of the user's.
A 20 MB result, and an input with CR LF and Ctrl-Z, kept their bytes. It found three faults that reading had not: `TCP_NOTSENT_LOWAT`, `--help` loading the servers' commands, and `CLOCK_BOOTTIME` for an input that had just been written.

## What was only imitated

- macOS, by deleting names from `os` and `time`. Nothing has run on a Mac.
- Wine keeps its files on ext4, so NTFS's junctions, locks, long paths and virus scanners were not met.
- Wine 8.0 cannot load current Rust extensions, so the run used blake3 0.4.1 and cryptography 42, which are older than the package requires.
- The suite runs `files/windows.py` on Linux, and does not use Wine.

## What users lose there

Only Linux shows who still writes an input, so elsewhere `submit` sees only a file that changes while it is sent. Images cannot be unpacked. On Windows, the commands that work on a node's folder say that they need Linux.
