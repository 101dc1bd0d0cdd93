# 1032: with no controller, a lab's uploads together passed its budget

State: fixed, with 420.

**Found by** independent testing of the fix of [942](942-output-passes-a-labs-budget.md): eight jobs in a lab with a budget of 3 MB/s.

**Cause.** Each upload that no controller had answered went at 1 MiB/s, however many there were and however thin the link.

**Fix.** The order that prepares an instance names its slot's part of the lab's budget, and it goes no faster than that.

**After that.** The worst 10 s fell from 287% of the budget to 142 and 171%, against 102% with no outage. By reading, the rest is [420](420-links-pass-their-budgets.md): eight blobs of 4 MiB that have waited together go up whole together.
So it is after a broker's outage too, at 145%. They now go in pieces. In one real run since, eight jobs printed 2.4 MB/s in such a lab, through outages of the controller and the broker. The worst 10 s were 90% of the budget.

**Cost.** In a controller's outage, a job that prints much in a large, thin lab waits longer at its safe points, even if it is alone there.

**Test.** `test_an_upload_that_nobody_paces_keeps_to_its_part_of_the_labs_budget` in `tests/host/test_upload_rates.py`, and the last of `tests/site/test_site_placing.py`.
