"""Heartbeats, on timers of their own so that no work delays them."""

import asyncio
import time
from collections.abc import Callable
from math import inf

from tidepool.model.host_messages import (
    BUSY_BEAT_SECONDS,
    IDLE_BEAT_SECONDS,
    SILENCE_SECONDS,
    Beat,
    FromHost,
    ToHost,
)
from tidepool.net.channel import Channel

WELCOME_SECONDS = 10.0
OWN_PAUSE_SECONDS = 0.25  # a timer that is this late shows that the silence was ours
ASK_EVERY_WITH_DEPUTY = 4  # beats: answers are much of a controller's work, and the deputy calls if it dies
RIDE_SECONDS = 0.25  # after a beat, from when the next may go early, in the frame of a report


class Pulse:
    """Sends one connection's beats, and rests while one is unanswered. Ends it if no welcome comes."""

    def __init__(
        self,
        channel: Channel[ToHost, FromHost],
        is_busy: Callable[[], bool],
        has_deputy: Callable[[], bool],
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` is called when `is_silent` has changed."""
        self.is_silent = False
        self._on_change = on_change
        self._channel = channel
        self._is_busy = is_busy
        self._has_deputy = has_deputy
        self._loop = asyncio.get_running_loop()
        self._next_beat: asyncio.TimerHandle | None = None
        self._deadline: asyncio.TimerHandle | None = None
        self._idling = False
        self._rides_from = inf
        self._unasked = 0  # beats since one asked for an answer, or the controller spoke
        self.sparing = False  # ask every second time, and so notice a silent controller a second later
        self._expect(WELCOME_SECONDS)

    def start(self) -> None:
        self.heard()
        self._unasked = ASK_EVERY_WITH_DEPUTY
        self._beat()

    def _beat(self) -> None:
        if self._next_beat:
            self._next_beat.cancel()
        self._idling = not self._is_busy()
        interval = IDLE_BEAT_SECONDS if self._idling else BUSY_BEAT_SECONDS
        every = ASK_EVERY_WITH_DEPUTY if self._has_deputy() else 2 if self.sparing else 1
        asks = self._idling or self._unasked + 1 >= every
        self._unasked = 0 if asks else self._unasked + 1
        self._rides_from = time.monotonic() + RIDE_SECONDS if every > 1 and not self._idling else inf
        self._channel.send(Beat(interval, asks))
        self._next_beat = self._loop.call_later(interval, self._beat)
        if asks and self._deadline is None:
            self._expect(SILENCE_SECONDS)

    def keep_up(self) -> None:
        """After each report. A frame costs a large campus's controller ten times what a beat in it does."""
        if not self.is_silent and ((self._idling and self._is_busy()) or time.monotonic() > self._rides_from):
            self._beat()

    def heard(self) -> None:
        """An order is as good as an answer."""
        self._unasked = 0
        if self._deadline:
            self._deadline.cancel()
            self._deadline = None
        if self.is_silent:
            self.is_silent = False
            self._beat()
            self._on_change()

    def stop(self) -> None:
        for timer in (self._deadline, self._next_beat):
            if timer:
                timer.cancel()

    def _expect(self, seconds: float) -> None:
        self._deadline = self._loop.call_later(seconds, self._expire, time.monotonic() + seconds)

    def _expire(self, due: float) -> None:
        if time.monotonic() - due > OWN_PAUSE_SECONDS:
            self._expect(SILENCE_SECONDS / 2)  # the answer may be waiting in the socket
        elif self._next_beat:
            self._next_beat.cancel()  # or a paused controller would wake to a heap of them
            self.is_silent = True
            self._on_change()
        else:
            self._channel.abort("it gave no answer")
