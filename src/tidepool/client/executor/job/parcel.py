"""What travels with a function, and what comes back."""

from typing import NamedTuple


class Source(NamedTuple):
    file: str | None  # None for a folder without __init__.py
    text: bytes
    is_package: bool


class Imports(NamedTuple):
    """The user's own modules."""

    sources: dict[str, Source]
    imported: list[str]  # those that the caller has imported, in order
    small_values: dict[tuple[str, str], bytes]  # by module and name, in case what makes one fails in the job
    home: str  # the caller's folder
    beside: dict[str, list[str] | None]  # the other names in each module's folder, unless they are many


class Variable(NamedTuple):
    number: int
    digest: bytes
    pickled: bytes | None  # its value, and those of its objects that later variables reach too


class State(NamedTuple):
    """The variables of a module, a class or an enum's member."""

    owner: bytes
    variables: dict[str, Variable]
    virtual: bytes  # an abstract class's registered subclasses


class Parcel(NamedTuple):
    imports: Imports
    classes: bytes  # the script's, still bare
    states: list[State]
    function: bytes  # with the libraries' settings and the initializer


class Outcome(NamedTuple):
    pickled: bytes  # the result, or the exception if there is a traceback
    traceback: str
    seconds: float
    drawn: dict[bytes, str]  # the modules whose seeded generators the call drew from, by their first states
    sought: list[str]  # the caller's paths that it looked for in vain
