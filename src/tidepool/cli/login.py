"""`tidepool login`."""

import sys
from pathlib import Path

import click
from msgspec.structs import replace

from tidepool.cli.text import note, printable, utc
from tidepool.client import Client, device_flow
from tidepool.client.config import ClientConfig, client_file
from tidepool.client.sign_in import Doorway, claimed_authority
from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import Provider, pool_code
from tidepool.net.addresses import checked_address


@click.command()
@click.argument("address")
@click.option("--domain", metavar="NAME", help="Of your mail address, if the pool has several providers.")
def login(address: str, domain: str | None) -> None:
    """Sign in with your campus account, and write a client file that expires.

    ADDRESS is the HOST:PORT/CODE that your administrator has published. Later on, HOST:PORT is enough.
    """
    broker, _, code = address.strip(" .").removeprefix("https://").partition("/")
    broker, file = checked_address(broker), client_file(None)
    earlier = ClientConfig.load(file) if file.exists() and file.stat().st_size else None
    ca = _authority(broker, code.strip("/").lower(), earlier)
    if earlier:
        _require_replaceable(file, replace(earlier, brokers=(broker,)), ca)
    doorway = Doorway(broker, ca)
    provider = _chosen(doorway.providers, domain)
    request = device_flow.sign_in(
        provider, lambda page, code: note(printable(f"Open {page} in a browser. Your code is {code}."))
    )
    done, config = doorway.enter(request)
    try:
        file.parent.mkdir(parents=True, exist_ok=True)
        write_file(file.resolve(), config.to_toml().encode())
    except OSError as error:
        raise TidepoolError(Code.INVALID, f"Cannot write {file}: {error.strerror}.") from None
    group = f" in {done.group}" if done.group else ""
    click.echo(printable(f"You are {done.user}{group} until {utc(done.expires_at)} UTC. Wrote {file}."))


def _authority(broker: str, code: str, earlier: ClientConfig | None) -> str:
    ca = claimed_authority(broker)
    if code and code != pool_code(ca):
        raise TidepoolError(
            Code.UNAUTHENTICATED,
            f"The server at {broker} is not the pool of that code. Copy the whole address again, or log in "
            "to your network.",
        )
    if code or (earlier and pool_code(earlier.ca) == pool_code(ca)):
        return ca
    question = (
        f"{broker} gives its code as {pool_code(ca)}. Is that the one that your administrator published?"
    )
    if not (sys.stdin.isatty() and click.confirm(question, err=True)):
        raise TidepoolError(
            Code.INVALID,
            f"Give the whole address, as {broker}/CODE. `tidepool providers list` shows it.",
        )
    return ca


def _require_replaceable(file: Path, earlier: ClientConfig, ca: str) -> None:
    """No sign-in could bring such a token back."""
    if pool_code(earlier.ca) != pool_code(ca):
        from tidepool.node.authority import title_of  # its library is slow to load

        may_go = title_of(earlier.ca) == title_of(ca)  # the pool's key has changed, which ended every token
    else:
        may_go = not _is_precious(earlier)
    if not may_go:
        raise TidepoolError(
            Code.CONFLICT,
            f"{file} is another pool's or an administrator's, or has a token that never expires. Move it "
            "aside, or name a new file in TIDEPOOL_CONFIG.",
        )


def _is_precious(config: ClientConfig) -> bool:
    try:
        with Client(config) as client:
            me = client.me()
            return me.admin or not (me.token and me.token.expires_at)
    except TidepoolError as error:
        if error.code is not Code.UNAUTHENTICATED:
            raise
        return False


def _chosen(offered: tuple[Provider, ...], typed: str | None) -> Provider:
    if not offered:
        raise TidepoolError(
            Code.NOT_FOUND, "This pool has no sign-in. Ask an administrator for a client file."
        )
    domains = [each.domain for each in offered]
    if typed is None and len(offered) > 1 and sys.stdin.isatty():
        typed = click.prompt(f"Your mail address, at {' or '.join(domains)}", err=True)
    mine = f".{typed.rpartition('@')[2].lower()}" if typed else None
    fitting = [each for each in offered if (mine.endswith(f".{each.domain}") if mine else len(offered) == 1)]
    if not fitting:
        raise TidepoolError(Code.INVALID, f"Give --domain, with one of {', '.join(domains)}.")
    return max(fitting, key=lambda each: len(each.domain))
