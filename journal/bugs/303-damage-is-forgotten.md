# 303: a damaged file that could not be fetched at once was forgotten

State: fixed.

**Found by** independent testing of the vault.

**How it showed.** A part rotted on two brokers while the third was paused. `brokers --wait` later passed, and wiping the third destroyed the last copy.

**Cause.** The scrub renamed the file, tried once, and logged the failure. Later scrubs list only files with a blob's name.

**Fix.** The disk keeps a set of damage, which is tried every second. While it is not empty the broker names itself as lagging. An entry leaves when it is mended, or when every broker has said that it lacks the blob, and `tidepool brokers` then warns of it. The scrub also lists files that were set aside, so a restart forgets nothing.

**Twins.** Damage that a peer's fetch, an offer or a borrowing came upon was set aside and not even tried once. It is now noted where the file is read, so cold files and packs are covered too.

**A design that was dropped.** Making the peers compare everything after each failure would repeat a full comparison for every read of a lost file.

**Cost.** One more listing of each folder in a scrub.

**Test.** `test_damage_is_owed_until_it_is_mended` in `tests/vault/test_vault_levels.py`. It first failed now and then: if the host happened to choose the damaged broker, that one still had the others' addresses from the leader, and mended itself. The test now forces that choice, and cuts off those addresses too.

**Built, run and dropped:** scrubbing the whole vault before each answer on whether it is level. With 500 MB, one answer took 2.1 s on a busy machine, which is longer than a client waits. At that rate a terabyte takes an hour for each `brokers --wait`, and anyone may ask.

**Rot that nothing had read** could so let the last sound copy be wiped. An administrator's `brokers --wait`, and the revocation of a running broker, now have each vault verify all its files without rests, and wait for that (`vault/read_through.py`).
Each answer stays quick, as the reading goes on between them. The commands take as long as the disks do. A reading of over 10 s counts for an hour, or a command that had timed out would begin another at each repeat.
The test is `test_no_broker_may_go_while_it_has_the_only_sound_copy`.
