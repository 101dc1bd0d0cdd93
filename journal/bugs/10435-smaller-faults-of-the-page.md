# 10435: smaller faults of the page

State: fixed. Found by independent testing of the page in Chromium.

**Seen.** The only Release of a job held for memory asked for double, and was refused. Results omitted links. The search of all jobs offered rows and found none, and was up to 15 s old. A download from a frozen broker never ended. Tables were cut off on a phone.

**Cause.** Each was an omission of its own.

**Fix.** A release tries double and then less, and a plain one is offered too. Links are listed, with a download if they lead to a file. Only an array's search offers rows. A search is repeated as often as a list, or says how old it is if it reads over 1,000 jobs. A download fails after 15 s of silence. Wide tables wrap.

**Cost.** `GET /results/{job}` now lists links too, and one that leads to no file has no size.

**Test.** `tests/web/test_page_under_a_mouse.py`.
