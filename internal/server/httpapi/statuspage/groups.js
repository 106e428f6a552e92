// The views of shard groups.

import {
  addPagers, createBadge, createElement, createFields, createHeading, createLink, createNote, createNotice,
  createPathHeading, createSection, createSessionLink, createTable, fetchJSON, fetchPage, formatCount, formatLockValue,
  formatName, formatSeconds, formatTime, pageSize,
} from "./common.js";

const maxPageSize = 1000;
const previewShardCount = 10;

const severityByState = {
  active: "good",
  served: "good",
  disabled: "note",
  cordoned: "warning",
  leaving: "warning",
  moving: "warning",
  failing: "bad",
  stuck: "bad",
  unowned: "bad",
  unresponsive: "bad",
};

// createCount marks a count above 0 with severity.
function createCount(count, severity) {
  return count > 0 ? createBadge(severity, formatCount(count)) : "0";
}

// createStateBadges has one badge for each state that applies, or else one for defaultState.
function createStateBadges(defaultState, appliesByState) {
  const states = Object.keys(appliesByState).filter((state) => appliesByState[state]);
  const badges = (states.length > 0 ? states : [defaultState]).flatMap((state) => [createBadge(severityByState[state], state), " "]);
  return createElement("span", {}, ...badges);
}

const groupColumns = {
  "Shards": (group) => formatCount(group.shard_count),
  "Unserved": (group) => createCount(group.unserved_count, group.starting ? "warning" : "bad"),
  "Unowned": (group) => createCount(group.unowned_count, group.starting ? "warning" : "bad"),
  "Moving": (group) => formatCount(group.moving_count),
  "Stuck": (group) => createCount(group.stuck_count, "bad"),
  "Workers": (group) => formatCount(group.worker_count),
  "Failing workers": (group) => createCount(group.failing_worker_count, "bad"),
};

export async function renderGroups(target) {
  const page = await fetchPage("group-list", target.path, target.page_token);
  return [
    createPathHeading("Shard groups", "groups", target.path),
    ...addPagers(createTable(page.groups, {
      "Group": ({ path }) => createLink(formatName(path), { view: "group", path }),
      ...groupColumns,
    }), page, target),
  ];
}

function explainUnownedShards(group) {
  const excludedCount = group.workers.filter((worker) => worker.cordoned || worker.leaving).length;
  const eligibleCount = group.workers.length - excludedCount;
  if (eligibleCount === 0) {
    return "No worker can take them.";
  }
  if (group.max_shards_per_worker > 0 && eligibleCount * group.max_shards_per_worker < group.shard_count - group.disabled_count) {
    const exclusionText = excludedCount > 0 ? ` Cordoned or leaving workers, which take none: ${formatCount(excludedCount)}.` : "";
    return `Each worker takes at most ${formatCount(group.max_shards_per_worker)}.${exclusionText}`;
  }
  return group.starting ? "The group is starting." : "";
}

function createGroupNotice(group) {
  const unresponsiveCount = group.unserved_count - group.unowned_count - group.failing_shard_count;
  const details = [
    unresponsiveCount > 0 && `Shards whose owner has stopped renewing: ${formatCount(unresponsiveCount)}. They move when its lease ends.`,
    group.failing_shard_count > 0 && `Failing shards: ${formatCount(group.failing_shard_count)}. 'lockcell shards disable' stops the retries of one.`,
    group.unowned_count > 0 && `Shards without an owner: ${formatCount(group.unowned_count)}. ${explainUnownedShards(group)}`,
    group.stuck_count > 0 && `Shards not released within ${formatSeconds(group.release_timeout_ms)}: ${formatCount(group.stuck_count)}. ` +
      "Restart the stuck workers, or use 'lockcell session revoke'.",
    group.failing_worker_count > 0 && `Workers that fail or crash: ${formatCount(group.failing_worker_count)}. 'lockcell shards cordon' takes one out.`,
    group.external_count > 0 && `Shards that a session outside the group holds or awaits: ${formatCount(group.external_count)}.`,
  ].filter(Boolean);
  return details.length > 0 ? createNotice("warning", "This group needs attention.", details) : "";
}

// fetchGroup returns the group at path with all its workers.
async function fetchGroup(path) {
  const group = await fetchJSON("groups", path, { page_size: maxPageSize });
  for (let page = group; page.next_page_token; ) {
    page = await fetchJSON("groups", path, { page_size: maxPageSize, page_token: page.next_page_token });
    group.workers.push(...page.workers);
  }
  return group;
}

async function isGroup(path) {
  const { groups } = await fetchJSON("group-list", path, { page_size: 1 });
  return groups[0]?.path === path;
}

