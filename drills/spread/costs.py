"""What a run took of its machines."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator

from drills.spread.notes import Note, Outside, Usage
from tidepool.model.units import format_size

_TARGET = 0.7  # of a core


def describe_costs(notes: dict[str, list[Note]]) -> Iterator[str]:
    """Means and peaks are over the intervals between readings."""
    readings = [[note for note in own if isinstance(note, Usage)] for own in notes.values()]
    cores: defaultdict[str, list[float]] = defaultdict(list)
    memory: defaultdict[str, list[int]] = defaultdict(list)
    for earlier, later in itertools.chain.from_iterable(map(itertools.pairwise, readings)):
        for name in earlier.servers.keys() & later.servers.keys():
            spent = later.servers[name].cpu_seconds - earlier.servers[name].cpu_seconds
            if spent >= 0:  # or it was restarted
                cores[name].append(spent / (later.at - earlier.at))
                memory[name].append(later.servers[name].memory)
    for name, shares in sorted(cores.items()):
        over = sum(each > _TARGET for each in shares) / len(shares)
        yield (
            f"{name:<15}{statistics.mean(shares):.0%} of a core, at most {max(shares):.0%}, "
            f"and over {_TARGET:.0%} for {over:.1%} of the time; {format_size(max(memory[name]))}"
        )
    computing = {address for address, own in notes.items() if any(isinstance(each, Outside) for each in own)}
    others = (own for address, own in zip(notes, readings, strict=True) if address not in computing)
    if of_hosts := [own for own in others if len(own) > 1 and not any(each.servers for each in own)]:
        busy = [[_busy(*pair) for pair in itertools.pairwise(own)] for own in of_hosts]
        most_memory = max(each.memory for own in of_hosts for each in own)
        most_disk = max(each.disk - own[0].disk for own in of_hosts for each in own)
        yield (
            f"{'Hosts':<15}their machines were {statistics.mean(map(statistics.mean, busy)):.0%} busy, "
            f"and the busiest {max(map(statistics.mean, busy)):.0%}; one used at most "
            f"{format_size(most_memory)} of memory and {format_size(most_disk)} of disk"
        )


def _busy(earlier: Usage, later: Usage) -> float:
    return 1 - (later.idle - earlier.idle) / max(1, later.total - earlier.total)
