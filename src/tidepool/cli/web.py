"""`tidepool web`: where the pool's page is, and how to know that it is the pool's."""

import webbrowser

import click

from tidepool.cli.text import note
from tidepool.client.config import ClientConfig
from tidepool.client.page import find_page
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.addresses import split_address


@click.command()
@click.option("--open", "in_browser", is_flag=True, help="Open it in your browser too.")
@click.option("--ca", "authority", is_flag=True, help="Print an authority for your browser, instead.")
def web(in_browser: bool, authority: bool) -> None:
    """Print the address of the pool's web page."""
    config = ClientConfig.load()
    if authority:
        from tidepool.node.authority import constrained_authority  # its library is slow to load

        hosts = sorted({split_address(broker)[0] for broker in config.brokers})
        click.echo(constrained_authority(config.ca, hosts), nl=False)
        note(f"It can vouch only for the brokers in your client file: {', '.join(hosts)}.")
        return
    address, fingerprint = find_page(config)
    click.echo(address)
    note("The pool is its own certificate authority, so your browser will warn you about it.")
    note("Go on only if the certificate that it shows has this SHA-256 fingerprint:")
    note(f"  {fingerprint}")
    note("Then sign in by choosing your client file, or with the token in it.")
    if in_browser and not webbrowser.open(address):
        raise TidepoolError(Code.UNFIT_MACHINE, "No browser was found. Open the address yourself.")
