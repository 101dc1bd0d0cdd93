"""Jobs composed at random from ordinary parts, each compared with its run outside the pool."""
