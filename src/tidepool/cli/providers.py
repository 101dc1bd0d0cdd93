"""`tidepool providers`."""

from typing import Any

import click
from msgspec import UNSET

from tidepool.cli.options import DURATION, connect, json_option
from tidepool.cli.text import print_json, table
from tidepool.client import device_flow
from tidepool.client.config import ClientConfig
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import Provider, Providers, pool_code
from tidepool.model.units import format_duration

_USUAL = Provider("", "", "")


@click.group()
def providers() -> None:
    """Name the OpenID Connect providers for `login`. For administrators."""


@providers.command()
@click.argument("domain")
@click.option("--issuer", required=True, metavar="URL", help="The provider.")
@click.option("--client-id", required=True, metavar="ID", help="Of a public client with the device flow.")
@click.option("--client-secret", default="", metavar="TEXT", help="If it needs one. Anyone can read it.")
@click.option("--scope", default=_USUAL.scope, show_default=True, help="Some need `groups` added.")
@click.option("--user-claim", default=_USUAL.user_claim, show_default=True, help="Names the user.")
@click.option("--groups-claim", default=_USUAL.groups_claim, show_default=True, help="Lists her groups.")
@click.option(
    "--group", "groups", multiple=True, metavar="NAME", help="Only these count. Repeat it, in order."
)
@click.option("--expires", "lifetime", type=DURATION, default="7d", help="Of a client file. Default: 7d.")
@click.option(
    "--trust-email", "trusts_email", is_flag=True, help="Believe an address that it does not call verified."
)
def add(issuer: str, trusts_email: bool, **settings: Any) -> None:
    """Let a provider vouch for the users at that mail DOMAIN, in place of any earlier one."""
    client = connect()
    provider = Provider(
        issuer=device_flow.discover(issuer).issuer, trusts_email=trusts_email or UNSET, **settings
    )
    if provider.issuer.removesuffix("/") != issuer.removesuffix("/"):
        raise TidepoolError(Code.INVALID, f"That provider calls itself {provider.issuer[:200]}. Give that.")
    _show(client.admin.add_provider(provider))


@providers.command()
@click.argument("domain")
def remove(domain: str) -> None:
    """End the sign-ins of a DOMAIN. Its client files last until they expire or are revoked."""
    _show(connect().admin.remove_provider(domain))


@providers.command("list")
@json_option
def list_(as_json: bool) -> None:
    """Show the providers, and the address to publish."""
    view = connect().admin.providers()
    print_json(view) if as_json else _show(view)


def _show(view: Providers) -> None:
    rows = ((p.domain, p.issuer, p.client_id, format_duration(p.lifetime)) for p in view.providers)
    config = ClientConfig.load()
    click.echo(table(("DOMAIN", "ISSUER", "CLIENT", "LASTS"), rows))
    if view.providers:
        click.echo(f"Users sign in with: tidepool login {config.brokers[0]}/{pool_code(config.ca)}")