function findWorkers(group, searchText) {
  return group.workers.filter((worker) => [worker.name, worker.host, formatLabels(worker)].some((text) => text.includes(searchText)));
}

// hasMatchingWorker is false if path is no readable group, so that the search field can still leave that view.
function hasMatchingWorker(path, searchText) {
  return fetchGroup(path).then((group) => findWorkers(group, searchText).length > 0, () => false);
}

// getGroupSearchTarget returns the target of a search within the group that target shows, or undefined for a search
// of a path. A number selects a shard, and other text the workers whose name, host or label contains it. Text with a
// slash is a path unless a worker matches it.
export async function getGroupSearchTarget(target, text) {
  if (!["group", "owners", "shard"].includes(target.view) || (text.includes("/") && !(await hasMatchingWorker(target.path, text)))) {
    return undefined;
  }
  return /^\d+$/.test(text) ? { view: "shard", path: target.path, index: text } : { view: "group", path: target.path, worker: text };
}

// renderGroup also takes the path of a shard's lock, or of a directory of groups.
export async function renderGroup(target) {
  if (!(await isGroup(target.path))) {
    const [, path, index] = target.path.match(/^(.+?)(?:\/shards)?\/(\d+)$/) ?? [];
    const isShard = path !== undefined && (await isGroup(path));
    return isShard ? renderShard({ view: "shard", path, index }) : renderGroups({ view: "groups", path: target.path });
  }
  const [group, unserved] = await Promise.all([
    fetchGroup(target.path),
    fetchJSON("shards", target.path, { filter: "unserved", page_size: previewShardCount }),
  ]);
  const cordons = [...group.cordoned_labels.map((label) => `label ${label}`), ...group.cordoned_names];
  return [
    createPathHeading("Shard groups", "groups", target.path),
    createFields({
      ...applyColumns(groupColumns, group),
      "Preparing": formatCount(group.preparing_count),
      "Disabled": formatCount(group.disabled_count),
    }),
    createGroupNotice(group),
    createShardListLinks(target.path),
    unserved.owners.length > 0 ? createSection(
      unserved.next_page_token ? `The first ${previewShardCount} unserved shards` : "Unserved shards",
      createShardTable(target.path, unserved.owners),
    ) : "",
    createWorkerSection(group, target),
    cordons.length > 0 ? createSection("Cordons", createTable(cordons, { "Workers": formatName })) : "",
    group.pins.length > 0 ? createSection("Pins", createTable(group.pins, {
      "Shard": (pin) => createShardLink(target.path, pin.index),
      "Worker": (pin) => formatName(pin.worker_name),
    })) : "",
    createSection("Settings", createFields({
      "Max shards per worker": group.max_shards_per_worker > 0 ? formatCount(group.max_shards_per_worker) : "",
      "Max concurrent moves": formatCount(group.max_concurrent_moves),
      "Start delay": formatSeconds(group.start_delay_ms),
      "Rebalance delay": formatSeconds(group.rebalance_delay_ms),
      "Release timeout": formatSeconds(group.release_timeout_ms),
      "Prepare timeout": formatSeconds(group.prepare_timeout_ms),
    })),
  ];
}

function applyColumns(columns, item) {
  return Object.fromEntries(Object.entries(columns).map(([label, getCell]) => [label, getCell(item)]));
}

// Workers

// getWorkerStates has the most serious state first.
function getWorkerStates({ unresponsive, failing, stuck_count: stuck, cordoned, leaving }) {
  return { unresponsive, failing, stuck, cordoned, leaving };
}

function formatLabels(worker) {
  return Object.entries(worker.labels).map(([key, value]) => `${key}=${value}`).join(" ");
}

const workerColumns = {
  "Name": (worker) => formatName(worker.name),
  "State": (worker) => createStateBadges("active", getWorkerStates(worker)),
  "Shards": (worker) => formatCount(worker.shard_count),
  "Cost": (worker) => formatCount(worker.cost),
  "Moving": (worker) => formatCount(worker.moving_count),
  "Weight": (worker) => worker.weight,
  "Labels": formatLabels,
  "Session": (worker) => createSessionLink(worker.session_id),
  "Value": formatLockValue,
  "Last failure": (worker) => worker.last_failure,
};

const compareText = new Intl.Collator("en", { numeric: true }).compare;
const getStateRank = (worker) => [...Object.values(getWorkerStates(worker)), true].findIndex(Boolean);

