# 11733: a busy new controller gives lost jobs' slots away

**Found by** independent testing under load. Controllers were starved of CPU, and lost their campus twice, while a lab went silent. 636 new jobs took freed slots, and 172 displaced ones were left without (rule 13).

**Cause.** A slot is kept for a job whose runner has not called, but only from the controller's first look at it. A new controller puts those looks last, and offered its slots to the queue meanwhile. The simulator showed it with ten looks a second: ten new jobs took all ten slots, and two lost ones waited.

**Fix.** Jobs that it has yet to look at keep a slot too, if their runners have not called. To offer nothing until it has seen every job would stop the queue after each failover.

**Cost.** New jobs wait until those runners have called, as they did with a quick controller.

**Left.** The real run was not repeated, so this may not explain all 172. Slots that go before a lab is missed are gone, and other campuses keep none for a runner that may yet call.

**Test.** `tests/site/test_site_crowds.py`.
