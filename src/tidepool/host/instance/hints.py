"""Advice for a job whose own error says nothing of the pool. It never changes what becomes of the job."""

import re

from msgspec.structs import replace

from tidepool.model.job import Cause, Outcome

LAST_WORDS_BYTES = 4096
ONE_CORE = "it seems to have asked for no workers. It sees only its 1 core, so give it more with `cores`"
# How Python, R, Java, Make and their libraries refuse the 0 that "all cores but one" or "half of them" gives.
_NO_WORKERS = re.compile(
    rb"(process|worker|core|thread|cpu|jobs|concurren|nodes|'names'|'-j')[^\n]{0,60}"
    rb"(at least (1|one)\b|>= ?1\b|> ?0\b|(greater|more|larger) than (0|zero)\b|positive|== ?0 .*no meaning)"
    rb"|(invalid|illegal|bad) (number of )?(process|worker|core|thread|cpu|jobs)[^\n]{0,20}\b0\b"
    rb"|IllegalArgumentException[^\n]*\n[^\n]*(ThreadPoolExecutor|ForkJoinPool)\.<init>",
    re.IGNORECASE,
)


def with_hint(outcome: Outcome, cores: int, stderr: bytes) -> Outcome:
    has_failed = outcome.cause is Cause.EXITED and not (outcome.is_success or outcome.detail)
    if has_failed and cores == 1 and _NO_WORKERS.search(stderr[-LAST_WORDS_BYTES:]):
        return replace(outcome, detail=ONE_CORE)
    return outcome
