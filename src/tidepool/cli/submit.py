"""`tidepool submit`."""

import shlex
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import click

from tidepool.cli.options import DURATION, SIZE, Parsed, connect, json_option
from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note, print_json, show_warnings
from tidepool.client.job_file import JobFile, read_job_file, signal_name
from tidepool.client.lint import lint
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import HOST_ARCHITECTURE, VM, architecture_name

_COMMAND = "tidepool.command"


class _EndsWithCommand(click.Command):
    """Keeps what follows `--` apart, where click would mix it with the job file's name."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        split = args.index("--") if "--" in args else len(args)
        ctx.meta[_COMMAND] = tuple(map(_text, args[split + 1 :]))
        return super().parse_args(ctx, args[:split])

    def collect_usage_pieces(self, ctx: click.Context) -> list[str]:
        return ["[JOB.toml]", "[OPTIONS]", "[-- COMMAND...]"]


def _text(argument: str) -> str:
    """Bytes that the locale could not read are taken as UTF-8."""
    return argument.encode(errors="surrogateescape").decode(errors="surrogateescape")


def _words(text: str) -> tuple[str, ...]:
    try:
        return tuple(shlex.split(_text(text)))
    except ValueError as error:
        raise TidepoolError(Code.INVALID, f"{error}.") from None


def _listed(texts: Iterable[str]) -> tuple[str, ...]:
    return tuple(each.strip() for text in texts for each in text.split(","))


def _codes(text: str) -> tuple[int, ...]:
    try:
        return tuple(map(int, _listed([text])))
    except ValueError:
        raise TidepoolError(Code.INVALID, "Write exit codes as in 0,10.") from None


def _variable(text: str) -> tuple[str, str]:
    name, equals, value = _text(text).partition("=")
    if not equals:
        raise TidepoolError(Code.INVALID, f"Write {text[:60]}=VALUE.")
    return name, value


@click.command(cls=_EndsWithCommand)
@click.argument("files", nargs=-1, type=click.Path(path_type=Path))
@click.option("--command", type=Parsed("text", _words), help="The command, split as a shell would.")
@click.option("--name", type=_text, metavar="TEXT", help="A name to know it by.")
@click.option(
    "-i",
    "--input",
    "--inputs",
    "inputs",
    multiple=True,
    type=click.Path(),
    help="A file, folder, URL or job:ID/PATH, under its base name. '.' or a last slash means its contents.",
)
@click.option("--result", "--results", "results", multiple=True, metavar="GLOB", help="Keep only these.")
@click.option("-e", "--env", multiple=True, type=Parsed("name=value", _variable), help="Set a variable.")
@click.option("--array", type=int, metavar="N", help="Run N jobs, each with its own TIDEPOOL_TASK.")
@click.option(
    "--each", type=click.Path(), metavar="CSV", help="Run a job for each row, and fill in {column}."
)
@click.option("--after", multiple=True, metavar="JOB", help="Start once that job or array has succeeded.")
@click.option("--success-codes", multiple=True, type=Parsed("n,...", _codes), help="Default: 0.")
@click.option("--leftovers", metavar="RULE", help="For what outlives the command: wait (default) or kill.")
@click.option("--memory", type=SIZE, help="Default: 2GB.")
@click.option("--disk", type=SIZE, help="Default: 6GB.")
@click.option("--max-memory", type=SIZE, help="Give it more memory as it needs it, up to this.")
@click.option("--max-disk", type=SIZE, help="Give it more disk as it needs it, up to this.")
@click.option("--priority", type=int, metavar="N", help="Higher goes first among your jobs. Default: 0.")
@click.option("--max-running", type=int, metavar="N", help="The most jobs of the array that run at once.")
@click.option("--notify", multiple=True, metavar="EVENT", help="When to send a message: end, held or none.")
@click.option("--notify-optional", is_flag=True, default=None, help="Run it even if no message can be sent.")
@click.option("--workdir", type=_text, metavar="PATH", help="Where it sees its directory. Default: /work.")
@click.option("--cores", type=int, metavar="N", help="Default: 1.")
@click.option("--label", "--labels", "labels", multiple=True, help="Run only on hosts with this label.")
@click.option("--campus", "--campuses", "campuses", multiple=True, help="Use only these campuses' hosts.")
@click.option("--architecture", type=architecture_name, metavar="NAME", help=f"Default: {HOST_ARCHITECTURE}.")
@click.option("--time-limit", type=DURATION, help="Of running, over all its instances.")
@click.option("--retries", type=int, metavar="N", help="After its own failures. A lost host uses none.")
@click.option("--checkpoint", metavar="KIND", help="What is saved: snapshot, the default, or exit.")
@click.option("--checkpoint-every", type=DURATION, help="By default the pool chooses.")
@click.option("--checkpoint-signal", type=signal_name, hidden=True)  # these two are accepted, and ignored
@click.option("--restart-files", multiple=True, hidden=True)
@click.option("--runtime", metavar="NAME", help="process, the default, or vm.")
@click.option("--container", metavar="IMAGE", help="Its root: a SIF, archive, folder, URL or docker://NAME.")
@click.option(
    "--software",
    type=click.Path(),
    metavar="PATH",
    help="A folder, environment.yml or requirements.txt, to see at /software.",
)
@click.option("--data", multiple=True, type=click.Path(), help="A path, URL or pool:NAME to see in /data.")
@click.option("--image", type=click.Path(), metavar="DIR", help="For a VM. Default: the pool's.")
@click.option("--key", help="The same key gives the same job, however often it is submitted.")
@json_option
@click.pass_context
def submit(
    ctx: click.Context, /, files: tuple[Path, ...], key: str | None, as_json: bool, **flags: Any
) -> None:
    """Submit a job or an array, and print its id.

    Flags win over the job file. Exits 3 if the pool is overloaded.
    """
    show_warnings()
    job = _job_file(files).overridden_by(_given(flags, ctx.meta[_COMMAND]))
    spec, software, table = job.spec(), job.software_folder(), job.table()
    for problem in lint(job, table.rows if table else ()):
        note(f"Warning: {problem}")
    client = connect()
    if spec.notify and spec.notify_optional and not client.me().gets_messages:
        note("Warning: This pool has no way to send you messages, so `notify` will send none.")
    if spec.runtime == VM and software is None:
        from tidepool.cli.default_image import provide_default_image

        provide_default_image(client)
    with progress_bar(
        "Packing and uploading" if software else "Uploading",
        shown=bool(job.inputs or software or job.software or job.data or job.container),
    ) as progress:
        job_id = client.submit(
            spec,
            inputs=job.inputs,
            each=table,
            software=software,
            data=job.data,
            guest_software=job.guest_software(),
            key=key,
            progress=progress,
        )
    if as_json:
        print_json({"id": job_id, "jobs": len(table.rows) if table else spec.array or 1})
    else:
        click.echo(job_id)


def _job_file(files: tuple[Path, ...]) -> JobFile:
    hint = f"To run a command, put -- before it: tidepool submit -- {shlex.join(map(str, files))}"
    if len(files) > 1:
        raise click.UsageError(f"Give one job file, and -i before each input. {hint}")
    try:
        return read_job_file(files[0]) if files else JobFile()
    except TidepoolError as error:
        if files[0].suffix.lower() == ".toml":
            raise
        raise TidepoolError(
            error.code, f"{error}\n{hint}\nFor a file of HTCondor or Slurm, use `tidepool convert`."
        ) from None


def _given(flags: dict[str, Any], command: tuple[str, ...]) -> JobFile:
    if command and flags["command"] is not None:
        raise click.UsageError("Give the command once: with --command, or after --.")
    for name, values in {
        "data": flags["data"],
        "software": [flags["software"]],
        "image": [flags["image"]],
    }.items():
        if "" in values:
            raise click.UsageError(f"--{name} is empty. Name a file or a folder.")
    gathered: dict[str, Any] = {
        "command": command or flags["command"],
        "env": dict(flags["env"]),
        "results": tuple(map(_text, flags["results"])) or None,
        "restart_files": tuple(map(_text, flags["restart_files"])) or None,
        "labels": _listed(flags["labels"]) or None,
        "campuses": _listed(flags["campuses"]) or None,
        "notify": () if flags["notify"] == ("none",) else _listed(flags["notify"]) or None,
        "after": _listed(flags["after"]) or None,
        "success_codes": sum(flags["success_codes"], ()) or None,
    }
    return JobFile(**flags | gathered)
