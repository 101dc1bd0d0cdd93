from tidepool.local.plan import new_plan, regular_fleet


def test_a_broker_whose_address_was_edited_says_so_and_is_not_ready(brokers):
    pool = brokers(1)
    folder, elsewhere = pool.folder("broker1"), new_plan(regular_fleet(1, 0)).nodes()[0].settings.listen
    settings, config = folder.path / "node.toml", pool.config()
    pool.config = lambda *_: config  # which goes on dialling where it listens
    pool.pool.kill("broker1")
    settings.write_text(f'advertise = "{elsewhere}"\n{settings.read_text()}')
    pool.pool.start("broker1")
    pool.wait_until_it_says("broker1", f"knows broker1 at {folder.listen}")
    assert not pool.status("broker1")["ready"]
