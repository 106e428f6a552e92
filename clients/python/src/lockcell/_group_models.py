"""The settings and the state of shard groups, and their JSON in the HTTP API."""

from dataclasses import dataclass
from datetime import datetime
from typing import TypedDict

from ._models import Json, parse_lock_value

_DURATION_SETTINGS = ("start_delay", "rebalance_delay", "release_timeout", "prepare_timeout")


class GroupSettings(TypedDict, total=False):
    """The keyword arguments that configure a group. Durations are in seconds."""

    max_shards_per_worker: int
    max_concurrent_moves: int
    start_delay: float
    rebalance_delay: float
    release_timeout: float
    prepare_timeout: float


@dataclass(frozen=True)
class GroupInfo:
    """The settings and the counters of a group."""

    path: str
    shard_count: int
    settings: GroupSettings
    worker_count: int
    # Shards that are unowned or failing, or whose owner is unresponsive.
    unserved_count: int
    unowned_count: int
    failing_shard_count: int
    disabled_count: int
    # Shards that have a next owner and are not yet revoked.
    preparing_count: int
    # Shards that are revoked and not yet released, and those of them that are past `release_timeout`.
    moving_count: int
    stuck_count: int
    failing_worker_count: int
    # Shards that a session which is not a worker holds or awaits.
    external_count: int
    is_starting: bool
    # These two count from the creation of the group.
    move_count: int
    failure_count: int


@dataclass(frozen=True)
class WorkerInfo:
    """A member of a group."""

    name: str
    session_id: int
    weight: int
    value: bytes
    shard_count: int
    moving_count: int
    stuck_count: int
    is_cordoned: bool
    is_leaving: bool
    is_failing: bool
    failure_count: int
    last_failure: str
    joined_at: datetime
    host: str
    labels: dict[str, str]
    # The sum of the costs of its shards.
    cost: int
    preparing_count: int
    # Half of its lease has passed without a renewal.
    is_unresponsive: bool


@dataclass(frozen=True)
class Group(GroupInfo):
    """A group with its workers. `pins` maps a shard's index to the name of a worker."""

    workers: list[WorkerInfo]
    cordoned_names: list[str]
    cordoned_labels: list[str]
    pins: dict[int, str]


@dataclass(frozen=True, slots=True)
class ShardOwner:
    """The holder of a shard's lock."""

    index: int
    worker_name: str
    value: bytes
    session_id: int
    sequencer: int


@dataclass(frozen=True, slots=True)
class UnservedShard:
    """`state` is "unowned", "failing" or "unresponsive". `worker_name` is empty without an owner."""

    index: int
    state: str
    worker_name: str
    last_failure: str


def encode_settings(settings: GroupSettings) -> Json:
    body: Json = dict(settings)
    for name in _DURATION_SETTINGS:
        if name in body:
            body[f"{name}_ms"] = round(body.pop(name) * 1000)
    return body


def parse_group_info(body: Json) -> GroupInfo:
    return GroupInfo(
        path=body["path"],
        shard_count=body["shard_count"],
        settings=GroupSettings(
            max_shards_per_worker=body["max_shards_per_worker"],
            max_concurrent_moves=body["max_concurrent_moves"],
            start_delay=body["start_delay_ms"] / 1000,
            rebalance_delay=body["rebalance_delay_ms"] / 1000,
            release_timeout=body["release_timeout_ms"] / 1000,
            prepare_timeout=body["prepare_timeout_ms"] / 1000,
        ),
        worker_count=body["worker_count"],
        unserved_count=body["unserved_count"],
        unowned_count=body["unowned_count"],
        failing_shard_count=body["failing_shard_count"],
        disabled_count=body["disabled_count"],
        preparing_count=body["preparing_count"],
        moving_count=body["moving_count"],
        stuck_count=body["stuck_count"],
        failing_worker_count=body["failing_worker_count"],
        external_count=body["external_count"],
        is_starting=body["starting"],
        move_count=body["move_count"],
        failure_count=body["failure_count"],
    )


def parse_group(pages: list[Json]) -> Group:
    return Group(
        **vars(parse_group_info(pages[0])),
        workers=[_parse_worker_info(worker) for page in pages for worker in page["workers"]],
        cordoned_names=pages[0]["cordoned_names"],
        cordoned_labels=pages[0].get("cordoned_labels", []),
        pins={pin["index"]: pin["worker_name"] for pin in pages[0]["pins"]},
    )


def _parse_worker_info(body: Json) -> WorkerInfo:
    return WorkerInfo(
        name=body["name"],
        session_id=int(body["session_id"]),
        weight=body["weight"],
        value=parse_lock_value(body),
        shard_count=body["shard_count"],
        moving_count=body["moving_count"],
        stuck_count=body["stuck_count"],
        is_cordoned=body["cordoned"],
        is_leaving=body["leaving"],
        is_failing=body["failing"],
        failure_count=body["failure_count"],
        last_failure=body["last_failure"],
        joined_at=datetime.fromisoformat(body["joined_at"]),
        host=body.get("host", ""),
        labels=body.get("labels", {}),
        cost=body.get("cost") or body["shard_count"],
        preparing_count=body.get("preparing_count", 0),
        is_unresponsive=body.get("unresponsive", False),
    )


def parse_shard_owner(body: Json) -> ShardOwner:
    return ShardOwner(
        index=body["index"],
        worker_name=body["worker_name"],
        value=parse_lock_value(body),
        session_id=int(body["session_id"]),
        sequencer=int(body["sequencer"]),
    )


def parse_unserved_shard(body: Json) -> UnservedShard:
    return UnservedShard(body["index"], body["state"], body["worker_name"], body.get("last_failure", ""))
