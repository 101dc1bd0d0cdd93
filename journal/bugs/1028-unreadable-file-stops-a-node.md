# 1028: one unreadable file of its own stopped a host at every start

State: fixed.

**Found by** independent testing of the core on btrfs, which reports a flipped bit as a read error. The file was a host's `known.json`.

**Cause.** Only a wrong checksum counted as damage. The same went for a controller's stamp and withdrawals, a broker's roster, the list of known brokers, the format markers, and the settings and keys with their second copy.

**Fix.** All are read through `durable.read_file`, which gives nothing for EIO, and so each is mended as after any other damage. A key is put back only if its change time shows that nobody has edited it.

**Cost.** A read error that would have passed now costs what rot would.

**Test.** `tests/host/test_unreadable_files.py`.
