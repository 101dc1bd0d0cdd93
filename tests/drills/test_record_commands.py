"""The commands that read a run's folder."""

import msgspec
import pytest
from click.testing import CliRunner

from drills import incidents, record, report

pytestmark = pytest.mark.parametrize("command", [report.main, incidents.main], ids=["report", "incidents"])


@pytest.mark.parametrize(
    ("content", "complaint"),
    [(None, "Name the folder that a run wrote"), (b"{", "is not a run's record"), (b"", "how a run began")],
)
def test_a_wrong_folder_is_a_usage_error(tmp_path, command, content, complaint):
    if content is not None:
        (tmp_path / record.RECORD_FILE).write_bytes(content)
    result = CliRunner().invoke(command, [str(tmp_path)])
    assert result.exit_code == 2
    assert complaint in result.output


def test_a_run_that_was_cut_off_before_any_job_can_be_read(tmp_path, command):
    events = [record.Begin("test", 1, 100, "", [], {}), record.Lent(4)]
    (tmp_path / record.RECORD_FILE).write_bytes(msgspec.json.Encoder().encode_lines(events))
    assert CliRunner().invoke(command, [str(tmp_path)], catch_exceptions=False).exit_code == 0
