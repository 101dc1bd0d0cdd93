"""Types for the fields of a file's struct. Each is typed as text, and arrives parsed."""

from collections.abc import Callable
from typing import Annotated, TypeAlias

from msgspec import Meta

from tidepool.model.limits import check_name
from tidepool.model.units import parse_duration, parse_rate, parse_size
from tidepool.net.addresses import checked_address


def parsed_by(parse: Callable[[str], object]) -> Meta:
    """Marks a field whose value the reader passes, as text, through `parse`, which raises `TidepoolError`."""
    return Meta(extra={"parse": parse})


def checked_name(text: str) -> str:
    check_name("name", text)
    return text


Size: TypeAlias = Annotated[int, parsed_by(parse_size)]
Duration: TypeAlias = Annotated[float, parsed_by(parse_duration)]
Rate: TypeAlias = Annotated[int, parsed_by(parse_rate)]
Name: TypeAlias = Annotated[str, parsed_by(checked_name)]
HostAndPort: TypeAlias = Annotated[str, parsed_by(checked_address)]
Count: TypeAlias = Annotated[int, Meta(ge=1, le=1 << 31)]
