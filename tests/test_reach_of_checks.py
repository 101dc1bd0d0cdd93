"""`scripts/test` gives the tests what they would otherwise skip for."""

import os
import subprocess
from pathlib import Path

TOP = Path(__file__).parent.parent


def image_for_tests(folder, builder):
    script = f'. "$0"; tidepool() {{ {builder}; }}; guest_image "$1"; printenv TIDEPOOL_TEST_IMAGE || :'
    command = ["sh", "-c", script, TOP / "scripts/setup.sh", folder]
    return subprocess.run(command, env={"PATH": os.defpath}, capture_output=True, text=True, check=True)


def test_the_test_command_builds_an_image_once(tmp_path):
    assert "\nguest_image " in (TOP / "scripts/test").read_text()
    built = image_for_tests(tmp_path / "images", 'mkdir -p "$3"').stdout
    assert [Path(built.strip())] == list((tmp_path / "images").iterdir())
    assert image_for_tests(tmp_path / "images", "false").stdout == built


def test_an_image_that_cannot_be_built_is_spoken_of(tmp_path):
    done = image_for_tests(tmp_path / "images", "false")
    assert (done.stdout, "will be skipped" in done.stderr) == ("", True)
