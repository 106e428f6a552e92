// The worker's side of the protocol of `lockcell shards run`.

import { createInterface } from "node:readline";

/**
 * One period of ownership of a shard.
 * @typedef {object} Shard
 * @property {number} index
 * @property {string} lock The path of the shard's lock.
 * @property {bigint} sequencer Exceeds that of every earlier owner. Pass it to the resource that the shard protects.
 */

/**
 * Serves a shard until `signal` aborts. The shard is handed over only after the promise has settled. If it
 * settles earlier, the cell counts a failure, and the handler is called again.
 * @typedef {(shard: Shard, signal: AbortSignal) => Promise<void>} Handler
 */

/**
 * @typedef {{type: "acquired", index: number, lock: string, sequencer: string} | {type: "revoke", index: number}} Message
 */

/**
 * Calls `handler` for each shard that this process receives, until lockcell closes the standard input.
 * The standard output carries the protocol, so log with `console.error`.
 * @param {Handler} handler
 * @returns {Promise<void>}
 */
export async function serveShards(handler) {
  // Ctrl-C and a service manager signal lockcell too, which then revokes every shard.
  process.once("SIGINT", () => {}).once("SIGTERM", () => {});
  /** @type {Map<number, {controller: AbortController, finished: Promise<void>}>} */
  const tasks = new Map();
  for await (const line of createInterface({ input: process.stdin })) {
    /** @type {Message} */
    const message = JSON.parse(line);
    const { index } = message;
    if (message.type === "acquired") {
      const controller = new AbortController();
      const shard = { index, lock: message.lock, sequencer: BigInt(message.sequencer) };
      tasks.set(index, { controller, finished: runHandler(handler, shard, controller.signal) });
    } else if (message.type === "revoke") {
      const task = tasks.get(index);
      tasks.delete(index);
      task?.controller.abort();
      void task?.finished.then(() => sendMessage({ type: "released", index }));
    }
  }
}

/**
 * @param {Handler} handler
 * @param {Shard} shard
 * @param {AbortSignal} signal
 * @returns {Promise<void>} A promise that never rejects.
 */
async function runHandler(handler, shard, signal) {
  let message = "the handler returned early";
  try {
    await handler(shard, signal);
  } catch (error) {
    message = String(error);
    if (!(signal.aborted && error instanceof Error && error.name === "AbortError")) {
      console.error(`the handler of shard ${shard.index} failed:`, error);
    }
  }
  if (!signal.aborted) {
    sendMessage({ type: "failed", index: shard.index, message });
  }
}

/**
 * @param {{type: "released", index: number} | {type: "failed", index: number, message: string}} message
 * @returns {void}
 */
function sendMessage(message) {
  process.stdout.write(`${JSON.stringify(message)}\n`);
}
