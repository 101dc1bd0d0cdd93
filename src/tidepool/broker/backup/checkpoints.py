"""Salvages the checkpoints that were exported since a backup, from old brokers' vaults, by their labels."""

from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property

import msgspec

from tidepool.broker.backup.editing import LedgerEditor
from tidepool.broker.core.recovery.labels import Label
from tidepool.broker.ledger.interface import Record
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Section
from tidepool.files import blobs
from tidepool.files.bundle import parse_manifest
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest


class SalvagedCheckpoints:
    def __init__(self, recovered: list[Record], signer: Signer, vault: Disk) -> None:
        self._records = recovered
        self._signer = signer
        self._vault = vault
        self._labels: dict[Namespace, dict[Label, None]] = {}

    @cached_property
    def _editor(self) -> LedgerEditor:
        return LedgerEditor(self._records, self._signer)

    def copy_from(self, old: Disk) -> None:
        for namespace, label in labels_in(old, self._signer):
            if self._editor.core.labels.is_wanted(label, namespace.user):
                self._labels.setdefault(namespace, {})[label] = None
        for namespace in self._labels:
            for digest in self._vault.lacking(namespace, old.in_sight(namespace)[0]):
                if blob := _blob(old, namespace, digest):
                    self._vault.put(namespace, digest, blob)

    def finish(self) -> tuple[list[Record], list[Namespace]]:
        """The ledger with those that are whole, and the uploads that are not."""
        if not self._labels:
            return self._records, []
        missed = []
        for namespace, labels in self._labels.items():
            needed = _blobs_of(namespace, self._vault)
            if not needed or self._vault.lacking(namespace, needed):
                missed.append(namespace)
                continue
            for label in labels:
                self._editor.core.labels.take_back(label, namespace.upload[1])
        return self._editor.finish(), missed


def labels_in(disk: Disk, signer: Signer) -> Iterator[tuple[Namespace, Label]]:
    for namespace in disk.namespaces():
        if namespace.section is not Section.INPUTS:
            continue
        # Without its manifest, any blob may be a label.
        for digest in sorted(set(disk.in_sight(namespace)[0]) - _blobs_of(namespace, disk)):
            if label := _label(disk, namespace, digest, signer):
                yield namespace, label


def _label(disk: Disk, namespace: Namespace, digest: Digest, signer: Signer) -> Label | None:
    with suppress(TidepoolError, msgspec.DecodeError, UnicodeError, RecursionError):
        label = msgspec.msgpack.decode(blobs.decode(digest, _blob(disk, namespace, digest)), type=Label)
        if label.bundle.digest == namespace.upload[0] and signer.made_save(label.job, label.save):
            return label
    return None


def _blob(disk: Disk, namespace: Namespace, digest: Digest) -> bytes:
    """Empty if it cannot be read."""
    with suppress(TidepoolError, OSError):
        return disk.get(namespace, digest)
    return b""


def _blobs_of(namespace: Namespace, disk: Disk) -> set[Digest]:
    """Its manifest and parts. Empty if the manifest cannot be read there."""
    bundle = namespace.upload[0]
    with suppress(TidepoolError):
        return {bundle, *parse_manifest(bundle, _blob(disk, namespace, bundle)).parts}
    return set()
