"""The worker of examples/node-worker in Python, for test/languages. Arguments: GROUP STATE_DIRECTORY."""

import signal
import sys
from pathlib import Path

import lockcell


def append_records(shard: lockcell.Shard) -> None:
    with Path(sys.argv[2], f"{shard.index}.log").open("a+") as journal:
        journal.seek(0)
        record_count = len(journal.readlines())
        while shard.is_active:
            record_count += 1
            journal.write(f"{record_count} {shard.sequencer}\n")
            journal.flush()
            shard.wait_until_stopped(0.02)


if __name__ == "__main__":
    with lockcell.Client() as client:
        worker = client.join_group(sys.argv[1], append_records, name="python")
        signal.signal(signal.SIGTERM, lambda *_: worker.start_drain())
        worker.wait()
