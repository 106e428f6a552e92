"""The IDs under which the copies of a mutation take effect at most once."""

import itertools
import operator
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
        self._retained: set[NumberedId] = set()
        # The IDs that were outstanding at some time, by ascending number, and the index of the first that may
        # still be. Every later ID has a higher number. It is one attribute, so that threads need no mutex.
        self._sorted: tuple[list[tuple[int, weakref.ref[NumberedId]]], int] = ([], 0)

    def allocate_id(self) -> NumberedId:
        # Until it has its number, the ID prevents every acknowledgement.
        request_id = NumberedId(self, 1)
        self._outstanding.add(weakref.ref(request_id, self._outstanding.discard))
        request_id.number = next(self._counter)
        return request_id

    def acknowledge(self, request_id: NumberedId) -> bool:
        """Let later requests tell the cell to drop the result. Return False if it is retained."""
        if request_id in self._retained:
            return False
        self._outstanding.discard(weakref.ref(request_id))
        return True

    def retain_result(self, request_id: NumberedId) -> None:
        """Keep `request_id` outstanding until the session ends."""
        self._retained.add(request_id)

    def has_retained_results(self) -> bool:
        return bool(self._retained)

    def get_lowest_outstanding(self) -> int:
        """Return 1, which acknowledges nothing, if no number is outstanding."""
        entries, index = self._sorted
        while index < len(entries) and entries[index][1] not in self._outstanding:
            index += 1
        if index == len(entries):
            entries = [
                (found.number, reference) for reference in self._outstanding.copy() if (found := reference())
            ]
            entries.sort(key=operator.itemgetter(0))
            index = 0
        self._sorted = (entries, index)
        return entries[index][0] if entries else 1


def encode_secret(secret: str) -> dict[str, str]:
    return {"Lockcell-Session-Secret": secret}
