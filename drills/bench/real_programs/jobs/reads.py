"""Writes noisy long reads of an invented genome of 260 Mb for ever or, given `genome`, that genome."""

import itertools
import sys

import numpy as np
from numpy.typing import NDArray

BASES, PIECE = np.frombuffer(b"ACGT", np.uint8), 10**6
write = sys.stdout.buffer.write


def piece(number: int) -> NDArray[np.uint8]:
    return BASES.take(np.random.default_rng(number).integers(0, 4, PIECE, np.uint8))


if "genome" in sys.argv:
    for number in range(13):
        write(b">chr%d\n%b\n" % (number, b"".join(piece(20 * number + k).tobytes() for k in range(20))))
    sys.exit()
random = np.random.default_rng([7, 1])
for number in itertools.count():
    source = piece(int(random.integers(260)))
    for k in range(50):
        at = int(random.integers(PIECE - 9000))
        read = source[at : at + 8000].copy()
        read[random.integers(0, 8000, 500)] = BASES[random.integers(0, 4, 500)]
        write(b">step%d.%d\n%b\n" % (number, k, np.delete(read, random.integers(0, 8000, 200)).tobytes()))
