"""The worker and router of test/audit/group_worker_test.go in Python. Argument: its workerConfig."""

import contextlib
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from typing import Any

import lockcell

GROUP = "/group"
MAX_SHARD_COUNT = 40
CONFIG = json.loads(sys.argv[1])
NAME = CONFIG["Name"]
OUTPUT = os.open(f"{CONFIG['Directory']}/{NAME}.jsonl", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
RECORD_NUMBERS = itertools.count()


def read_clock() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def append_record(record: dict[str, Any]) -> None:
    record.setdefault("ID", f"{NAME}-{next(RECORD_NUMBERS)}")
    os.write(OUTPUT, json.dumps({"Worker": NAME, **record}).encode() + b"\n")


def record_hold(shard: lockcell.Shard) -> None:
    hold: dict[str, Any] = {"Kind": "shard_hold", "ValidUntil": 0}
    hold.update(Path=shard.path, ShardIndex=shard.index, Sequencer=shard.sequencer)

    def sample_validity() -> None:
        now = read_clock()
        if (validity := int(shard.valid_for * 1e9)) and now + validity > hold["ValidUntil"] + 1e6:
            hold.update(Start=hold.get("Start", now), ValidUntil=now + validity)
            append_record(hold)

    sample_validity()
    while not shard.wait_until_stopped(0.05):
        sample_validity()
    time.sleep(random.uniform(0, 0.1))
    sample_validity()
    if "Start" in hold:
        append_record({**hold, "End": read_clock()})


def record_tables(table: lockcell.ShardTable) -> None:
    while True:
        revision, shard_count = table.revision, table.shard_count
        owners = {
            index: {"Name": owner.worker_name, "Value": owner.value.decode(), "Sequencer": owner.sequencer}
            for index in range(MAX_SHARD_COUNT)
            if (owner := table.get_owner(index))
        }
        if table.revision == revision:
            state = {"ShardCount": shard_count, "Owners": owners}
            append_record(
                {"Kind": "shard_table", "Start": read_clock(), "Revision": revision, "Table": state}
            )
        table.wait_for_change(revision)


def run_worker() -> None:
    # The short timeout makes faults outlast requests and watches.
    client = lockcell.Client(CONFIG["HTTPAddresses"], timeout=2, attempt_timeout=1)
    table = worker = None
    while not (table and worker):
        with contextlib.suppress(lockcell.LockcellError):
            table = table or client.open_shard_table(GROUP)
            worker = client.join_group(
                GROUP, record_hold, name=NAME.partition(".")[0], value=NAME, lease=CONFIG["Lease"] / 1e9
            )
    threading.Thread(target=record_tables, args=(table,), daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: worker.start_drain())
    worker.wait()


if __name__ == "__main__":
    run_worker()
