"""The pool's links, metered apart from the product's own accounts of them."""

from drills.scenario import Scenario

WINDOW_SECONDS = 10.0


class Wire:
    """One direction of a link."""

    __slots__ = (
        "_changed_at",
        "_excess",
        "_window",
        "budget",
        "capacity",
        "carried",
        "name",
        "rate",
        "worst",
    )

    def __init__(self, name: str, capacity: float, share: float) -> None:
        self.name = name
        self.capacity = capacity
        self.budget = capacity * share
        self.rate = 0.0
        self.carried = 0.0
        self.worst = 0.0  # the most used in any window, over the budget; an upper bound
        self._changed_at = 0.0
        self._window = -WINDOW_SECONDS
        self._excess = 0.0

    def change(self, by: float, now: float) -> None:
        elapsed = now - self._changed_at
        if elapsed and self.rate > 1:
            self.carried += self.rate * elapsed
            use = self.rate / self.budget
            if use > 1.0001:
                if self._changed_at - self._window > WINDOW_SECONDS:
                    self._window, self._excess = self._changed_at, 0.0
                self._excess += (use - 1) * min(elapsed, WINDOW_SECONDS)
                use = 1 + self._excess / WINDOW_SECONDS
            if use > self.worst:
                self.worst = use
        self._changed_at = now
        self.rate += by


class Wires:
    def __init__(self, scenario: Scenario) -> None:
        self.labs: list[Wire] = []
        self.uplinks: list[Wire] = []
        self._ways: dict[str, list[tuple[Wire, Wire]]] = {}
        by_lab: dict[str | None, tuple[int, tuple[Wire, Wire], tuple[Wire, Wire]]] = {}
        for campus in scenario.campuses:
            uplink = _both_ways(campus.name, campus.uplink, campus.share)
            self.uplinks += uplink
            for lab in campus.labs:
                link = _both_ways(lab.name, lab.link, campus.share)
                self.labs += link
                by_lab[lab.name] = (campus.host_link, link, uplink)
        for node in scenario.nodes():
            if node.lab:
                host_link, link, uplink = by_lab[node.lab]
                self._ways[node.name] = [_both_ways(node.name, host_link, 1.0), link, uplink]

    def between(self, source: str | None, target: str | None) -> list[Wire]:
        """None stands for the vault, which is taken to be on another campus."""
        if source is None or target is None:
            return [way[source is None] for way in self._ways[source or target or ""]]
        crossed: list[Wire] = []
        for leaving, entering in zip(self._ways[source], self._ways[target], strict=True):
            if leaving == entering:
                break
            crossed += (leaving[0], entering[1])
        return crossed

    def read_meters(self, now: float) -> None:
        for wire in (*self.labs, *self.uplinks):
            wire.change(0, now)


def _both_ways(name: str, capacity: float, share: float) -> tuple[Wire, Wire]:
    return Wire(f"{name} out", capacity, share), Wire(f"{name} in", capacity, share)
