"""What a broker without a quorum tells clients, who may well reach the brokers that it cannot."""

from tidepool.broker.replication.cold_start import waiting_for


def test_the_advice_to_give_brokers_up_comes_after_the_warning_of_a_split():
    warning, _, command = waiting_for(["b2", "b3"]).partition("`tidepool broker recover")
    assert "cut off" in warning and "split the pool" in warning
    assert "--without b2 --without b3" in command
