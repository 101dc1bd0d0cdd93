"""How a check fails."""


class Broken(Exception):
    def __init__(self, promise: str, how: str) -> None:
        super().__init__(f"{promise}: {how}")
        self.promise = promise


def require(holds: object, promise: str, how: str) -> None:
    if not holds:
        raise Broken(promise, how)
