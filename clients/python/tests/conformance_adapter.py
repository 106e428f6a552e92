"""Executes the commands of test/conformance, which go_adapter_test.go defines there."""

import os
import sys
import threading
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import lockcell

Values = Iterable[object]


def parse_options(words: Iterable[str]) -> dict[str, str]:
    return {name: value for name, _, value in (word.partition("=") for word in words)}


def describe_snapshot(snapshot: lockcell.Snapshot) -> Values:
    return [f"{path}={snapshot[path].content.decode()}" for path in sorted(snapshot)]


class Adapter:
    """Each public method is a command."""

    def __init__(self) -> None:
        self._client: lockcell.Client
        self._objects: dict[str, Any] = {}
        self._executor = ThreadPoolExecutor()
        self._mutex = threading.Lock()
        self._running: dict[int, object] = {}

    def connect(self, timeout_ms: str) -> None:
        files = [os.environ[f"LOCKCELL_TLS_{name}"] for name in ("CA", "CERT", "KEY")]
        credentials = lockcell.Credentials(*files) if all(files) else None
        self._client = lockcell.Client(credentials=credentials, timeout=int(timeout_ms) / 1000)
        self._objects[f"client {id(self._client)}"] = self._client

    def _parse_write_options(self, words: Iterable[str]) -> dict[str, Any]:
        parsers: dict[str, Any] = {"if_absent": lambda _: True, "if_revision": int, "request_id": str}
        return {
            name: parsers.get(name, self._objects.get)(text) for name, text in parse_options(words).items()
        }

    def put(self, path: str, content: str, *options: str) -> Values:
        return [self._client.put(path, content, **self._parse_write_options(options))]

    def get(self, path: str) -> Values:
        content, revision = vars(self._client.get(path)).values()
        return [content.decode(), revision]

    def delete(self, path: str, *options: str) -> Values:
        return [self._client.delete(path, **self._parse_write_options(options))]

    def list(self, path: str) -> Values:
        return [
            entry.name + "/" * (entry.info is None) for entry in self._client.list_directory(path).entries
        ]

    def get_files(self, *paths: str) -> Values:
        return describe_snapshot(self._client.get_files(paths))

    def move(self, source: str, target: str, content: str) -> Values:
        transaction = lockcell.Transaction().require_exists(source).require_absent(target)
        return [self._client.commit(transaction.delete(source).put(target, content))]

    def create_session(self, name: str, lease_ms: str) -> Values:
        session = self._objects[name] = self._client.create_session(lease=int(lease_ms) / 1000)
        return [session.id]

    def get_state(self, name: str) -> Values:
        return [self._objects[name].state.value]

    def close_session(self, name: str) -> None:
        self._objects[name].close()

    def start_acquire(self, name: str, session: str, path: str, *words: str) -> None:
        options = parse_options(words)
        self._objects[f"pending {name}"] = self._executor.submit(
            self._objects[session].acquire,
            path,
            timeout=int(options["timeout"]) / 1000 if "timeout" in options else None,
            shared="shared" in options,
            value=options.get("value", ""),
        )

    def finish_acquire(self, name: str) -> Values:
        lock = self._objects[name] = self._objects[f"pending {name}"].result()
        return [lock.sequencer]

    def acquire(self, name: str, *arguments: str) -> Values:
        self.start_acquire(name, *arguments)
        return self.finish_acquire(name)

    def is_valid(self, name: str) -> Values:
        return [str(self._objects[name].is_valid).lower()]

    def release(self, name: str) -> None:
        self._objects[name].release()

    def check_sequencer(self, path: str, sequencer: str) -> Values:
        return [str(self._client.check_sequencer(path, int(sequencer))).lower()]

    def get_lock(self, path: str) -> Values:
        lock = self._client.get_lock(path)
        return [len(lock.waiters), *(holder.value.decode() for holder in lock.holders)]

    def watch(self, name: str, path: str, *words: str) -> None:
        options = parse_options(words)
        revision = int(options["after"]) if "after" in options else None
        self._objects[name] = self._client.watch(
            path, recursive=True, locks="locks" in options, after_revision=revision
        )

    def next_event(self, name: str) -> Values:
        event = next(self._objects[name])
        return [event.type, event.path, event.revision]

    def mirror(self, name: str, path: str) -> None:
        self._objects[name] = self._client.mirror(path)

    def read_mirror(self, name: str) -> Values:
        return describe_snapshot(self._objects[name].read())

    def read_cached(self, name: str) -> Values:
        return describe_snapshot(self._objects[name].read_cached())

    def create_group(self, path: str, shard_count: str) -> None:
        self._client.create_group(path, int(shard_count), start_delay=0, rebalance_delay=0)

    def resize_group(self, path: str, shard_count: str) -> None:
        self._client.resize_group(path, int(shard_count))

    def _serve_shard(self, shard: lockcell.Shard) -> None:
        with self._mutex:
            if self._running.setdefault(shard.index, shard.sequencer) != shard.sequencer:
                self._running[-1] = "overlap"
        shard.wait_until_stopped()
        with self._mutex:
            self._running.pop(shard.index, None)

    def join_group(self, name: str, path: str, lease_ms: str) -> None:
        lease = int(lease_ms) / 1000
        self._objects[name] = self._client.join_group(path, self._serve_shard, name=name, lease=lease)

    def drain(self, name: str) -> None:
        self._objects[name].drain()

    def list_running(self) -> Values:
        with self._mutex:
            return [self._running[index] for index in sorted(self._running)]

    def open_table(self, name: str, path: str) -> None:
        self._objects[name] = self._client.open_shard_table(path)

    def get_owner(self, name: str, index: str) -> Values:
        owner = self._objects[name].get_owner(int(index))
        return [owner.worker_name, owner.sequencer, owner.session_id] if owner else []


if __name__ == "__main__":
    adapter = Adapter()
    for line in sys.stdin:
        command, *command_arguments = line.removesuffix("\n").split("\t")
        try:
            print("ok", *getattr(adapter, command)(*command_arguments) or (), sep="\t", flush=True)
        except lockcell.LockcellError as error:
            print("error", error.code, sep="\t", flush=True)
