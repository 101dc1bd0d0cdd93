"""A leader that no controller reaches lets another broker lead."""


def test_it_gives_up_the_lead_and_the_queue_is_kept(brokers):
    pool = brokers(3, hosts=1)
    pool.wait_until_ready()
    pool.submit(2)
    pool.eventually(lambda: pool.client().pool().controllers)
    pool.pool.kill("campus1-site")
    pool.eventually(lambda: any("no controller has connected" in pool.log(name) for name in pool.names))
    [deserted] = [name for name in pool.names if "no controller has connected" in pool.log(name)]
    pool.eventually(lambda: pool.leader() != deserted)
    pool.submit(2)
    pool.check_nothing_is_lost()
