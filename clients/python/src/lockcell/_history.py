"""The earlier versions of files."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import datetime, timedelta

from ._cancellation import attach_write_error
from ._errors import InvalidArgumentError, OutcomeUnknownError, RejectedError, UnavailableError
from ._models import NO_FENCE, FileInfo, Json, OptionalFence, encode_fence, parse_file_info
from ._transport import Copies, Request, Transport, build_target

# A revision, a time with a time zone, an age, or the text of one of these.
Point = int | datetime | timedelta | str

# A large revert takes seconds, during which the replica is silent. A further copy continues its work.
_REVERT_RESPONSE_DELAY_SECONDS = 10.0


@dataclass(frozen=True)
class Version:
    """One write or deletion. `change` is "create", "update" or "delete".

    `time` is None and `principal` is empty for a version that precedes the retained changes.
    """

    path: str
    revision: int
    time: datetime | None
    principal: str
    change: str
    size: int


@dataclass(frozen=True)
class Change:
    """A file that differs between two points. `action` is "create", "update" or "delete".

    `old` and `new` are None where the file is absent, and in a Reversion.
    """

    path: str
    action: str
    old: FileInfo | None
    new: FileInfo | None


@dataclass(frozen=True)
class Reversion:
    """The result of a revert. At `revision` the files had their contents from `to_revision` again."""

    revision: int
    to_revision: int
    # All changes have one revision.
    is_atomic: bool
    changes: list[Change]
    # The old files that were not restored, because an ephemeral file has their path.
    ephemeral_file_count: int


class HistoryMethods:
    """A base class of Client. Its methods raise HistoryCompactedError if a point is no longer retained."""

    _transport: Transport

    async def list_versions(self, path: str, *, recursive: bool = False) -> AsyncIterator[Version]:
        """Yield the retained versions of the file and, with `recursive`, of those below it, newest first."""
        async for page in self._transport.read_pages("versions", path, recursive=recursive):
            for body in page["versions"]:
                yield _parse_version(body)

    async def list_changes(
        self, path: str, since: Point, until: Point | None = None, *, recursive: bool = False
    ) -> AsyncIterator[Change]:
        """Yield the files whose content at `since` differs from that at `until`, by default the present."""
        points = {"from": encode_point(since), "to": encode_point(until)}
        pinned_fields = {"from": "from_revision", "to": "to_revision"}
        async for page in self._transport.read_pages(
            "changes", path, pinned_fields, recursive=recursive, **points
        ):
            for body in page["changes"]:
                yield _parse_change(body)

    async def revert(
        self,
        path: str,
        to: Point,
        *,
        recursive: bool = False,
        dry_run: bool = False,
        atomic: bool = False,
        fence: OptionalFence = NO_FENCE,
    ) -> Reversion:
        """Write the contents at `to` as new versions, and delete the files that did not exist then.

        Up to 128 changes with up to 1 MiB have one revision. `atomic` refuses more with TooLargeError. A
        concurrent change of a file raises RevisionMismatchError. After OutcomeUnknownError, which has no
        `request_id`, some files may be reverted.
        """
        options: Json = {"recursive": recursive, "dry_run": dry_run, "atomic": atomic, **encode_fence(fence)}
        probe_target = build_target(
            "changes", path, recursive=recursive, page_size=1, **{"from": encode_point(to)}
        )
        copies = Copies()
        try:
            probe = await self._transport.send(Request("GET", probe_target))
            points = probe.parse_json()
            # With both revisions fixed, a second copy can only complete the first.
            target = build_target(
                "reverts",
                path,
                to=points["from_revision"],
                if_unchanged_after=points["to_revision"],
                **options,
            )
            request = Request(
                "POST", target, response_delay=_REVERT_RESPONSE_DELAY_SECONDS, cell_id=probe.cell_id
            )
            body = (await self._transport.send(request, copies=copies)).parse_json()
        except (RejectedError, UnavailableError) as error:
            if copies.is_in_doubt and not dry_run:
                raise OutcomeUnknownError(f"the revert may have taken effect: {error}") from error
            raise
        except asyncio.CancelledError as cancellation:
            attach_write_error(cancellation, may_take_effect=copies.is_in_doubt and not dry_run)
            raise
        changes = [_parse_change(change) for change in body["changes"]]
        return Reversion(
            int(body["revision"]),
            int(body["to_revision"]),
            body["is_atomic"],
            changes,
            body["ephemeral_files"],
        )


def encode_point(point: Point | None) -> str | None:
    """The cell validates the text, and resolves an age on its own clock."""
    if point == "":
        raise InvalidArgumentError("the point is empty, expected a revision, a time or an age")
    if isinstance(point, datetime):
        return point.isoformat()
    if isinstance(point, timedelta):
        return f"{point.total_seconds():.6f}s"
    return None if point is None else str(point)


def _parse_version(body: Json) -> Version:
    time = datetime.fromisoformat(body["time"]) if body["time"] else None
    return Version(body["path"], int(body["revision"]), time, body["principal"], body["change"], body["size"])


def _parse_change(body: Json) -> Change:
    old, new = (parse_file_info(body[name]) if name in body else None for name in ("old", "new"))
    return Change(body["path"], body["action"], old, new)
