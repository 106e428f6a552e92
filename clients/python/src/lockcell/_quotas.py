"""The quotas of subtrees and principals."""

from dataclasses import dataclass, fields

from ._models import Json
from ._transport import Request, Transport
from ._writer import Writer


@dataclass(frozen=True)
class Quota:
    """The quota of either `path` or `principal`, with its use. A limit of 0 does not apply.

    While `counting` is set, `stored_bytes` does not yet include all files that preceded the quota.
    """

    path: str = ""
    principal: str = ""
    max_stored_bytes: int = 0
    max_sessions: int = 0
    max_lock_claims: int = 0
    stored_bytes: int = 0
    session_count: int = 0
    lock_claim_count: int = 0
    counting: bool = False


class QuotaMethods:
    """A base class of Client. A change needs the admin permission on /."""

    _transport: Transport
    _writer: Writer

    async def set_path_quota(self, path: str, *, max_stored_bytes: int) -> None:
        """Limit the files at and below `path`. 0 removes the limit."""
        await self._change_quota({"path": path, "max_stored_bytes": max_stored_bytes})

    async def set_principal_quota(
        self, principal: str, *, max_sessions: int | None = None, max_lock_claims: int | None = None
    ) -> None:
        """Change the given limits of `principal`. 0 removes a limit."""
        await self._change_quota(
            {"principal": principal, "max_sessions": max_sessions, "max_lock_claims": max_lock_claims}
        )

    async def list_quotas(self) -> list[Quota]:
        """Return the quotas that this client may see."""
        body = await self._transport.read_json("/v1/quotas")
        return [
            Quota(**{field.name: quota[field.name] for field in fields(Quota) if field.name in quota})
            for quota in body["paths"] + body["principals"]
        ]

    async def _change_quota(self, change: Json) -> None:
        await self._writer.send(Request("PATCH", "/v1/quotas", change), None)
