# 4705: a job did not end, once in 37 runs

State: open. Found by independent review of 0.5.0.

It piped 3 MB into `(sleep 40; cksum)`, was saved every 2 s, and lost two hosts. It may be 4102 or 4214, which are fixed. Nobody has hunted it since.
