# 7609: calls lacked the caller's time zone, NumPy's format, and an input's folders

State: fixed. Found by independent testing of connectors.

**Seen.** Hours were those of UTC. With `inputs=["data/raw"]`, a search of `data/raw` found nothing, as the job has it as `raw`.

**Fix.** The zone travels unless `env` sets `TZ`, and so do NumPy's print options. A link gives such an input its whole name too.

**Test.** `test_a_call_gives_what_it_would_at_home`.
