# 10110: no job of a sweep was restored without brokers

State: fixed. It cost time, and no answer.

**Found by** independent testing of trials: the job stood still until the broker was back.

**Cause.** Each start asked the vault for the job's row. Software and data of under 1 MB were never sent ahead, since the vault gives them at once. A reboot emptied the cache, so a parked job needed the vault for its software or container too.

**Fix.** A host reports the row that its instance has read, and a controller with no broker passes it on in `Prepare`. Bundles of any size are sent ahead, once to each likely next host, and with no broker all come from peers. A stopping agent keeps hard links to a parked job's bundles beside its note.

**Left.** Data of 16 MB and more is kept only unpacked, and packing it again would write it at every reboot. If every host that has it reboots while there is no broker, the job waits for one, and loses no work.

**Cost.** A row in each report of a sweep's job, and an order for each holder that lacks a small bundle.

**Test.** `tests/acceptance/test_cut_off_campus.py`: a sweep, and a reboot of every host. `tests/site/test_site_prefetch.py`: small software.
