import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tidepool.config.fleet_file import Fleet, read_fleet
from tidepool.config.node_file import BrokerSettings, HostSettings, NodeFile
from tidepool.config.reader import parse_toml
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import GBIT, CampusPlan, LabPlan

FLEET = """\
# Two campuses
[[campus]]
name = "north"
uplink = "100 Mbit/s"
timezone = "UTC"

[[campus.lab]]
name = "library"
labels = [
    "gpu",
]
closes = "18:00"

[[campus]]
name = "south"
share = 0.25

[[campus.lab]]
name = "physics"
link = "1Gbit"
"""
PLANS = (
    CampusPlan("north", uplink=GBIT // 10, labs=(LabPlan("library", closes_at=18 * 3600),)),
    CampusPlan("south", share=0.25, labs=(LabPlan("physics", link=GBIT),)),
)


@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_a_fleet_file_reads_the_same_from_any_system(tmp_path, encoding, newline):
    (tmp_path / "fleet.toml").write_text(FLEET, encoding, newline=newline)
    assert read_fleet(tmp_path / "fleet.toml").plans == PLANS


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
@pytest.mark.parametrize(
    ("right", "wrong", "line", "advice"),
    [
        ("uplink", "up-link", 4, "Did you mean `uplink`?"),
        ('link = "1Gbit"', "link = 1000", 20, '"1000Mbit"'),
        ('name = "physics"', 'name = "north"', 19, "used twice"),
        ('name = "physics"', 'name = "physics"\nvms = "KVM"', 20, "one of off, emulated, kvm"),
        ('name = "physics"', "hosts = 3", 18, "`name` is missing"),
        ('name = "south"', "name = south", 15, 'name = "south"'),
        ('name = "south"', "name = \u201csouth\u201d", 15, "straight quotes"),
        ("share = 0.25", "share =\u00a00.25", 16, "invisible character"),
        ("share = 0.25", "share = 25", 16, "<= 1"),
        ("share = 0.25", 'share = "half"', 16, "expected a number, not text"),
        ('"gpu"', '"big gpu"', 9, "not a valid name"),
        ('"18:00"', '"6pm"', 12, "24-hour"),
        ('"UTC"', '"Mars/Olympus"', 5, "Europe/London"),
        ('[[campus.lab]]\nname = "physics"', '[campus.lab]\nname = "physics"', 18, "double brackets"),
        ('link = "1Gbit"', 'labels = ["a",\n"b"', 20, "close every quote and bracket"),
    ],
)
def test_a_mistake_is_refused_with_its_line_and_a_remedy(right, wrong, line, advice, newline):
    with pytest.raises(TidepoolError) as refusal:
        parse_toml(FLEET.replace(right, wrong).replace("\n", newline), Fleet, "fleet.toml")
    assert refusal.value.message.startswith(f"fleet.toml, line {line}: ")
    assert advice in refusal.value.message


def test_a_file_that_is_missing_or_not_text_is_refused(tmp_path):
    with pytest.raises(TidepoolError, match="Cannot read"):
        read_fleet(tmp_path / "fleet.toml")
    (tmp_path / "fleet.toml").touch()
    with pytest.raises(TidepoolError, match=r"begins `\[\[campus\]\]`"):
        read_fleet(tmp_path / "fleet.toml")
    (tmp_path / "fleet.toml").write_text(FLEET, "utf-16")
    with pytest.raises(TidepoolError, match="Save the file as UTF-8"):
        read_fleet(tmp_path / "fleet.toml")


@pytest.mark.parametrize(
    "written",
    [
        NodeFile("[::]:7700", "pool.example:7700", ("10.0.0.1:7700",), broker=BrokerSettings(max_queued=0)),
        NodeFile("0.0.0.0:7720", host=HostSettings(2, 4, 3 << 30, 12345, ("gpu", "matlab"))),
    ],
)
def test_a_node_file_reads_back_as_it_was_written(written):
    assert parse_toml(written.as_toml(), NodeFile, "node.toml") == written


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.integers(0, len(FLEET)),
    st.integers(0, 12),
    st.text(max_size=4)
    | st.sampled_from(["[]", "{}", "nan", "true", "1979-05-27", "\n[campus]\n", "9" * 30]),
)
def test_any_damage_gives_a_fleet_or_a_refusal(start, length, text):
    try:
        assert parse_toml(FLEET[:start] + text + FLEET[start + length :], Fleet, "fleet.toml").plans
    except TidepoolError as error:
        assert error.message.startswith("fleet.toml")
