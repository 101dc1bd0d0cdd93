# 7609: calls lacked the caller's time zone, NumPy's format, and an input's folders

State: fixed. Found by independent testing of connectors.

**Seen.** Hours were those of UTC. With `inputs=["data/raw"]`, a search of `data/raw` found nothing, as the job has it as `raw`.

**Fix.** The zone travels unless `env` sets `TZ`, and so do NumPy's print options.

**Undone.** A link gave such an input its whole name too, and a search then found each file twice. It has only its last name, as the manual says.

**Test.** `test_a_call_gives_what_it_would_at_home`.
