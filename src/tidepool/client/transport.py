"""HTTPS to whichever broker answers.

Every request is safe to repeat, so silence is met by asking the next broker. Deadlines start short, which
gets past a paused broker quickly, and grow with each miss, which lets a slow one finish.
"""

import http.client
import math
import os
import random
import socket
import ssl
import sys
import time
from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from tidepool import linux
from tidepool.client import handshakes, proxy
from tidepool.client.config import ClientConfig
from tidepool.client.last_stamp import LastStamp
from tidepool.client.numbering import Change, Numbering
from tidepool.client.progress import ignore
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, UserName
from tidepool.model.limits import user_name
from tidepool.model.problem import HTTP_STATUS, error_in
from tidepool.model.routes import ACT_AS_HEADER, FORGOTTEN, POSITION_HEADER, STAMP_HEADER
from tidepool.net.addresses import LEADER_HEADER
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import visitor_context

PATIENCE_SECONDS = 60.0
FOREVER = math.inf
FIRST_DEADLINE_SECONDS = 2.0
LAST_DEADLINE_SECONDS = 30.0
DEADLINE_GROWTH = 1.5
HEDGE_SECONDS = 0.1  # between one broker's handshake and the next one's
HEDGE_SHARE = 0.1  # of an outage so far, or a near broker that cannot serve would win every race
FORWARDS_A_HANDSHAKE = 6  # cost the leader about the same, so a short command does not move to it
MOVE_AGAIN_SECONDS = 20.0  # to the leader, after another broker has won that race
LONGEST_PAUSE_SECONDS = 0.5
QUIET_SECONDS = 3.0  # how long an outage lasts before it is worth a word
POSITIONS_AT_ONCE = 4  # asked for without a pause, while others keep changing the same thing
MAX_ANSWER_BYTES = 256 << 20
MAX_IDLE_CONNECTIONS = 32
PIECE_BYTES = 32 << 10


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class _StrangerError(TidepoolError):
    """Something else answers at the brokers' addresses, such as a Wi-Fi login page. It was sent nothing."""


class _Connection(http.client.HTTPConnection):
    """A verified connection to one broker. It never reopens by itself, which would skip TLS."""

    auto_open = 0

    def __init__(self, address: Address, line: ssl.SSLSocket) -> None:
        super().__init__(address)
        self.address = address
        self.sock = line
        self.process = os.getpid()
        self._unsent = bytearray()

    def send(self, data: Any) -> None:
        """Held back, so that a head and its body wake the broker once."""
        self._unsent += data

    def getresponse(self) -> http.client.HTTPResponse:
        """Sends in pieces, because TLS gives a whole write one deadline, however steadily it moves."""
        unsent, self._unsent = self._unsent, bytearray()
        for start in range(0, len(unsent), PIECE_BYTES):
            super().send(unsent[start : start + PIECE_BYTES])
        return super().getresponse()


