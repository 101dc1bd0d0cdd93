"""The command line of a benchmark that is a choice of trials, each named after its function."""

import argparse
from collections.abc import Callable, Sequence


def parser_of(description: str | None) -> argparse.ArgumentParser:
    return argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)


def parse_trials(
    parser: argparse.ArgumentParser, trials: Sequence[Callable[..., None]]
) -> argparse.Namespace:
    """The options, with the chosen functions as `trials`."""
    by_name = {trial.__name__: trial for trial in trials}
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=f"{', '.join(by_name)}; by default all")
    options = parser.parse_args()
    if unknown := set(options.trials) - set(by_name):
        parser.error(f"there is no trial called {min(unknown)}")
    options.trials = [by_name[name] for name in options.trials or by_name]
    return options


def run_trials(description: str | None, trials: Sequence[Callable[[], None]]) -> None:
    for trial in parse_trials(parser_of(description), trials).trials:
        trial()
