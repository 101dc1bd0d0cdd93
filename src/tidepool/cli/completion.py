"""Shell completion."""

import click
from click.shell_completion import BashComplete, FishComplete, ZshComplete

SHELLS = {"bash": BashComplete, "zsh": ZshComplete, "fish": FishComplete}


@click.command()
@click.argument("shell", type=click.Choice(list(SHELLS)))
@click.pass_context
def completion(ctx: click.Context, shell: str) -> None:
    """Print a script that completes commands, flags and job ids.

    \b
    bash, zsh:  eval "$(tidepool completion bash)"
    fish:       tidepool completion fish | source
    """
    click.echo(SHELLS[shell](ctx.find_root().command, {}, "tidepool", "_TIDEPOOL_COMPLETE").source())
