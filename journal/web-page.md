# The web page and metrics

**The problem.** The page must stay live with 4,000 hosts, and the leader's loop also commits every save. `/v1/hosts`
would take four pages of full records for each watcher at each refresh, and nothing told which checkpoints were short of
copies without reading every job.

**One survey, shared.** The core makes one pass over hosts and started jobs, and keeps it for 2 s. A host is one letter.
With 4,000 hosts and 3,005 jobs the pass took 8.5 and 12.3 ms in two runs, and each answer from it 0.05 ms and 15 kB. The
metrics read the same survey. The pass grows with the running jobs, and nothing else runs on the leader meanwhile.

Considered, and not built or measured:

| Option | Why not |
|---|---|
| Counters kept up at each change | A host's departure changes the protection of every job that it holds. That is an index on the commit path, to save under 1% of a core. |
| Pushing changes over a websocket | A browser cannot give one an `Authorization` header, and followers would have to relay it. Polls already pass through any broker. |
| A cookie | Every route that changes something would then need a defence against other sites' requests. |
| A link that carries the token | It would be on the browser's command line, which other users of the machine can read. |
| Each broker's own metrics | A follower cannot check a token, and has no state of the pool. The cost is that each figure is scraped once a broker. |

**Drawing.** A lab is one SVG path for each state, so 4,000 hosts are under 2,000 elements. A refresh builds the view
anew and patches what differs, which keeps the keyboard's focus. It takes 12 ms.

**A wrong guess.** The list of risks first had only jobs that lacked copies. On a real pool of three labs with one lost,
the page said that nothing was at risk while the job's own status said that it could not be saved: its old checkpoint was
still in two labs. Now an hour of unsaved work also lists a job.

**Keeping still.** Patching rows by position slid the focus to another job whenever a new one arrived, so rows have keys, and the others are moved
around the focused one. A log drops text at its top as it gains some at its end, so no scroll offset keeps a line in place. One that is scrolled back is not patched.

**An authority for browsers.** The pool's authority has no name constraints, and cannot gain them: brokers join at any address. So `web --ca` makes
a second certificate with the same name and key, constrained to the client file's brokers. A broker could sign it, but would then choose the constraints,
and one of 0.3.0 could not. Verifiers do not check an anchor's own signature, so a throwaway key signs it on the user's machine. OpenSSL accepts it for the
brokers and refuses other names and addresses. Chromium, with it in its NSS store, opened the page, and refused when the constraints named another address.
Firefox, Safari and Windows were not tried.
