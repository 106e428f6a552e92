"""The IDs under which the copies of a mutation take effect at most once."""

import itertools
import threading
from dataclasses import dataclass


@dataclass(frozen=True)
class KeyedId:
    """An ID whose result the cell keeps for its retention time, and counts against the storage quota."""

    key: str

    def get_headers(self) -> dict[str, str]:
        return {"Idempotency-Key": self.key}


@dataclass(frozen=True)
class NumberedId:
    """An ID whose result the cell keeps until it is acknowledged, or until the session ends.

    As a context manager it acknowledges itself.
    """

    numbers: "RequestNumbers"
    number: int

    def get_headers(self) -> dict[str, str]:
        lowest_outstanding = self.numbers.get_lowest_outstanding()
        return {
            "Lockcell-Request-Id": f"{self.numbers.session_id}:{self.number}:{lowest_outstanding}",
            **encode_secret(self.numbers.secret),
        }

    def __enter__(self) -> "NumberedId":
        return self

    def __exit__(self, *_: object) -> None:
        self.numbers.acknowledge(self.number)


class RequestNumbers:
    """Assigns the request IDs of one session. Safe for concurrent use."""

    def __init__(self, session_id: int, secret: str) -> None:
        self.session_id = session_id
        self.secret = secret
        self._mutex = threading.RLock()
        self._counter = itertools.count(1)
        self._outstanding: set[int] = set()

    def allocate_id(self) -> NumberedId:
        with self._mutex:
            number = next(self._counter)
            self._outstanding.add(number)
        return NumberedId(self, number)

    def acknowledge(self, number: int) -> None:
        """Let later requests tell the cell to drop the result of `number`."""
        with self._mutex:
            self._outstanding.discard(number)

    def get_lowest_outstanding(self) -> int:
        """Return 1, which acknowledges nothing, if no number is outstanding."""
        with self._mutex:
            return min(self._outstanding, default=1)


def encode_secret(secret: str) -> dict[str, str]:
    return {"Lockcell-Session-Secret": secret}
