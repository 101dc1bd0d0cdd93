"""Join tokens on the command line."""

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tidepool.cli import main
from tidepool.node.tokens import JoinToken


@pytest.fixture
def run(admin, tmp_path, monkeypatch):
    (tmp_path / "client.toml").write_text(admin.config.to_toml())
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(tmp_path / "client.toml"))
    monkeypatch.chdir(tmp_path)
    return lambda *words, **options: CliRunner().invoke(main, words, **options)


@pytest.fixture
def token(run):
    return run("token", "host", "--campus", "north", "--lab", "attic").stdout.strip()


def test_only_the_real_token_is_said_to_be_revoked_and_it_may_come_on_stdin(run, token):
    real = JoinToken.decode(token)
    assert run("revoke", "--token", replace(real, secret=real.secret[::-1]).encode()).exit_code == 1
    assert run("revoke", "--token", "-", input=f"{token}\n").output == "Revoked the join token.\n"
    assert "revoked" in run("host", "join", "desk", token, "--listen", "127.0.0.1:0").output


@pytest.mark.parametrize(
    "words",
    [
        "host join TOKEN desk",
        "site join TOKEN desk",
        "broker join TOKEN desk",
        "host join a b TOKEN",
        "host run TOKEN",
        "revoke TOKEN",
        "revoke a TOKEN",
        "host TOKEN",
    ],
)
def test_no_error_quotes_a_misplaced_token(run, token, words):
    result = run(*words.replace("TOKEN", token).split())
    assert result.exit_code in (1, 2)
    assert token[-20:] not in f"{result.output}{result.exception}"
