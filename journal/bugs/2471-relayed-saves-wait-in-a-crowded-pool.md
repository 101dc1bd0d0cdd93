# 2471: in a crowded pool behind firewalls, a job goes unsaved for over 130 s

State: open. Nothing is lost.

**Found by** 2 of 10,000 seeds of the fault simulation with `--networks`, both among the 1,000 with `--streams --crowd`: 36001958 and 36004126. Later changes moved the first.

**What is known.** In both, most labs accept no connections and hosts' disks are nearly full. In the first, the job's save waited its turn on its lab's link, behind other saves of 60 MB. In the second, it waited for the relay's.
A relayed transfer within one lab crosses that link both ways, which a direct one does not, so the link may really have been too thin. That is a guess, and no fix has been tried.

**Test.** An expected failure in `tests/site/test_site_networks.py`.
