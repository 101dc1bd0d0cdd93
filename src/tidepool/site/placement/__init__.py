"""Chooses the hosts that run a job and hold its checkpoints.

Hard constraints filter the hosts. Of those left, the one wins on which the job is expected to lose the fewest
seconds. Labs are scored first, with a little noise, and then a few hosts drawn from the best lab that has
any. So the work does not grow with the pool, and the best hosts are not mobbed.
"""