// workerOrders has the order in which the first click on a column sorts.
const workerOrders = new Map([
  ["Name", (a, b) => compareText(a.name, b.name)],
  ["State", (a, b) => getStateRank(a) - getStateRank(b)],
  ["Shards", (a, b) => b.shard_count - a.shard_count],
  ["Cost", (a, b) => b.cost - a.cost],
  ["Moving", (a, b) => b.moving_count - a.moving_count],
  ["Weight", (a, b) => b.weight - a.weight],
  ["Labels", (a, b) => compareText(formatLabels(a), formatLabels(b))],
  ["Session", (a, b) => compareText(a.session_id, b.session_id)],
]);

function createWorkerSection(group, target) {
  const { worker: searchText = "", reversed = "" } = target;
  const sortedColumn = workerOrders.has(target.sort) ? target.sort : "State";
  const workers = findWorkers(group, searchText).sort(workerOrders.get(sortedColumn));
  if (reversed) {
    workers.reverse();
  }
  const createHeader = (label) => {
    const sorted = { view: "group", path: target.path, worker: searchText, sort: label };
    if (label === sortedColumn) {
      return createLink(`${label} ${reversed ? "▴" : "▾"}`, { ...sorted, reversed: reversed ? "" : "true" });
    }
    return workerOrders.has(label) ? createLink(label, sorted) : label;
  };
  const start = Number(target.page_token ?? 0);
  const end = start + pageSize;
  const table = createTable(workers.slice(start, end), workerColumns, createHeader);
  return createSection(
    searchText ? `Workers that match ${JSON.stringify(searchText)}` : "Workers",
    ...addPagers(table, { next_page_token: end < workers.length ? String(end) : "" }, target),
  );
}

// Shards

function createShardLink(groupPath, index) {
  return createLink(index, { view: "shard", path: groupPath, index });
}

function createGroupLink(path) {
  return createLink(formatName(path), { view: "group", path });
}

function createShardListLinks(path) {
  return createElement(
    "p",
    { className: "pager" },
    createLink("All shards", { view: "owners", path }),
    createLink("All unserved shards", { view: "owners", path, filter: "unserved" }),
  );
}

function describeMove(shard) {
  const destination = shard.next_worker_name && `to ${formatName(shard.next_worker_name)}`;
  return [shard.move_reason?.replaceAll("_", " "), destination].filter(Boolean).join(", ");
}

const isOwned = (shard) => shard.sequencer !== "0";

const shardColumns = {
  "Worker": (shard) => formatName(shard.worker_name),
  "State": ({ state, revoked: moving, stuck }) => createStateBadges(state, { [state]: state !== "served", moving, stuck }),
  "Cost": (shard) => formatCount(shard.cost),
  "Session": (shard) => (isOwned(shard) ? createSessionLink(shard.session_id) : ""),
  "Sequencer": (shard) => (isOwned(shard) ? shard.sequencer : ""),
  "Value": formatLockValue,
  "Move": describeMove,
  "Last failure": (shard) => shard.last_failure,
};

function createShardTable(groupPath, shards) {
  return createTable(shards, { "Shard": (shard) => createShardLink(groupPath, shard.index), ...shardColumns });
}

export async function renderShards(target) {
  const filter = target.filter ?? "all";
  const page = await fetchJSON("shards", target.path, { filter, page_size: pageSize, page_token: target.page_token });
  return [
    createHeading(filter === "unserved" ? "Unserved shards of " : "Shards of ", createGroupLink(target.path)),
    createNote(`The group has ${formatCount(page.shard_count)} shards. Enter an index in the search field to find one.`),
    createShardListLinks(target.path),
    ...addPagers(createShardTable(target.path, page.owners), page, target),
  ];
}

export async function renderShard(target) {
  const index = Number(target.index);
  const lockPath = `${target.path}/shards/${index}`;
  const [page, history] = await Promise.all([
    fetchJSON("shards", target.path, { filter: "all", first_index: index, page_size: 1 }),
    fetchPage("lock-history", lockPath, target.page_token),
  ]);
  const heading = createHeading(`Shard ${index} of `, createGroupLink(target.path));
  if (page.owners[0]?.index !== index) {
    return [heading, createNotice("warning", `The group has the shards 0 to ${page.shard_count - 1}.`)];
  }
  return [
    heading,
    createFields({ ...applyColumns(shardColumns, page.owners[0]), "Lock": createLink(formatName(lockPath), { view: "lock", path: lockPath }) }),
    createSection("Moves", ...addPagers(createTable(history.events, {
      "Time": (event) => formatTime(event.time),
      "Event": (event) => event.type.replace("lock_", ""),
      "Reason": (event) => (event.cause === "queue_advanced" ? "next owner" : event.cause.replaceAll("_", " ")),
      "Session name": (event) => event.session_name,
      "Session": (event) => createSessionLink(event.session_id),
      "Sequencer": (event) => event.sequencer,
    }), history, target)),
  ];
}