class Transport:
    """Keeps connections alive, and may be shared by threads.

    `patience` is how long a request outlasts an outage. `on_outage` is told once of each long one.
    """

    def __init__(
        self,
        config: ClientConfig,
        *,
        patience: float = PATIENCE_SECONDS,
        on_outage: Callable[[str], None] = ignore,
        as_user: UserName | None = None,
        client_file: Path | None = None,
    ) -> None:
        self._last_stamp = LastStamp(client_file)
        self._numbering = Numbering()
        self._brokers = list(config.brokers)  # the most promising first
        self._context = _trusting(config.ca)
        self._authorization = {"Authorization": f"Bearer {config.token}"}
        if as_user is not None:
            self._authorization[ACT_AS_HEADER] = user_name(as_user)
        self._patience = patience
        self._on_outage = on_outage
        self._told = False  # of the present outage, which all threads share
        self._move_at = time.monotonic() + random.uniform(0, MOVE_AGAIN_SECONDS)
        self._forwarded = 0
        self._has_met_pool = False
        self._idle: deque[_Connection] = deque()

    def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        wait: float = 0.0,
        patience: float | None = None,
        is_change: bool = False,
    ) -> Response:
        """Repeat the request until a broker decides it, and raise its error as a TidepoolError.

        `wait` is how long a healthy broker may stay silent over it, beyond the usual. When patience runs out
        the error is `unavailable`, and the request may or may not have taken effect. A read also waits out
        an overload.
        """
        is_waiting = patience is not None or self._patience == FOREVER
        patience = self._patience if patience is None else patience
        all_headers = {**self._authorization, **self._last_stamp.headers(), **(headers or {})}
        started, outage_began = time.monotonic(), None
        deadline, pause = FIRST_DEADLINE_SECONDS, 0.01
        hedge, first_failure = HEDGE_SECONDS, None
        change = self._numbering.next_change() if is_change else None
        while True:
            position = None
            try:
                attempt = partial(self._attempt, method, path, body, deadline, wait, hedge)
                response = self._place(change, attempt, all_headers) if change else attempt(all_headers)
                if response.status < 400:
                    return response
                position = response.headers.get(POSITION_HEADER)
                raise error_in(response.status, response.body)
            except _StrangerError as error:
                if not (
                    is_waiting or self._has_met_pool
                ):  # more likely a wrong client file than a login page
                    raise
                trouble = error.message
            except TidepoolError as error:
                # An overload that the ledger has not recorded says nothing of a copy that was sent before.
                may_land = bool(outage_began and change and change.position and not position)
                is_open = method == "GET" or may_land
                is_undecided = error.code is Code.UNAVAILABLE or (error.code is Code.OVERLOADED and is_open)
                if not is_undecided or position == FORGOTTEN:
                    raise
                trouble = error.message
            except (OSError, http.client.HTTPException) as error:
                trouble = str(error) or type(error).__name__
                if isinstance(error, TimeoutError):
                    deadline = min(deadline * DEADLINE_GROWTH, LAST_DEADLINE_SECONDS)
            # A first attempt that outlasted its deadlines was moving bytes, which is no outage.
            outage_began = outage_began or max(started, time.monotonic() - 2 * FIRST_DEADLINE_SECONDS - wait)
            elapsed = time.monotonic() - outage_began
            deadline = max(min(deadline, patience - elapsed), FIRST_DEADLINE_SECONDS)
            first_failure = first_failure or time.monotonic()
            hedge = max(hedge, min((time.monotonic() - first_failure) * HEDGE_SHARE, FIRST_DEADLINE_SECONDS))
            outage = f"No broker at {', '.join(sorted(self._brokers))} is serving ({trouble.rstrip('.')})."
            if elapsed >= patience:
                raise TidepoolError(Code.UNAVAILABLE, f"{outage} Gave up after {elapsed:.0f} s.")
            if elapsed >= QUIET_SECONDS + wait and not self._told:
                self._told = True
                self._on_outage(f"{outage} Still trying.")
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(pause * 2, LONGEST_PAUSE_SECONDS)

    def close(self) -> None:
        while connection := self._take_idle():
            connection.close()

    def _place(
        self, change: Change, attempt: Callable[[dict[str, str]], Response], headers: dict[str, str]
    ) -> Response:
        """Sends it again at once if the leader asks for that, with the position that it gives."""
        for _ in range(POSITIONS_AT_ONCE):
            response = attempt(headers | change.headers())
            position = response.headers.get(POSITION_HEADER)
            if position in (None, FORGOTTEN):
                self._numbering.keep(None)
                break
            self._numbering.keep(position)
            if response.status != HTTP_STATUS[Code.UNAVAILABLE]:
                break
            change.position = position
        return response

    def _attempt(
        self,
        method: str,
        path: str,
        body: bytes | None,
        deadline: float,
        wait: float,
        hedge: float,
        headers: dict[str, str],
    ) -> Response:
        connection = self._take_idle() or self._connect(deadline, hedge)
        try:
            connection.sock.settimeout(deadline + wait)
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
            response = Response(answer.status, answer.headers, _read_body(answer))
        except BaseException:
            connection.close()
            self._shun(connection.address)
            self._clear_tls_errors()
            raise
        if answer.will_close or len(self._idle) >= MAX_IDLE_CONNECTIONS:
            connection.close()
        else:
            self._idle.append(connection)
        if leader := answer.headers.get(LEADER_HEADER):
            self._forwarded += FORWARDS_A_HANDSHAKE if wait >= 1 else 1
            if self._forwarded >= FORWARDS_A_HANDSHAKE:
                self._prefer(leader)
        if response.status < 400:
            self._told = False
            self._last_stamp.keep(answer.headers.get(STAMP_HEADER))
        elif (
            error_in(response.status, response.body).code is Code.UNAVAILABLE
            and POSITION_HEADER not in response.headers
        ):
            self._shun(connection.address)
        return response

    def _clear_tls_errors(self) -> None:
        """OpenSSL 3.5 leaves a broken pipe in the thread's error queue, where it fails each later call.

        Python empties that queue only when it makes a TLS object, and the next connection may be an idle one.
        """
        self._context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname=tls_name(Role.BROKER))

    def _take_idle(self) -> _Connection | None:
        try:
            while (connection := self._idle.pop()).process != os.getpid():
                connection.close()  # a fork's parent has it, and closing a copy sends nothing
            return connection
        except IndexError:
            return None

    def _prefer(self, leader: Address) -> None:
        """Seldom, so that a leader out of this client's reach does not cost a handshake for each call."""
        if leader in self._brokers[1:] or (leader in self._brokers and time.monotonic() > self._move_at):
            self._move_at = time.monotonic() + random.uniform(0.5, 1.5) * MOVE_AGAIN_SECONDS
            self._brokers = sorted(self._brokers, key=lambda broker: broker != leader)
            self.close()

    def _shun(self, address: Address) -> None:
        self._brokers = sorted(self._brokers, key=lambda broker: broker == address)
        self.close()

    def _connect(self, timeout: float, hedge: float) -> _Connection:
        dial, name = partial(_dial, timeout=timeout), tls_name(Role.BROKER)
        outcome = handshakes.race(self._brokers, dial, self._context, name, hedge, timeout)
        if isinstance(outcome, tuple):
            self._has_met_pool = True
            return _Connection(*outcome)
        failures = outcome
        if all(isinstance(failure, ssl.SSLCertVerificationError) for failure in failures):
            raise _StrangerError(
                Code.UNAUTHENTICATED,
                f"The server at {self._brokers[0]} is not a broker of the pool that your client file is "
                f"for ({failures[0]}). Log in to your network, or get a current client file.",
            )
        raise failures[0]


def _dial(address: Address, timeout: float) -> socket.socket:
    plain = proxy.connect(address, timeout)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if sys.platform != "win32":  # which lacks the option
        # Or a write on a slow link would wait for megabytes to drain, and pass for silence.
        plain.setsockopt(socket.IPPROTO_TCP, linux.TCP_NOTSENT_LOWAT, PIECE_BYTES)
    return plain


def _trusting(ca: str) -> ssl.SSLContext:
    try:
        return visitor_context(ca)
    except (ssl.SSLError, TypeError, ValueError):
        raise TidepoolError(
            Code.INVALID,
            "`ca` in your client file is not a certificate. Ask your administrator for a new file.",
        ) from None


def _read_body(answer: http.client.HTTPResponse) -> bytes:
    body = answer.read(MAX_ANSWER_BYTES)
    if len(body) == MAX_ANSWER_BYTES:
        raise TidepoolError(Code.TOO_LARGE, f"A broker's answer was over {MAX_ANSWER_BYTES >> 20} MB.")
    if answer.length:
        raise http.client.IncompleteRead(b"", answer.length)
    return body
