"""Users, tokens and the audit log from the command line, on a real pool."""

import csv
import io
import json
import stat
from contextlib import closing

import pytest

from tidepool.client import Client, Code, JobSpec, TidepoolError
from tidepool.client.session import Session

FORMULA = '=HYPERLINK("x");@SUM(1)'
SEAN = "s.o'brien+hpc@north.edu"


def rows_of(done):
    return list(csv.DictReader(io.StringIO(done.stdout.removeprefix("\ufeff"))))


def test_users_come_from_a_spreadsheet_and_an_administrators_reads_are_recorded(run, tmp_path):
    with (tmp_path / "staff.csv").open("w", encoding="utf-8-sig", newline="") as file:
        rows = [
            ("Name", "E-mail", "Group"),
            ("Seán", SEAN.upper(), FORMULA),
            ("Bo", "bo@south.edu", "Física"),
        ]
        csv.writer(file, delimiter=";").writerows(rows)
    add = ("token", "users", "staff.csv", "--into", "files", "--expires", "90d")
    assert "Added 2 users, and wrote 2 client files" in run(*add).stdout
    assert "Added 0 users, and wrote 0 client files" in run(*add).stdout
    file = tmp_path / "files" / f"{SEAN}.toml"
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    with Client(file) as sean:
        job = sean.submit(JobSpec(("sh", "-c", "sleep 1.5; cat in | tee out")), inputs={"in": b"private"})
        sean.wait(job)
        assert b"".join(sean.logs(job)) == b"private"
        [token] = json.loads(run("token", "list", "--user", SEAN, "--json").stdout)
        assert (token["id"], token["issued_by"]) == (sean.me().token.id, "admin")
        assert token["expires_at"] - token["issued_at"] == pytest.approx(90 * 86400)

        assert run("logs", job, check=False).returncode == 1
        for _ in range(2):
            assert run("logs", job, "--user", SEAN).stdout == "private"
        run("fetch", job, "--user", SEAN)
        assert (tmp_path / "out").read_text() == "private"
        run("remove", job, "--user", SEAN)
        run("token", "revoke", token["id"])
        with pytest.raises(TidepoolError) as refusal:
            sean.me()
        assert refusal.value.code is Code.UNAUTHENTICATED

    entries = rows_of(run("audit", "--user", SEAN, "--csv"))
    actions = ["user.add", "token.issue", "job.logs", "job.fetch", "job.remove", "token.revoke"]
    assert [(each["actor"], each["action"]) for each in entries] == [("admin", each) for each in actions]
    assert [each["subject"] for each in entries[1:]] == [token["id"], job, job, job, token["id"]]
    usage = {each["group"]: each for each in rows_of(run("usage", "--by", "group", "--csv"))}
    assert float(usage["'=HYPERLINK(\"x\");'@SUM(1)"]["core_hours"]) > 0
    assert "has 3 shares and 1 user" in run("group", "FÍSICA", "--shares", 3).stdout
    assert "node.join" in run("audit", "--action", "node").stdout


def test_each_way_of_submitting_can_bind_a_job(run, client, tmp_path):
    campus = client.pool().campuses[0].name
    (tmp_path / "job.toml").write_text(f'command = ["true"]\ncampuses = ["{campus}"]')
    for words in (["job.toml"], ["--campus", campus, "--", "true"]):
        assert f"Kept on    {campus}" in run("status", run("submit", *words).stdout.strip()).stdout
    too_wide = "--campuses", f"{campus},nowhere"
    assert "called nowhere" in run("submit", *too_wide, "--", "true", check=False).stderr
    assert "can only narrow" in run("submit", "job.toml", *too_wide, check=False).stderr
    (tmp_path / "job.toml").write_text('command = ["true"]\ncampuses = []')
    assert "`campuses` is empty" in run("submit", "job.toml", check=False).stderr
    with closing(Session(client, "an Executor or Snakemake", {"campuses": campus})) as session:
        assert client.spec(client.submit(session.spec)).campuses == (campus,)


@pytest.mark.parametrize(
    ("row", "words"), [("admin,1GB", "admin is an administrator"), ("carl,2000000000GB", "line 3")]
)
def test_a_list_that_is_refused_changes_nothing(run, tmp_path, row, words):
    (staff := tmp_path / "staff.csv").write_text("user\ncarl\n")
    run(*(add := ("token", "users", "staff.csv", "--into", "files")))
    staff.write_text(f"user,quota\nrefused,1GB\n{row}\n")
    assert words in run(*add, check=False).stderr
    assert [each.name for each in (tmp_path / "files").iterdir()] == ["carl.toml"]
    assert "refused" not in run("users").stdout


def test_a_client_file_that_has_expired_is_replaced(run, tmp_path):
    (tmp_path / "staff.csv").write_text("user\nbrief\n")
    add = ("token", "users", "staff.csv", "--into", "files")
    run(*add, "--expires", "1s")
    while "expired" not in run("token", "list", "--user", "brief").stdout:
        pass
    assert "wrote 1 client file in files. 1 of those had expired." in run(*add).stdout
    with Client(tmp_path / "files" / "brief.toml") as client:
        assert client.me().name == "brief"
    assert "wrote 0 client files" in run(*add).stdout
    (tmp_path / "files" / "brief.toml").write_text("")
    assert "left as it is" in run(*add).stderr
