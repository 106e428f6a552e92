"""The lifecycle of the local copies that a watch keeps current."""

from typing import Self

from ._transport import Transport
from ._watch import Watch


class WatchedCopy:
    """The base of Mirror and ShardTable. Their background tasks return once _has_ended() is true."""

    def __init__(self, transport: Transport, path: str) -> None:
        self._transport, self._path = transport, path
        self._changed = transport.runtime.create_condition()
        self._is_closed = False
        self._watch: Watch | None = None

    async def close(self) -> None:
        """Stop following the cell. Earlier results stay valid."""
        self._stop()

    def _stop(self) -> None:
        if self._transport.is_inherited:
            return
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        if watch := self._watch:
            watch._stop()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _has_ended(self) -> bool:
        return self._is_closed or self._transport.is_closed
