"""The `tidepool` command. A command's module is imported only when it runs, so that each starts quickly.

A command reports a user's error by raising TidepoolError, which `main` prints and turns into an exit code.
"""

import atexit
import errno
import gc
import io
import os
import sys
from importlib import import_module
from typing import TextIO

import click

from tidepool.cli.text import printable, without_tokens
from tidepool.model.errors import Code, TidepoolError

EXIT_FAILED = 1
EXIT_OVERLOADED = 3

# Each section of the help, with the modules that define its commands under the same names.
SECTIONS: dict[str, dict[str, tuple[str, ...]]] = {
    "Running jobs": {
        "login": ("login",),
        "check": ("check",),
        "convert": ("convert",),
        "submit": ("submit",),
        "inspect": ("status", "history"),
        "follow": ("logs", "wait"),
        "live": ("ps", "ls", "tail"),
        "fetch": ("fetch",),
        "data": ("data", "origins"),
        "control": ("edit", "cancel", "save", "hold", "release", "rerun", "remove"),
        "overview": ("hosts", "pool"),
        "web": ("web",),
        "image": ("image",),
    },
    "Trying it on one machine": {"local": ("demo", "local")},
    "Running a pool": {
        "deploy": ("init", "broker", "site"),
        "owner": ("host",),
        "access": ("token", "revoke"),
        "users": ("user", "users", "group", "groups"),
        "providers": ("providers",),
        "usage": ("usage",),
        "audit": ("audit",),
        "doctor": ("doctor",),
        "upkeep": ("fleet", "drain", "undrain", "brokers"),
        "backup": ("backup",),
        "container": ("container",),
        "notify": ("notify",),
    },
    "Your shell": {"completion": ("completion",)},
}
MODULES = {
    name: module for section in SECTIONS.values() for module, names in section.items() for name in names
}

NEED_LINUX = ("local", "deploy", "owner", "access", "backup")  # modules whose commands work on a node


def _load(name: str) -> click.Command:
    if sys.platform == "win32" and MODULES[name] in NEED_LINUX:
        return _needs_linux(name)
    command: click.Command = getattr(import_module(f"tidepool.cli.{MODULES[name]}"), name)
    return command


def _needs_linux(name: str) -> click.Command:
    def refuse() -> None:
        raise TidepoolError(Code.UNFIT_MACHINE, f"`tidepool {name}` needs Linux.")

    anything = {"ignore_unknown_options": True, "allow_extra_args": True}
    return click.Command(name, anything, refuse, help="Needs Linux.")


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        return _load(cmd_name) if cmd_name in MODULES else None

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] not in MODULES and not ctx.resilient_parsing:
            from difflib import get_close_matches

            for close in get_close_matches(args[0], MODULES, n=1):
                ctx.fail(f"No such command {args[0]!r}. Did you mean {close!r}?")
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, section in SECTIONS.items():
            commands = [_load(name) for names in section.values() for name in names]
            with formatter.section(title):
                formatter.write_dl([(f"{each.name:<10}", each.get_short_help_str(100)) for each in commands])

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except TidepoolError as error:
            lines = (printable(line) for line in without_tokens(error.message).split("\n"))
            click.echo("Error: " + "\n".join(lines), err=True)
            sys.exit(EXIT_OVERLOADED if error.code is Code.OVERLOADED else EXIT_FAILED)
        except click.UsageError as error:
            if (message := without_tokens(error.format_message())) != error.format_message():
                raise click.UsageError(message, error.ctx) from None
            raise
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # or the last flush would fail too
            click.echo(f"Error: Cannot write {error.filename or 'the output'}: {error.strerror}.", err=True)
            sys.exit(EXIT_FAILED)


def _writing_all(stream: TextIO) -> TextIO:
    """Under PYTHONUNBUFFERED a stream drops what a short write leaves. A buffer writes the rest, or fails."""
    if not isinstance(getattr(stream, "buffer", None), io.RawIOBase):
        return stream
    return open(stream.fileno(), "w", 1, stream.encoding, stream.errors, closefd=False)


@click.group(name="tidepool", cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="tidepool-cloud")
def main() -> None:
    """Run long jobs on desktops that vanish without warning.

    TIDEPOOL_CONFIG names your client file (default: ~/.config/tidepool/client.toml).
    """
    sys.stdout, sys.stderr = _writing_all(sys.stdout), _writing_all(sys.stderr)
    if not gc.isenabled():
        gc.freeze()  # all that was loaded
        gc.enable()
    atexit.register(gc.freeze)  # skips the last collection, which a short command would only wait for
