"""Reads what a program printed: lines of a kind and `name=number` pairs."""


def lines_of(text: str, kind: str) -> list[dict[str, float]]:
    lines = (line.removeprefix("[not committed] ").split() for line in text.splitlines())
    return [
        {name: float(value) for name, _, value in (pair.partition("=") for pair in words[1:])}
        for words in lines
        if words[:1] == [kind]
    ]


def useful_share(text: str, since: float, until: float) -> float:
    """Of the time between two reports of progress. A program that hardly reported did nothing."""
    reports = [line for line in lines_of(text, "progress") if since <= line["at"] <= until]
    if len(reports) < 2:
        return 0.0
    first, last = reports[0], reports[-1]
    return (last["useful"] - first["useful"]) / (last["at"] - first["at"])
