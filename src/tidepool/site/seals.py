"""What a controller gives hosts to keep for a later one. It is sealed, or a host could make it up."""

import hmac

import msgspec
from blake3 import blake3

from tidepool.model.host_messages import Ahead, SealedCapture
from tidepool.model.ids import JobId
from tidepool.model.job import JobRecord, Proposal

_OF_CAPTURES = " capture"  # added to the key, so that neither kind can pass for the other


def sealed(record: JobRecord, key: str) -> Ahead:
    encoded = msgspec.msgpack.encode(record)
    return Ahead(encoded, _mac(encoded, key))


def is_sealed(shown: Ahead | SealedCapture, key: str) -> bool:
    return bool(key) and hmac.compare_digest(shown.mac.encode(), _mac(shown.encoded, key).encode())


def sealed_capture(job: JobId, proposal: Proposal, wall: float, key: str) -> SealedCapture:
    encoded = msgspec.msgpack.encode((job, proposal, wall))
    return SealedCapture(encoded, _mac(encoded, key + _OF_CAPTURES))


def opened_capture(shown: SealedCapture, job: JobId, key: str) -> tuple[Proposal, float] | None:
    """With the time of its safe point. None unless it was sealed for that job."""
    if not (key and is_sealed(shown, key + _OF_CAPTURES)):
        return None
    of, proposal, wall = msgspec.msgpack.decode(shown.encoded, type=tuple[JobId, Proposal, float])
    return (proposal, wall) if of == job else None


def _mac(encoded: bytes, key: str) -> str:
    return blake3(encoded, key=blake3(key.encode()).digest()).hexdigest(16)
