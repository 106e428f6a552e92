"""The client for asyncio. Start with Client. The errors, models and Transaction are those of lockcell."""

from ._cancellation import get_write_error
from ._client import Client
from ._mirror import Mirror
from ._ownership import Ownership
from ._preparation import Preparation
from ._session import Lock, Session
from ._shard import Shard
from ._shard_table import ShardTable
from ._watch import Watch
from ._worker import Worker

__all__ = [
    "Client",
    "Lock",
    "Mirror",
    "Ownership",
    "Preparation",
    "Session",
    "Shard",
    "ShardTable",
    "Watch",
    "Worker",
    "get_write_error",
]
