from drills.unchanged.__main__ import PROGRAMS, run
from drills.unchanged.case import Case, Settings, read_case

COUNTING = "for n in $(seq 80); do echo $n; sleep 0.1; done | sort | tee sorted"


def test_the_drill_passes_an_exact_job_and_fails_one_that_differs_or_was_never_restored(tmp_path):
    cases = [
        Case("exact", f"{COUNTING}; echo at $(date +%N)", Settings(mask=(r"at \d+",))),
        Case("differs", f"{COUNTING}; date +%N >time", Settings()),
        Case("brief", "true", Settings()),
    ]
    fates = run(tmp_path, cases, losses=2, to_the_end=False, at_once=3)
    assert (fates["exact"].problems, fates["exact"].restores) == ([], 2)
    assert [each.partition(":")[0] for each in fates["differs"].problems] == ["time differs"]
    assert "restored from only" in fates["brief"].problems[0]


def test_every_case_can_be_read_and_has_its_inputs():
    paths = [path for path in PROGRAMS.parent.glob("*/*.sh") if path.parent.name != "inputs"]
    assert len(paths) >= 30
    assert [each for path in paths for each in read_case(path).inputs if not each.exists()] == []
