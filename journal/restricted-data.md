# Restricted data

**Problem.** A mock patient record was found by `grep` on a holder of another campus. A job could name no campus, and labels are a host's own word.

## Where the rule stands

| Option | Verdict |
|---|---|
| A label for each campus | Labels bind only runners, and hosts choose them. |
| A test in each chooser of hosts | There are over a dozen: runners, holders, spares, replicas, neighbours, exporters and those who gather room. One that is added later would leak. |
| The receiving host refuses | It trusts the very host that is not trusted, and a host of 0.4.0 would not know to. |
| Encrypt copies, and send them anywhere | Holders could no longer compress or XOR, and runners would still need a rule. |
| **The leader refuses** | Chosen |

A host takes no byte without an order. A controller reaches its own hosts directly, and all others only through the leader. A job is given only to a campus that it allows.
So one test, `Storage.may_have`, covers every copy, draft, replica and input, and every read from the vault, with the campus from the ledger's enrolment.
Controllers ask the same function, `model.campuses.allows`, so as not to order what would be dropped. That is in `could_run_on` and `could_hold`, under all the choosers.
With the controller's test taken out, a job lost its runner and a holder, and still put nothing abroad in 300 s.

**A wrong guess** was that this covered relays. A controller that stands in for another campus relays between that campus's own hosts, and the leader never sees the order. So a way carries its job's campuses.
The price is that a job behind closed labs is not saved until its own controller is back. The bytes are under TLS from end to end, but whoever restricts data has usually promised where it goes.

**Another** was that orders were enough. A host elsewhere could claim a copy, be named as a holder, and so read the inputs from the vault. Its reports are now dropped, and the vault asks the rule itself.

**Children** get the campuses that they and their parents have in common, at admission. A rerun cannot narrow its campuses, since the first run's children read it under that run's name.

**Hosts of 0.4.0** cannot read the field, and are given no such job to run. On an allowed campus they hold its copies. A controller of 0.4.0 cannot read the job at all, and so orders nothing for it.

**Brokers are not bound.** The vault needs a majority of them, and they stand on several campuses so as to outlive one. The manual says so first.

## Checks

| Check | Result |
|---|---|
| The fault simulation with `--restricted` | Each order that reaches a host or names a relay is held to campuses that are worked out afresh from the job's ancestors. The first 1,500 seeds found no leak. They did find [2810](bugs/2810-a-slowed-transfer-never-speeds-up.md) and [2811](bugs/2811-no-repair-on-the-lost-runner.md), which small pools meet. |
| `promises-restricted` | Marked jobs and their children run on 17 hosts behind NAT, under 33 faults aimed at their campus. Each host's disk and memory are searched every 2 s, and its log names every job and relay. |
| Its runs | Every promise held on seed 994830 at 9d0392ea, and on seed 534018 at 6e7d9bfb. Restricted jobs were restored 10 and 9 times. The search found unbound jobs on the south's disks, in its memory and in its logs. |
| With `drills/leaky.py`, where the rule allows all | 196 findings: 70 on disks, 65 in memory, 33 in logs and 28 at relays. No other check noticed. |
| A real pool in mid-upgrade | Brokers of 0.4.0 refused the job, and so did newer ones while every host was old. On a half-upgraded campus it lost its runner, a holder and its controller, and its mark was never on the other campus's disks. That run found [2812](bugs/2812-an-old-stand-in-loses-its-own-campus.md). |
| 1,500 fresh seeds, 5000 to 5249 of six mixes | No leak. Seed 5172 of `--restricted --crowd --streams` broke rule 13, and was left. A new job took a slot on a host where others' copies left too little disk for a waiting restore. Such a host is cleared only after a wait, and the checker does not allow for disk. |

Disks and memory are sampled, so a brief visit shows only in the host's own log. The real drill's saves are small, and do not call for drafts. The simulation has those.
