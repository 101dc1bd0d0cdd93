"""`tidepool ps`, `ls` and `tail`."""

import codecs
import re
import shlex
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence

import click

from tidepool.cli.describe import in_use
from tidepool.cli.options import complete_job, connect, json_option, user_option
from tidepool.cli.text import note, print_json, printable, table
from tidepool.model.live import FolderEntry, Process
from tidepool.model.units import format_duration, format_size

MOST_INDENTS = 8
LATEST_TIME = 32_000_000_000  # that every system can show, and a job may give its files any
_COLOURS = re.compile(r"\x1b\[[0-9;:]*[mK]")
_BETWEEN_BREAKS = re.compile(r"[^\n\r\t]+")
_MARKS = {"folder": "/", "fifo": "|", "socket": "="}

job_argument = click.argument("job", shell_complete=complete_job)


@click.command()
@job_argument
@json_option
@user_option
def ps(job: str, as_json: bool, user: str | None) -> None:
    """List a running job's processes, and what each uses."""
    seen = connect(user).ps(job)
    if as_json:
        print_json(seen.processes)
        return
    click.echo(table(("PID", "STATE", "CORES", "MEMORY", "CPU", "THREADS", "COMMAND"), _rows(seen.processes)))
    note(f"In all: {in_use(seen.cores_in_use, seen.memory_in_use, seen.count)}.")


@click.command()
@job_argument
@click.argument("path", default=".")
@json_option
@user_option
def ls(job: str, path: str, as_json: bool, user: str | None) -> None:
    """List a running job's files as they are now.

    PATH starts from the job's directory, or is in its /work, /tmp, /var/tmp or /dev/shm.
    """
    entries = connect(user).ls(job, path)
    if as_json:
        print_json(list(entries))
    else:
        sys.stdout.writelines(map(_line, entries))


@click.command()
@job_argument
@click.argument("file")
@click.option("-n", "--lines", type=click.IntRange(0, 1 << 62), default=10, metavar="N", help="Default: 10.")
@click.option("-a", "--all", "everything", is_flag=True, help="Print the whole file.")
@click.option("-f", "--follow", is_flag=True, help="Go on until the job is over, through any restore.")
@user_option
def tail(job: str, file: str, lines: int, everything: bool, follow: bool, user: str | None) -> None:
    """Print the end of a running job's file as it is now.

    It is not committed: if the host is lost, the job writes it anew. A terminal is shown control characters
    spelt out, and anything else gets the file's own bytes.
    """
    client = connect(user, endless=follow)
    parts = client.tail_file(job, file, lines=None if everything else lines, follow=follow, on_note=note)
    if not sys.stdout.isatty():
        for data in parts:
            click.echo(data, nl=False)
        return
    for text in codecs.iterdecode(parts, "utf-8", "backslashreplace"):
        click.echo(_BETWEEN_BREAKS.sub(lambda found: printable(found[0]), _COLOURS.sub("", text)), nl=False)


def _rows(processes: Sequence[Process]) -> Iterator[tuple[object, ...]]:
    """Each below its parent."""
    children, seen = defaultdict[int | None, list[Process]](list), set[int]()
    for each in processes:
        children[each.parent if each.parent in seen else None].append(each)
        seen.add(each.pid)
    pending = [(each, 0) for each in reversed(children[None])]
    while pending:
        each, depth = pending.pop()
        pending += [(child, depth + 1) for child in reversed(children.pop(each.pid, []))]
        command = "  " * min(depth, MOST_INDENTS) + shlex.join(each.command)
        used = f"{each.cores_in_use:.2f}", format_size(each.memory), format_duration(each.cpu_seconds)
        yield each.pid, each.state, *used, each.threads, command


def _line(entry: FolderEntry) -> str:
    size = format_size(entry.size) if entry.kind == "file" else "-"
    is_sane = 0 <= entry.modified_at < LATEST_TIME
    when = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(entry.modified_at)) if is_sane else "?"
    name = entry.name + (f" -> {entry.target}" if entry.target else _MARKS.get(entry.kind, ""))
    return f"{size:>9}  {when:19}  {printable(name)}\n"
