"""Finds parents whose children take their counts along, as under SA_NOCLDWAIT. It blocks."""

import signal

_PARENT, _CHILDRENS_FAULTS, _IGNORED = 1, 8, 30


class LostCounts:
    """Any child that is collected adds page faults to its parent's."""

    def __init__(self) -> None:
        self._before: dict[int, list[str]] = {}
        self._doubted: dict[int, str] = {}  # each that lost a child, with that count from before

    def are_any(self, tree: dict[int, list[str]]) -> bool:
        """Given the agent and its descendants, with the fields that follow the name in /proc/PID/stat."""
        now = {pid: fields for pid, fields in list(tree.items())[1:] if len(fields) > _IGNORED}
        faults = {pid: fields[_CHILDRENS_FAULTS] for pid, fields in now.items() if fields[0] != "Z"}
        # It takes two looks, as a child may be collected in the middle of one.
        self._doubted = {pid: count for pid, count in self._doubted.items() if faults.get(pid) == count}
        are_any = bool(self._doubted)
        for parent in {int(self._before[pid][_PARENT]) for pid in self._before.keys() - now.keys()}:
            if parent in self._before:
                self._doubted[parent] = self._before[parent][_CHILDRENS_FAULTS]
        self._before = now
        return are_any or any(int(fields[_IGNORED]) >> signal.SIGCHLD - 1 & 1 for fields in now.values())
