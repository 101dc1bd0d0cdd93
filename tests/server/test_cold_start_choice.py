from hypothesis import given, settings
from hypothesis import strategies as st

from tidepool.broker.replication.cold_start import Disk, Found, Rest, Wait, decide

ALL = {"a:1": "a", "b:1": "b", "c:1": "c"}


def disk(revision, generation=1, seats=ALL, opened=True):
    return Disk(generation, revision, seats, opened)


def choose(without=(), busy=(), **disks):
    rests = {f"{name}:1": Rest(name, each) for name, each in disks.items()}
    return decide(rests, [*rests, *busy], without)


def test_a_later_generation_beats_a_higher_revision():
    assert choose(a=disk(900), b=disk(5, generation=2), c=None) == Found("b:1", 3, ALL)


def test_it_names_who_it_waits_for_and_the_way_round():
    assert "--without c`" in choose(a=disk(1), b=disk(1)).reason
    assert "compare disks with c" in choose(a=disk(1), b=disk(1), busy=["c:1"]).reason
    assert choose(a=disk(2), b=disk(1), without=["c"]) == Found("a:1", 2, {"a:1": "a", "b:1": "b"})


def test_a_broker_that_was_given_up_but_has_the_best_disk_is_used():
    assert choose(a=disk(1), b=disk(1), c=disk(2), without=["c"]) == Found("c:1", 2, ALL)


def test_empty_disks_are_expected_only_while_growing():
    assert choose(a=disk(0, generation=0, opened=False), b=None, c=None) == Found("a:1", 1, ALL)
    assert isinstance(choose(a=disk(7), b=None, c=None), Wait)
    assert isinstance(choose(a=None, b=None, c=None), Wait)


def test_a_seat_that_never_voted_is_no_lost_disk_unless_its_folder_is_a_copy():
    rests = {"a:1": Rest("a", disk(7)), "b:1": Rest("b", None, never_voted=True), "c:1": Rest("c", None)}
    assert decide(rests, rests, ()) == Found("a:1", 2, ALL)
    rests["b:1"] = Rest("b", None, is_copy=True, never_voted=True)
    assert decide(rests, rests, ()) == Found("a:1", 2, ALL, rests_on_copies=True)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.data())
def test_with_one_bad_disk_it_never_founds_from_behind_the_last_sealed_write(data):
    """Each step is sealed on two of the seats, and may also add a seat or clear one."""
    names = ["a", "b", "c", "d"]
    seats = {"a", "b", "c"}
    histories = {name: [None] for name in names}
    last = data.draw(st.integers(1, 8))
    for name in seats:
        histories[name].append(disk(0))
    for revision in range(1, last + 1):
        flipped = data.draw(st.sampled_from([None, *names]))
        after = seats ^ {flipped} if flipped and len(seats ^ {flipped}) >= 2 else seats
        for name in data.draw(st.sets(st.sampled_from(sorted(seats & after)), min_size=2)):
            histories[name].append(disk(revision, seats={f"{each}:1": each for each in after}))
        seats = after
    disks = {name: history[-1] for name, history in histories.items()}
    bad = data.draw(st.sampled_from(names))
    disks[bad] = data.draw(st.sampled_from(histories[bad]))
    heard = data.draw(st.sets(st.sampled_from(names)))

    plan = choose(**{name: disks[name] for name in sorted(heard)})
    if isinstance(plan, Found):
        assert disks[plan.source[0]].revision == last


def test_the_second_of_two_allows_for_the_first_having_gone_on_alone():
    both = disk(1, seats={"a:1": "a", "b:1": "b"})
    first, second = choose(a=both, without=["b"]), choose(b=both, without=["a"])
    assert second.may_lack_writes and not first.may_lack_writes
    assert second.generation > first.generation
