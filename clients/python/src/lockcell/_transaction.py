"""Transactions."""

import base64
from typing import Self

from ._errors import TooLargeError
from ._models import EphemeralOwner, Fence, Json

# A replica refuses a larger body without reading it, which a sender sees only as a connection reset.
MAX_FILE_SIZE_BYTES = 256 << 10
_MAX_TRANSACTION_BYTES = 1 << 20


def encode_content(path: str, content: bytes | str) -> bytes:
    # memoryview raises TypeError for a dict, which the transport would send as a JSON body.
    encoded = content.encode() if isinstance(content, str) else memoryview(content).tobytes()
    if len(encoded) > MAX_FILE_SIZE_BYTES:
        raise TooLargeError(f"file {path!r} has {len(encoded)} bytes, the limit is {MAX_FILE_SIZE_BYTES}")
    return encoded


class Transaction:
    """Operations that Client.commit() applies at one revision, if all conditions hold."""

    def __init__(self) -> None:
        self._conditions: list[Json] = []
        self._operations: list[Json] = []
        self._content_bytes = 0

    def require_revision(self, path: str, revision: int) -> Self:
        self._conditions.append({"type": "revision", "path": path, "revision": str(revision)})
        return self

    def require_absent(self, path: str) -> Self:
        self._conditions.append({"type": "absent", "path": path})
        return self

    def require_exists(self, path: str) -> Self:
        self._conditions.append({"type": "exists", "path": path})
        return self

    def require_lock(self, fence: Fence) -> Self:
        self._conditions.append({"type": "sequencer", "path": fence.path, "sequencer": str(fence.sequencer)})
        return self

    def put(self, path: str, content: bytes | str, *, ephemeral: EphemeralOwner | None = None) -> Self:
        encoded = encode_content(path, content)
        if self._content_bytes + len(encoded) > _MAX_TRANSACTION_BYTES:
            raise TooLargeError(f"file {path!r} makes the transaction exceed {_MAX_TRANSACTION_BYTES} bytes")
        self._content_bytes += len(encoded)
        operation = {"type": "put", "path": path, "content_base64": base64.b64encode(encoded).decode()}
        if ephemeral:
            operation["ephemeral_session_id"] = str(ephemeral.id)
            operation["ephemeral_session_secret"] = ephemeral.secret
        self._operations.append(operation)
        return self

    def delete(self, path: str) -> Self:
        self._operations.append({"type": "delete", "path": path})
        return self

    def to_json(self) -> Json:
        """Return the body of POST /v1/transactions."""
        return {"conditions": list(self._conditions), "operations": list(self._operations)}
