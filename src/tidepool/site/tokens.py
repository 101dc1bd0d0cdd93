"""Words that no controller has used before, and that nobody can guess."""

from random import Random

from blake3 import blake3


class Tokens:
    def __init__(self, random: Random, *salt: object) -> None:
        self._hash = blake3(repr((random.getstate(), salt)).encode())  # which uses up no draw

    def new(self) -> str:
        return self._hash.update(b".").hexdigest(16)
