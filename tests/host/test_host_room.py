from tests.host.test_host_core import SECOND, holder, transfer
from tidepool.model.spec import GIB


def test_a_copy_beside_an_earlier_one_is_not_refused_for_its_whole_size():
    assert holder(disk=GIB + GIB // 2).tell(transfer(SECOND, size=GIB)) == "ReceiveCopy"
