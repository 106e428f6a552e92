"""The IDs under which the copies of a mutation take effect at most once."""

import itertools
import weakref
from dataclasses import dataclass


@dataclass(frozen=True)
class KeyedId:
    """An ID whose result the cell keeps for its retention time, and counts against the storage quota."""

    key: str

    def get_headers(self) -> dict[str, str]:
        return {"Idempotency-Key": self.key}


@dataclass(eq=False)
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
        self.numbers.acknowledge(self)


class RequestNumbers:
    """Assigns the request IDs of one session. Safe for concurrent use."""

    def __init__(self, session_id: int, secret: str) -> None:
        self.session_id = session_id
        self.secret = secret
        self._counter = itertools.count(1)
        # The references are weak, so an ID is also acknowledged if a KeyboardInterrupt skips acknowledge().
        self._outstanding: set[weakref.ref[NumberedId]] = set()
        self._retained: list[NumberedId] = []

    def allocate_id(self) -> NumberedId:
        # Until it has its number, the ID prevents every acknowledgement.
        request_id = NumberedId(self, 1)
        self._outstanding.add(weakref.ref(request_id, self._outstanding.discard))
        request_id.number = next(self._counter)
        return request_id

    def acknowledge(self, request_id: NumberedId) -> None:
        """Let later requests tell the cell to drop the result of `request_id`."""
        self._outstanding.discard(weakref.ref(request_id))

    def retain_result(self, request_id: NumberedId) -> None:
        """Keep `request_id` outstanding until the session ends."""
        self._retained.append(request_id)

    def get_lowest_outstanding(self) -> int:
        """Return 1, which acknowledges nothing, if no number is outstanding."""
        request_ids = (reference() for reference in self._outstanding.copy())
        return min((request_id.number for request_id in request_ids if request_id), default=1)


def encode_secret(secret: str) -> dict[str, str]:
    return {"Lockcell-Session-Secret": secret}
