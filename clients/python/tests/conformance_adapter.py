"""Executes the commands of test/conformance, which go_adapter_test.go defines there.

With the argument "asyncio" it uses lockcell.aio, and otherwise the threaded API.
"""

import asyncio
import contextlib
import functools
import inspect
import os
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any

import lockcell
import lockcell.aio

Values = Iterable[object]
USES_ASYNCIO = sys.argv[1:] == ["asyncio"]


async def resolve(result: Any) -> Any:
    """Return the result of a call of either API."""
    return await result if inspect.isawaitable(result) else result


async def collect_items(iterator: Any) -> list[Any]:
    return [item async for item in iterator] if USES_ASYNCIO else list(iterator)


def parse_point(text: str) -> lockcell.Point:
    return int(text) if text.isdigit() else text


def describe_changes(changes: Iterable[lockcell.Change]) -> Values:
    return [f"{change.action}:{change.path}" for change in changes]


def parse_options(words: Iterable[str]) -> dict[str, str]:
    return {name: value for name, _, value in (word.partition("=") for word in words)}


def describe_snapshot(snapshot: lockcell.Snapshot) -> Values:
    return [f"{path}={snapshot[path].content.decode()}" for path in sorted(snapshot)]


class Adapter:
    """Each public method is a command."""

    def __init__(self) -> None:
        self._client: Any
        self._objects: dict[str, Any] = {}
        self._mutex = threading.Lock()
        self._running: dict[int, object] = {}

    async def connect(self, timeout_ms: str) -> None:
        files = [os.environ[f"LOCKCELL_TLS_{name}"] for name in ("CA", "CERT", "KEY")]
        credentials = lockcell.Credentials(*files) if all(files) else None
        client_type = lockcell.aio.Client if USES_ASYNCIO else lockcell.Client
        self._client = client_type(credentials=credentials, timeout=int(timeout_ms) / 1000)
        self._objects[f"client {id(self._client)}"] = self._client

    def _parse_write_options(self, words: Iterable[str]) -> dict[str, Any]:
        parsers: dict[str, Any] = {"if_absent": lambda _: True, "if_revision": int, "request_id": str}
        return {
            name: parsers.get(name, self._objects.get)(text) for name, text in parse_options(words).items()
        }

    async def put(self, path: str, content: str, *options: str) -> Values:
        return [(await resolve(self._client.put(path, content, **self._parse_write_options(options))))]

    async def get(self, path: str, at: lockcell.Point | None = None) -> Values:
        content, revision = vars(await resolve(self._client.get(path, at=at))).values()
        return [content.decode(), revision]

    async def delete(self, path: str, *options: str) -> Values:
        return [(await resolve(self._client.delete(path, **self._parse_write_options(options))))]

    async def list(self, path: str, at: lockcell.Point | None = None) -> Values:
        return [
            entry.name + "/" * (entry.info is None)
            for entry in (await resolve(self._client.list_directory(path, at=at))).entries
        ]

    async def get_files(self, *paths: str) -> Values:
        return describe_snapshot(await resolve(self._client.get_files(paths)))

    async def get_at(self, path: str, point: str) -> Values:
        return await self.get(path, parse_point(point))

    async def list_at(self, path: str, point: str) -> Values:
        return await self.list(path, parse_point(point))

    async def get_files_at(self, point: str, *paths: str) -> Values:
        return describe_snapshot(await resolve(self._client.get_files(paths, at=parse_point(point))))

    async def list_versions(self, path: str, *words: str) -> Values:
        versions = await collect_items(self._client.list_versions(path, recursive="recursive" in words))
        return [f"{each.path}:{'deleted' if each.change == 'delete' else each.size}" for each in versions]

    async def list_changes(self, path: str, point: str, *words: str) -> Values:
        changes = self._client.list_changes(path, parse_point(point), recursive="recursive" in words)
        return describe_changes(await collect_items(changes))

    async def revert(self, path: str, point: str, *words: str) -> Values:
        reversion = await resolve(self._client.revert(path, parse_point(point), **dict.fromkeys(words, True)))
        return describe_changes(reversion.changes)

    async def move(self, source: str, target: str, content: str) -> Values:
        transaction = lockcell.Transaction().require_exists(source).require_absent(target)
        return [(await resolve(self._client.commit(transaction.delete(source).put(target, content))))]

    async def create_session(self, name: str, lease_ms: str) -> Values:
        session = self._objects[name] = await resolve(self._client.create_session(lease=int(lease_ms) / 1000))
        return [session.id]

    async def get_state(self, name: str) -> Values:
        return [self._objects[name].state.value]

    async def close_session(self, name: str) -> None:
        (await resolve(self._objects[name].close()))

    async def start_acquire(self, name: str, session: str, path: str, *words: str) -> None:
        options = parse_options(words)
        acquire = functools.partial(
            self._objects[session].acquire,
            path,
            timeout=int(options["timeout"]) / 1000 if "timeout" in options else None,
            shared="shared" in options,
            value=options.get("value", ""),
        )
        self._objects[f"pending {name}"] = asyncio.create_task(
            acquire() if USES_ASYNCIO else asyncio.to_thread(acquire)
        )

    async def finish_acquire(self, name: str) -> Values:
        lock = self._objects[name] = await self._objects[f"pending {name}"]
        return [lock.sequencer]

    async def acquire(self, name: str, *arguments: str) -> Values:
        await self.start_acquire(name, *arguments)
        return await self.finish_acquire(name)

    async def is_valid(self, name: str) -> Values:
        return [str(self._objects[name].is_valid).lower()]

    async def release(self, name: str) -> None:
        (await resolve(self._objects[name].release()))

    async def check_sequencer(self, path: str, sequencer: str) -> Values:
        return [str(await resolve(self._client.check_sequencer(path, int(sequencer)))).lower()]

    async def get_lock(self, path: str) -> Values:
        lock = await resolve(self._client.get_lock(path))
        return [len(lock.waiters), *(holder.value.decode() for holder in lock.holders)]

    async def watch(self, name: str, path: str, *words: str) -> None:
        options = parse_options(words)
        revision = int(options["after"]) if "after" in options else None
        self._objects[name] = await resolve(
            self._client.watch(path, recursive=True, locks="locks" in options, after_revision=revision)
        )

    async def next_event(self, name: str) -> Values:
        event = await anext(self._objects[name]) if USES_ASYNCIO else next(self._objects[name])
        return [event.type, event.path, event.revision]

    async def mirror(self, name: str, path: str) -> None:
        self._objects[name] = await resolve(self._client.mirror(path))

    async def read_mirror(self, name: str) -> Values:
        return describe_snapshot(await resolve(self._objects[name].read()))

    async def read_cached(self, name: str) -> Values:
        return describe_snapshot(self._objects[name].read_cached())

    async def create_group(self, path: str, shard_count: str) -> None:
        (await resolve(self._client.create_group(path, int(shard_count), start_delay=0, rebalance_delay=0)))

    async def resize_group(self, path: str, shard_count: str) -> None:
        (await resolve(self._client.resize_group(path, int(shard_count))))

    @contextlib.contextmanager
    def _record_running(self, index: int, sequencer: int) -> Iterator[None]:
        with self._mutex:
            if self._running.setdefault(index, sequencer) != sequencer:
                self._running[-1] = "overlap"
        try:
            yield
        finally:
            with self._mutex:
                self._running.pop(index, None)

    def _serve_on_thread(self, shard: lockcell.Shard) -> None:
        with self._record_running(shard.index, shard.sequencer):
            shard.wait_until_stopped()

    async def _serve_in_task(self, shard: lockcell.aio.Shard) -> None:
        with self._record_running(shard.index, shard.sequencer):
            await asyncio.Event().wait()  # Only a cancellation ends it.

    async def join_group(self, name: str, path: str, lease_ms: str) -> None:
        lease = int(lease_ms) / 1000
        handler = self._serve_in_task if USES_ASYNCIO else self._serve_on_thread
        self._objects[name] = await resolve(self._client.join_group(path, handler, name=name, lease=lease))

    async def drain(self, name: str) -> None:
        (await resolve(self._objects[name].drain()))

    async def list_running(self) -> Values:
        with self._mutex:
            return [self._running[index] for index in sorted(self._running)]

    async def open_table(self, name: str, path: str) -> None:
        self._objects[name] = await resolve(self._client.open_shard_table(path))

    async def get_owner(self, name: str, index: str) -> Values:
        owner = self._objects[name].get_owner(int(index))
        return [owner.worker_name, owner.sequencer, owner.session_id] if owner else []


async def main() -> None:
    adapter = Adapter()
    while line := await asyncio.to_thread(sys.stdin.readline):
        command, *command_arguments = line.removesuffix("\n").split("\t")
        try:
            print("ok", *await getattr(adapter, command)(*command_arguments) or (), sep="\t", flush=True)
        except lockcell.LockcellError as error:
            print("error", error.code, sep="\t", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
