from drills.composed import answers
from drills.composed.__main__ import run
from drills.composed.recipes import compose


def test_composed_jobs_have_the_answers_that_they_have_outside(tmp_path):
    assert run(tmp_path, range(6), steps=180, at_once=3) == {}


def test_a_doubled_line_or_a_lost_file_is_a_difference(tmp_path):
    expected = answers.outside(compose(0, steps=6), tmp_path)
    name = next(name for name in expected if name.endswith(".state"))
    assert not answers.difference(expected, dict(expected))
    assert "differs" in answers.difference(expected, expected | {name: expected[name] * 2})
    assert "missing" in answers.difference(expected, {key: expected[key] for key in expected.keys() - {name}})
