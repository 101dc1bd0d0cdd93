# Long records in place of TLS's

**The problem.** A hop through Python's TLS cost 2.3 CPU seconds a GB, and a save has two. Each byte was copied into OpenSSL, out of it and into a Python object, 16 KiB at a time.

| Option | Why not |
|---|---|
| Kernel TLS | Our kernel has none, and Python does not give out a session's keys. |
| A second TLS stack, in C | It would need its own check of certificates and names, and OpenSSL's headers on every host. |
| No encryption on the hop, and pages that are [encrypted once](ciphertext-on-holders.md) | That entry says. |
| **TLS for the handshake, and then records of 256 KiB with `cryptography`'s AES-256-GCM** | Chosen. It needs no native code of ours. |

Each end sends a new random key inside TLS, and encrypts with it. A record's nonce is its number, so none can be dropped, repeated or sent back. A relay sees lengths, as before. Hosts of 0.4.0 keep their websocket.

**The gain alone** was 8.05 to 6.68 s for each GB of [a whole save](hashing-changed-pages.md#each-change-alone), so about 0.7 s a hop. A hop by itself now takes 1.1 to 1.3 s a GB on a busy machine, where plain TCP on loopback took 0.8.

## Wrong guesses

- *Longer records will spare the interpreter.* With 1 MiB a save took 5.4 and 5.7 s a GB, against 4.7 and 5.4. They no longer fit in a core's cache.
- *The receiver wakes too often.* It woke 1.7 times a MB. Waiting for 1 MiB made that 1.2, and saved nothing that we could measure.
