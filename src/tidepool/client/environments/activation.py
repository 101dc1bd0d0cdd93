"""The script through which a job's command starts.

Later variables win: the sandbox's, the image's, the packages', the file's, and last the job's own.
"""

import json
import re
import shlex

from tidepool.client.environments.layers import Layer
from tidepool.client.environments.packages import refusal
from tidepool.model.job_paths import OWN_VARIABLES

_SCRIPTS = re.compile(rb"etc/conda/activate\.d/[^/]+\.sh")
_VARIABLES = re.compile(rb"etc/conda/env_vars\.d/[^/]+")
# Packages' scripts are written for bash, and may print, read, or change the arguments or the shell's options.
# Without arguments it is sourced, as for a Snakemake rule, and keeps no variable. A host of 0.6.0 does not
# name the job's own, so there any of the file's that is set already is taken for one.
_ACTIVATE = """#!/bin/sh
[ "$BASH_VERSION" ] || [ $# = 0 ] || ! command -v bash >/dev/null || exec bash "$0" "$@"
tidepool_own=: tidepool_path=${{PYTHONPATH-}} tidepool_java=${{JAVA_TOOL_OPTIONS-}}
[ $# = 0 ] || for tidepool_name in ${{{own}-{names}}}; do
    eval "[ \\"\\${{$tidepool_name+set}}\\" ] && tidepool__$tidepool_name=\\$$tidepool_name" &&
        tidepool_own="$tidepool_own; export $tidepool_name=\\"\\$tidepool__$tidepool_name\\""
done
unset {own}
export CONDA_PREFIX={prefix}
tidepool_chosen() {{ {variables}eval "$tidepool_own"; }}
tidepool_activate() {{ {of_packages}tidepool_chosen; {scripts}set +eu; }}
tidepool_activate </dev/null >&2
tidepool_chosen
[ $# = 0 ] || case ${{PYTHONPATH-}} in
    *"${{tidepool_path##*:}}"*) ;;
    *) export PYTHONPATH="${{PYTHONPATH:+$PYTHONPATH:}}${{tidepool_path##*:}}" ;;
esac
case ${{JAVA_TOOL_OPTIONS-}} in
    *"$tidepool_java"*) ;;
    *) export JAVA_TOOL_OPTIONS="$tidepool_java ${{JAVA_TOOL_OPTIONS-}}" ;;
esac
exec "$@"
"""


def is_for_it(path: bytes) -> bool:
    """Without any such file, and without variables, a job needs no shell to start."""
    return bool(_SCRIPTS.fullmatch(path) or _VARIABLES.fullmatch(path))


def script(prefix: str, layers: list[Layer], variables: dict[str, str]) -> str:
    paths = {each.path for layer in layers for each in layer.entries if _SCRIPTS.fullmatch(each.path)}
    files = {
        entry.path: reader.read()
        for layer in layers
        if any(_VARIABLES.fullmatch(each.path) for each in layer.entries)
        for entry, reader in layer.files(_VARIABLES.fullmatch)
        if reader
    }
    of_packages: dict[str, str] = {}
    for path in sorted(files):
        try:
            of_packages |= {name: str(value) for name, value in json.loads(files[path]).items()}
        except (ValueError, AttributeError):
            raise refusal(f"A package's {path.decode(errors='replace')} holds no variables.") from None
    return _ACTIVATE.format(
        prefix=prefix,
        own=OWN_VARIABLES,
        names=" ".join(variables),
        scripts="".join(f". {prefix}/{shlex.quote(path.decode())}; " for path in sorted(paths)),
        of_packages=_exports(of_packages),
        variables=_exports(variables),
    )


def _exports(variables: dict[str, str]) -> str:
    return "".join(f"export {shlex.quote(f'{name}={value}')}; " for name, value in variables.items())
