import pytest

from tidepool.client import Client, JobSpec


@pytest.mark.parametrize("array", [None, 2])
def test_the_reason_names_an_administrator_who_acts_for_the_owner(admin, ada, array):
    def reason():
        view = ada.status(f"{job}.1" if array else job)
        return view.reason, view.reason_code

    job = ada.submit(JobSpec(("true",), array=array))
    with Client(admin.config, as_user=ada.me().name) as acting:
        acting.hold(job)
        assert reason() == ("held by an administrator", "held_by_owner")
        ada.release(job)
        ada.hold(job)
        assert reason() == ("held by its owner", "held_by_owner")
        acting.cancel(job)
        assert reason() == ("cancelled by an administrator", "cancelled_by_owner")
