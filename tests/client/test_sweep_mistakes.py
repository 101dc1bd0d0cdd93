from tests.files.test_bundles import write
from tidepool.client.job_file import JobFile
from tidepool.client.lint import lint


def test_a_task_number_that_will_not_be_filled_in_is_named():
    [warning] = lint(JobFile(("echo", "--seed={task}"), array=2))
    assert "TIDEPOOL_TASK" in warning
    assert not list(lint(JobFile(("sh", "-c", "task=1; echo ${task}"), array=2)))


def test_an_input_that_is_called_by_its_path_at_home_is_named(tmp_path, monkeypatch):
    def warnings(word):
        return list(lint(JobFile(("cat", word), inputs=("in/{n}.dat",)), [{"n": "a"}]))

    write(tmp_path, {"in/a.dat": b""})
    monkeypatch.chdir(tmp_path)
    assert "as a.dat" in warnings("in/{n}.dat")[0]
    assert not warnings("{n}.dat")
