"""A shard worker that increments one counter for each shard, with fenced writes.

Usage: worker.py [GROUP [SHARD_COUNT]]

A counter is a file with the content "COUNT SEQUENCER". The worker exits with status 1 if it finds that a
later owner has written while it was active.
"""

import asyncio
import functools
import os
import signal
import sys

import lockcell
import lockcell.aio

WRITE_INTERVAL_SECONDS = 0.2
# After these errors, the next read shows the outcome.
TRANSIENT_ERRORS = (
    lockcell.OutcomeUnknownError,
    lockcell.UnavailableError,
    lockcell.RevisionMismatchError,
    lockcell.StaleSequencerError,
)


async def increment_counter(client: lockcell.aio.Client, path: str, shard: lockcell.aio.Shard) -> None:
    try:
        file = await client.get(path)
    except lockcell.NotFoundError:
        await client.put(path, f"1 {shard.sequencer}", fence=shard, if_absent=True)
        return
    count, sequencer = map(int, file.content.split())
    if sequencer > shard.sequencer and shard.is_active:
        sys.exit(f"{shard} is active, but a later owner has written {file.content!r}")
    # The process can be paused here beyond its lease. The fence makes the cell refuse the late write.
    await client.put(path, f"{count + 1} {shard.sequencer}", fence=shard, if_revision=file.revision)


async def serve_shard(client: lockcell.aio.Client, group: str, shard: lockcell.aio.Shard) -> None:
    print(f"serving shard {shard.index} with sequencer {shard.sequencer}", flush=True)
    try:
        while True:
            try:
                await increment_counter(client, f"{group}-state/{shard.index}", shard)
            except TRANSIENT_ERRORS as error:
                print(f"shard {shard.index}: {error}", flush=True)
            await asyncio.sleep(WRITE_INTERVAL_SECONDS)
    finally:  # The worker has cancelled this task, and hands the shard over when it has ended.
        print(f"stopped shard {shard.index}", flush=True)


async def main(group: str = "/counters", shard_count: str = "16") -> None:
    tls_files = [os.environ.get(f"LOCKCELL_TLS_{name}", "") for name in ("CA", "CERT", "KEY")]
    credentials = lockcell.Credentials(*tls_files) if any(tls_files) else None
    name = f"asyncio-{os.environ.get('LOCKCELL_WORKER_INDEX', os.getpid())}"
    async with lockcell.aio.Client(credentials=credentials) as client:
        handler = functools.partial(serve_shard, client, group)
        worker = await client.join_group(
            group, handler, name=name, shard_count=int(shard_count), start_delay=0
        )
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, worker.start_drain)
        await worker.wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
