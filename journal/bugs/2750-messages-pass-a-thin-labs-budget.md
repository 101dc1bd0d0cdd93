# 2750: messages took a thin lab past its budget

State: fixed.

**Found by** the history checker: `promises-rescues`, seed 13551, at 100% and again at 101%.

**Cause.** Packets were counted by connection on the lab's link, whose budget is 250 kB/s. In the worst 10 s, transfers carried 230 kB/s with headers, against a grant of 225. Four hosts' reports to their controller carried 21.
Only an uplink set anything aside for messages. And it did so late: a broker that joined did not cause the plans to be sent again, so controllers heard of it only with the next change of plan or leader.

**Fix.** A lab sets aside 10 kB/s for each host, by the uplink's formula, and a broker's arrival sends the plans.

**Cost.** Nothing on a lab whose budget is over 2.7 Mbit/s a host. A thinner one gives up to a fifth.

**Test.** The last two of `tests/site/test_site_links.py`.
