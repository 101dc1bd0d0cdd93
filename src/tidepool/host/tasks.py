"""What the agent hands to its parts, so that they can start tasks and report events."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeAlias

from tidepool.host.core.events import Event

Spawn: TypeAlias = Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"]  # into the agent's task group
Tell: TypeAlias = Callable[[Event], None]  # the core, whose effects have been set going when this returns
