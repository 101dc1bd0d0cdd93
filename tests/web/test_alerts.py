"""The example alerts, as Prometheus evaluates them."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")

RULES = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.fixture
def expect(tmp_path):
    def expect(alert, series, firing):
        """`series` have a value a minute. `firing` says whether it fires, by the time."""
        checks = [
            {
                "expr": f'count(ALERTS{{alertname="{alert}", alertstate="firing"}}) or vector(0)',
                "eval_time": time,
                "exp_samples": [{"labels": "{}", "value": int(fires)}],
            }
            for time, fires in firing.items()
        ]
        inputs = [{"series": f"tidepool_{name}", "values": values} for name, values in series.items()]
        test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
        (file := tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
        done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr

    return expect


@pytest.mark.parametrize(
    ("served", "silent", "revoked", "jobs", "fires"),
    [(0, 0, 0, 0, False), (0, 0, 2, 0, False), (0, 2, 0, 0, True), (0, 0, 2, 1, True), (1, 2, 0, 1, False)],
)
def test_a_campus_needs_a_controller_only_for_hosts_or_jobs(expect, served, silent, revoked, jobs, fires):
    series = {
        'campus_served{campus="a"}': served,
        'hosts{campus="a", state="silent"}': silent,
        'hosts{campus="a", state="revoked"}': revoked,
        'campus_jobs{campus="a"}': jobs,
        'campus_served{campus="b"}': 1,
        'hosts{campus="b", state="ready"}': 5,
    }
    expect("TidepoolCampusUnserved", {name: f"{n}x9" for name, n in series.items()}, {"5m": fires})


@pytest.mark.parametrize("protection", ["no_lab", "one_lab", "two_labs", "unsaved"])
def test_a_checkpoint_in_fewer_than_two_labs_raises_a_ticket(expect, protection):
    series = {f'started_jobs{{protection="{protection}"}}': "1x90"}
    expect("TidepoolCopiesNotRepaired", series, {"50m": False, "70m": protection.endswith("_lab")})


def test_one_disk_and_a_missing_backup_raise_tickets(expect):
    expect("TidepoolDataOnOneDisk", {"ledger_disks": "3x9 1x90"}, {"60m": False, "80m": True})
    taken = {"backup_time_seconds": "0x1510 90600x20"}
    expect("TidepoolBackupOld", taken, {"24h": False, "1505m": True, "1520m": False})


def of_damage(counts, times):
    return {'ledger_damage{broker="a"}': counts, 'ledger_damage_time_seconds{broker="a"}': times}


def test_damage_at_each_start_of_a_broker_raises_a_ticket_for_a_day(expect):
    series = of_damage("1x1800 _ 1x1600", "1x1800 _ 108060x1600")
    expect("TidepoolLedgerDamaged", series, {"1h": True, "29h": False, "31h": True, "55h": False})


def test_a_restart_does_not_end_the_ticket_for_damage(expect):
    series = of_damage("0x1500 1x10 0x1600", "0x1500 90060x10 0x1600")
    expect("TidepoolLedgerDamaged", series, {"1h": False, "26h": True, "50h": False})
