from types import SimpleNamespace

from tidepool.node.known_brokers import KnownBrokers


def test_a_replaced_broker_is_still_dialled_in_case_its_backup_is_restored(tmp_path):
    known = KnownBrokers(SimpleNamespace(path=tmp_path, data=tmp_path, brokers=("first:1",)))
    known.learn(("first:1", "second:1"))
    known.learn(("first:1", "third:1"))
    assert known.addresses == ("first:1", "third:1", "second:1")
