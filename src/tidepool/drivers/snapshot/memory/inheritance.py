"""Plans a restore in which processes share pages again, which only a fork can bring about.

The first process maps the common areas, and all inherit them. Before each fork, the parent writes there what
the child's branch shares with the parent or with its later branches. In the end each process keeps what is
right for it. Places are handled in cells: runs of them in which no process's sharing changes.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import NamedTuple

from tidepool.checkpoint.tables.arrays import Array, find, np
from tidepool.checkpoint.virtual_files import malformed
from tidepool.drivers.snapshot.memory.index import Process, Spans, decode, pages_of, spans_of


class Change(NamedTuple):
    """To a process's common areas, in places."""

    dropped: Spans
    written: dict[str, Spans]  # by lender


@dataclass
class _Heir:
    lenders: Array  # of what it has in each cell, or -1. Never changed, as children have it too.
    branch: list[str]  # it and its descendants
    wanted: Array | None = None  # for each version, by how many of those that it has yet to part from


class Inheritance:
    def __init__(self, processes: dict[str, Process], first: str) -> None:
        self._processes, self._names = processes, list(processes)
        self._numbers = {name: number for number, name in enumerate(processes)}
        self._edges = np.zeros(1, np.int64)
        for each in processes.values():
            for runs in filter(None, (each.inherited, each.lent, *each.borrowed.values())):
                self._edges = np.union1d(self._edges, decode(runs))
        nothing = np.full(len(self._edges), -1, np.int32)
        self._sole_lenders, versions = nothing.copy(), [self._edges[:0]]
        for number, each in enumerate(processes.values()):
            self._sole_lenders[cells := self._cells(each.lent)] = number
            versions.append(number * len(self._edges) + cells)
        self._versions = np.concatenate(versions)
        self._heirs = {first: _Heir(nothing, self._names)}

    def fork(self, name: str, branch: list[str]) -> Change:
        """Before that process forks the first of `branch`."""
        parent = self._heirs[name]
        its = self._count(branch)
        parent.wanted = (self._count(parent.branch) if parent.wanted is None else parent.wanted) - its
        lenders, cells = np.divmod(self._versions[(its > 0) & (parent.wanted > 0)], len(self._edges))
        is_new = ~np.isin(cells, cells[parent.lenders[cells] == lenders])
        before = parent.lenders
        if is_new.any():
            parent.lenders = before.copy()
            parent.lenders[cells[is_new]] = lenders[is_new]
        self._heirs[branch[0]] = _Heir(parent.lenders, branch)
        return self._change(before, parent.lenders)

    def settle(self, name: str) -> Change:
        """Once it has forked all of its children."""
        before = self._heirs.pop(name).lenders
        lenders, cells = np.divmod(self._versions[self._versions_of(name)], len(self._edges))
        after = np.full_like(before, -1)
        after[cells] = lenders
        return self._change(before, after)

    def _change(self, before: Array, after: Array) -> Change:
        cells = np.flatnonzero(before != after)
        written = {
            self._names[lender]: self._edges[spans_of(cells[after[cells] == lender])]
            for lender in np.unique(after[cells]).tolist()
            if lender >= 0
        }
        return Change(self._edges[spans_of(cells[before[cells] >= 0])], written)

    def _count(self, names: list[str]) -> Array:
        counts = np.zeros(len(self._versions), np.int32)
        for name in filter(self._processes.__contains__, names):
            counts[self._versions_of(name)] += 1
        return counts

    def _versions_of(self, name: str) -> Array:
        process = self._processes[name]
        cells = self._cells(process.inherited)
        keys = [self._sole_lenders[cells].astype(np.int64) * len(self._edges) + cells]
        for lender, runs in (*process.borrowed.items(), (name, process.lent)):
            keys.append(self._numbers.get(lender, -1) * len(self._edges) + self._cells(runs))
        if ((found := find(self._versions, np.concatenate(keys))) < 0).any():
            raise malformed("it lacks pages that its processes share")
        return found

    def _cells(self, runs: bytes) -> Array:
        return pages_of(np.searchsorted(self._edges, decode(runs)))
