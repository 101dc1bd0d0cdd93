"""What `host join --service` gives the service's user. `drills.desktop` does it on a real system."""

import os
from types import SimpleNamespace

import pytest

from tidepool.model.views import Role
from tidepool.node import service


@pytest.mark.parametrize("role", [Role.HOST, Role.SITE])
def test_only_a_host_gets_kvm_and_may_keep_the_machine_awake_until_it_leaves(tmp_path, monkeypatch, role):
    calls, rule = [], tmp_path / service.POLKIT_RULE.name
    monkeypatch.setattr(service, "_call", lambda *command, advice="": calls.append(" ".join(command)))
    monkeypatch.setattr(service.grp, "getgrnam", lambda name: SimpleNamespace(gr_name=name))
    monkeypatch.setattr(service, "UNITS", tmp_path)
    monkeypatch.setattr(service, "POLKIT_RULE", rule)
    monkeypatch.setattr(service, "DBUS_POLICY", tmp_path / service.DBUS_POLICY.name)
    service.start_service(role)
    wanted = set(service.unit_text(role).replace("=", " ").split()) & set(service.HOST_HELPERS)
    assert wanted == {path.name for path in tmp_path.glob("*.service")} - {service.unit_name(role)}
    assert ("tidepool-privacy.service" in wanted) == service.DBUS_POLICY.exists() == (role is Role.HOST)
    assert calls[-1].startswith("systemctl restart")
    assert ("usermod --append --groups kvm tidepool" in calls) == (role is Role.HOST)
    assert (rule.exists() and "inhibit-block-sleep" in rule.read_text()) == (role is Role.HOST)
    assert service.remove_service(role, service.HOME / role)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_a_repeated_join_leaves_running_jobs_files_as_they_are(tmp_path, monkeypatch):
    call = service._call
    monkeypatch.setattr(service, "_call", lambda *words, advice="": words[0] == "chown" and call(*words))
    for name, value in {"USER": "nobody", "HOME": tmp_path, "_write_files": lambda role: None}.items():
        monkeypatch.setattr(service, name, value)
    (folder := tmp_path / "host").mkdir()
    (program := folder / "program").touch()
    service.start_service(Role.HOST)
    program.chmod(0o4755)
    before = program.stat()
    (folder / "node.toml").touch()
    service.start_service(Role.HOST)
    assert {each.owner() for each in folder.iterdir()} == {"nobody"}
    assert (program.stat().st_mode, program.stat().st_ctime_ns) == (before.st_mode, before.st_ctime_ns)
