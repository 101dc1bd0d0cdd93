"""`tidepool brokers`, against brokers whose answers the test chooses."""

from types import SimpleNamespace

from click.testing import CliRunner

from tidepool.cli import upkeep
from tidepool.model.upkeep import BrokerHealth

WELL = BrokerHealth("b1", leader=True, ready=True, state="leading", lagging_vaults=())
LAGGING = BrokerHealth("b1", leader=True, ready=True, state="leading", lagging_vaults=("b2",))
IN_DOUBT = BrokerHealth("b1", leader=True, ready=False, state="Run `recover`.", lagging_vaults=())
STARTING = BrokerHealth("b1", leader=False, ready=False, state="looking for a leader", lagging_vaults=())


def wait(monkeypatch, *answers, flags=("--wait",)):
    """Each answer takes a second. Returns the ages that were asked about, and what was printed."""
    ages, left = [], list(answers)

    def broker_health(age=0, verify=False):
        ages.append(age)
        return left.pop(0)

    admin = SimpleNamespace(broker_health=broker_health)
    monkeypatch.setattr(upkeep, "connect", lambda: SimpleNamespace(admin=admin))
    monkeypatch.setattr(upkeep, "time", SimpleNamespace(monotonic=lambda: len(ages), sleep=lambda _: None))
    done = CliRunner().invoke(upkeep.brokers, flags, catch_exceptions=False)
    assert (done.exit_code, left) == (0, [])
    return ages, done.output


def test_it_waits_for_the_files_that_there_were_when_it_began(monkeypatch):
    assert wait(monkeypatch, {"a": LAGGING}, {"a": LAGGING}, {"a": WELL})[0] == [0, 1, 2]


def test_it_begins_again_when_a_broker_is_silent_or_has_left(monkeypatch):
    both, silent, one = {"a": LAGGING, "b": WELL}, {"a": WELL, "b": None}, {"a": WELL}
    assert wait(monkeypatch, both, silent, both, one, one)[0] == [0, 1, 0, 1, 0]


def test_it_says_what_a_broker_waits_for(monkeypatch):
    assert "Run `recover`" in wait(monkeypatch, {"a": IN_DOUBT}, {"a": WELL})[1]


def test_without_wait_a_broker_that_is_starting_is_asked_again_once_it_leads(monkeypatch):
    """Until then it does not hear the client's stamp, which a restore needs."""
    answers = {"a": None}, {"a": STARTING}, {"a": IN_DOUBT}, {"a": IN_DOUBT}
    assert "No broker leads" not in wait(monkeypatch, *answers, flags=())[1]


def test_without_wait_it_gives_up_on_a_leader_and_says_so(monkeypatch):
    printed = wait(monkeypatch, *[{"a": STARTING}] * (1 + int(upkeep.LEADER_SECONDS)), flags=())[1]
    assert "No broker leads" in printed
    assert STARTING.state in printed
