"""Messages about jobs, and where an administrator has them sent."""

import re
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import JobState
from tidepool.model.views import Request

PLAIN, STARTTLS, TLS = "smtp", "smtp+starttls", "smtps"
SMTP_PORTS = {PLAIN: 25, STARTTLS: 587, TLS: 465}
MAX_SETTING_CHARACTERS = 2_000
TEST = "test"  # the event of a message that is about no job
_MAIL_ADDRESS = r"(?=.{3,254}\Z)[A-Za-z0-9_][A-Za-z0-9._+'-]*@[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*"
_HOST = r"(?:[\w-]{1,63}(?:\.[\w-]{1,63})*\.?|\[[0-9A-Fa-f:.]+\])(?::(?P<port>[0-9]{1,5}))?"
_SERVER = rf"(?P<scheme>[a-z+]+)://{_HOST}/?"
_WEBHOOK = rf"(?P<scheme>https?)://(?:[^/?#@ ]*@)?(?P<host>{_HOST})(?:[/?]\S*)?"


class Channel(StrEnum):
    MAIL = "mail"
    WEBHOOK = "webhook"


class Destinations(Request, frozen=True, omit_defaults=True):
    """Where the messages of `notify` go: by `smtp`, to a `webhook`, or both. With neither, there are none."""

    smtp: str = ""  # smtp://HOST, smtp+starttls://HOST or smtps://HOST, perhaps with a port
    sender: str = ""
    login: str = ""
    password: str = ""
    domain: str = ""  # for a user who has no address, and whose name is not one
    webhook: str = ""

    def without_secrets(self) -> "Destinations":
        """A webhook's path is often its key."""
        parts = re.fullmatch(_WEBHOOK, self.webhook)
        return replace(self, password="", webhook=f"{parts['scheme']}://{parts['host']}/..." if parts else "")


class Notice(Struct, frozen=True, omit_defaults=True):
    """One message. It is also the body that a webhook gets."""

    id: str  # the same in every repeat
    event: str  # NOTIFY_END, NOTIFY_HELD or TEST
    user: UserName
    at: float
    text: str  # one line, with none of the user's own words
    job: JobId = ""
    state: JobState | None = None  # of the job that ended or was held
    counts: dict[JobState, int] | None = None  # only for an array
    name: str = ""  # this and `reason` are left out if the job has `campuses`
    reason: str = ""
    example: JobId = ""  # the job of an array that `reason` is about


class NotifyView(Struct, frozen=True):
    destinations: Destinations  # without its secrets
    waiting: int = 0  # messages that no server has taken yet
    troubles: dict[Channel, str] = {}  # why this leader's latest try failed


def check_mail_address(what: str, address: str) -> None:
    if not re.fullmatch(_MAIL_ADDRESS, address):
        raise _invalid(f"{what} must be a mail address such as ada@example.edu, not {address[:80]!r}.")


def check_destinations(given: Destinations) -> None:
    for name in given.__struct_fields__:
        text = getattr(given, name)
        if len(text) > MAX_SETTING_CHARACTERS or not (text.isascii() and text.isprintable()):
            raise _invalid(f"`{name}` must be at most {MAX_SETTING_CHARACTERS:,} printable ASCII characters.")
    if given.webhook and not _scheme_of(given.webhook, _WEBHOOK):
        raise _invalid("The webhook must be an address such as https://chat.example.edu/hooks/KEY.")
    if not given.smtp:
        if given.sender or given.login or given.password or given.domain:
            raise _invalid("Mail needs its server, such as smtp+starttls://mail.example.edu.")
        return
    if (scheme := _scheme_of(given.smtp, _SERVER)) not in SMTP_PORTS:
        forms = ", ".join(f"{each}://HOST" for each in SMTP_PORTS)
        raise _invalid(f"The mail server must be one of {forms}, with a :PORT if it is not the usual one.")
    check_mail_address("The sender", given.sender)
    if given.domain and not re.fullmatch(_MAIL_ADDRESS, f"user@{given.domain}"):
        raise _invalid(f"The domain must be a name such as example.edu, not {given.domain[:80]!r}.")
    if bool(given.login) != bool(given.password):
        raise _invalid("Give both a login and its password, or neither.")
    if given.password and scheme == PLAIN:
        raise _invalid(f"{PLAIN}:// would send the password in the clear. Use {STARTTLS}:// or {TLS}://.")


def _scheme_of(url: str, form: str) -> str:
    """Empty unless it has that form."""
    parts = re.fullmatch(form, url)
    return parts["scheme"] if parts and 0 < int(parts["port"] or 1) < 1 << 16 else ""


def _invalid(message: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, message)
