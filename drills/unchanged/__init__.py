"""Programs that know nothing of the pool, each compared with its run outside after many lost hosts."""
