// Appends a numbered record to the journal of each owned shard, four times a second.
// Usage: lockcell shards run GROUP -- node worker.js STATE_DIRECTORY

import { appendFile, mkdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

import { serveShards } from "./shards.js";

const RECORD_INTERVAL_MS = 250;

const stateDirectory = process.argv[2] ?? "state";
await mkdir(stateDirectory, { recursive: true });

await serveShards(async ({ index, sequencer }, signal) => {
  const journalPath = join(stateDirectory, `${index}.log`);
  // The previous owner has stopped, so the journal changes only through this handler.
  const journal = await readFile(journalPath, { encoding: "utf8", flag: "a+" });
  let recordCount = journal.split("\n").length - 1;
  console.error(`acquired shard ${index} with sequencer ${sequencer} after ${recordCount} records`);
  try {
    for (;;) {
      await appendFile(journalPath, `${++recordCount} ${sequencer}\n`);
      await setTimeout(RECORD_INTERVAL_MS, undefined, { signal });
    }
  } finally {
    console.error(`stopped serving shard ${index}`);
  }
});
