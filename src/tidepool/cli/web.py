"""`tidepool web`: where the pool's page is, and how to know that it is the pool's."""

import webbrowser

import click

from tidepool.cli.text import note
from tidepool.client.config import ClientConfig
from tidepool.client.page import find_page
from tidepool.model.errors import Code, TidepoolError


@click.command()
@click.option("--open", "in_browser", is_flag=True, help="Open it in your browser too.")
@click.option("--ca", "authority", is_flag=True, help="Print the pool's certificate authority instead.")
def web(in_browser: bool, authority: bool) -> None:
    """Print the address of the pool's web page."""
    config = ClientConfig.load()
    if authority:
        click.echo(config.ca.strip())
        return
    address, fingerprint = find_page(config)
    click.echo(address)
    note("The pool is its own certificate authority, so your browser will warn you about it.")
    note("Go on only if the certificate that it shows has this SHA-256 fingerprint:")
    note(f"  {fingerprint}")
    note("Then sign in by choosing your client file, or with the token in it.")
    if in_browser and not webbrowser.open(address):
        raise TidepoolError(Code.UNFIT_MACHINE, "No browser was found. Open the address yourself.")
