# 108: a manifest could carry data that no quota counted

State: fixed.

**Found by.** Independent testing of the guards. Ten manifests with 4 MB each under an unknown key were kept for a user with a quota of 1
MB, who was charged nothing.

**Cause.** A bundle's size is the sum of its parts, and the manifest's decoder skips unknown keys.

**Fix.** An offered manifest, of inputs, a checkpoint or results, is refused if its blob is longer than 512 bytes plus twice the bundle's
size. Packing stays well within that, since a short part needs an entry in the index too.

**Wrong turns.** Forbidding unknown keys leaves repeated keys, and 100,000 parts of one byte, whose names take 3 MB. Adding the manifest to
the size would change every stored bundle's size. Checking in `parse_manifest` would make one padded manifest that is already stored stop
every backup.

That still let a user keep three times what was charged. So an upload is also charged for its manifest beyond 512 bytes and a hundredth of the bundle. Results and checkpoints are packed by hosts, and are not.

**Cost.** One more field for each upload.

**Tests.** `tests/files/test_manifest_size.py` and `tests/vault/test_vault_fair_use.py`.
