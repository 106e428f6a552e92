// The read-only status page. It sends only GET requests to the public API, with the visitor's own
// permissions.

import {
  addPagers, createBadge, createElement, createFields, createHeading, createLink, createNote, createNotice,
  createPathHeading, createSection, createSessionLink, createTable, decodeText, fetchJSON, fetchPage, fetchResponse,
  formatBytes, formatCount, formatHexadecimal, formatLockValue, formatName, formatSeconds, formatTime, normalizePath,
} from "./common.js";
import {
  getGroupSearchTarget, renderGroup, renderGroups, renderShard, renderShards,
} from "./groups.js";
import { createHistoryLink, renderDifference, renderVersions } from "./history.js";

const refreshIntervalMs = 2000;
// Data of this age was not refreshed, as in a hidden tab or on a suspended machine.
const maxDataAgeMs = 10_000;
// The sample, and the second for which a replica waits for a silent member, must fit in requestTimeoutMs.
const trafficDurationMs = 1000;
const maxDumpBytes = 4096;
const dumpLineBytes = 16;

function createTruncationNote(items, totalCount) {
  return items.length < totalCount ? createNote(`Only the first ${formatCount(items.length)} of ${formatCount(totalCount)} are listed.`) : "";
}

// Views

async function renderMembers(_, health) {
  const status = health.replica;
  const usage = status.ready ? await fetchJSON("usage").then(createUsage, (error) => createNote(`Usage is not shown: ${error.message}`)) : "";
  const quotas = status.ready ? await fetchJSON("quotas").then(createQuotas, (error) => createNote(`Quotas are not shown: ${error.message}`)) : "";
  return [
    createHeading("Cell"),
    createFields({
      "Primary": health.primary || "none",
      "Term": status.term,
      "Applied index": status.applied_index,
      "Revision": status.revision,
      "Cell ID": status.cell_id,
      "Generation": status.generation,
      "Version": status.version,
    }),
    createSection(
      "Members",
      createTable(orderAsTree(health.members), {
        "Name": (member) => member.name,
        "Role": (member) => getMemberRole(member, health.primary),
        ...(health.members.some((member) => member.zone) && { "Zone": (member) => member.zone ?? "" }),
        ...(health.members.some((member) => member.parent) && { "Parent": (member) => member.parent ?? "" }),
        "State": (member) => createBadge(severityByState[member.state], member.state.replace("_", " ")),
        "Lag (entries)": (member) => (member.reachable ? member.lag_entries : ""),
        "Peer address": (member) => member.peer_address,
      }),
      createNote("This page has the conditions and moves of the cell, the primary and this replica. 'lockcell status' also has those of the other replicas."),
    ),
    createMoves(health.moves),
    usage,
    quotas,
  ];
}

// Each gateway-only member follows its parent. The records of the parents can be outdated, and so form a cycle.
function orderAsTree(members) {
  const ordered = new Set();
  const addSubtree = (root) => {
    if (!ordered.has(root)) {
      ordered.add(root);
      members.filter((member) => member.parent === root.name).forEach(addSubtree);
    }
  };
  [...members.filter((member) => !member.parent), ...members].forEach(addSubtree);
  return [...ordered];
}

function createMoves(moves) {
  return moves ? createSection("Moves of the primary role and of clients", createTable(moves, {
    "Age": (move) => formatSeconds(move.age_ms),
    "Member": (move) => move.replica,
    "Reason": (move) => move.reason,
  })) : "";
}

const severityByState = {
  healthy: "good",
  degraded: "warning",
  unavailable: "bad",
  caught_up: "good",
  catching_up: "warning",
  running: "good",
  unreachable: "bad",
  unknown: "note",
};

function getMemberRole(member, primaryName) {
  if (member.name === primaryName) {
    return "primary";
  }
  if (member.role === "standby") {
    return `standby, ${member.lag_ms} ms behind`;
  }
  if (!member.voter) {
    return member.gateway_only ? "gateway-only" : "learner";
  }
  return primaryName ? "backup" : "voter";
}

function createHealthNotice(health) {
  const details = [...health.problems, ...health.warnings.map((warning) => `warning: ${warning}`)];
  const headline = `The cell is ${health.state}, as seen by replica ${health.replica.name}.`;
  return details.length > 0 ? createNotice(health.state === "unavailable" ? "bad" : "warning", headline, details) : "";
}

function createUsage(usage) {
  const formatQuota = (count, limit) => `${formatCount(count)} of ${formatCount(limit)}`;
  return createSection("Usage", createFields({
    "Files": formatCount(usage.file_count),
    "Stored": `${formatBytes(usage.stored_bytes)} of ${formatBytes(usage.limits.max_stored_bytes)}`,
    "Sessions": formatQuota(usage.session_count, usage.limits.max_sessions),
    "Lock holders and waiters": formatQuota(usage.lock_claim_count, usage.limits.max_lock_claims),
  }));
}

function createQuotas({ paths, principals }) {
  const rows = [
    ...paths.map((quota) => ({ ...quota, resource: "Stored", used: quota.stored_bytes, limit: quota.max_stored_bytes })),
    ...principals.flatMap((quota) => [
      { ...quota, resource: "Sessions", used: quota.session_count, limit: quota.max_sessions },
      { ...quota, resource: "Lock holders and waiters", used: quota.lock_claim_count, limit: quota.max_lock_claims },
    ]),
  ].filter((row) => row.limit > 0);
  const formatAmount = (row, amount) => (row.path ? formatBytes(amount) : formatCount(amount));
  return rows.length === 0 ? "" : createSection("Quotas", createTable(rows, {
    "Scope": (row) => (row.path ? createLink(formatName(row.path), { view: "file-search", path: row.path }) : formatName(row.principal)),
    "Resource": (row) => row.resource,
    "Used": (row) => `${formatAmount(row, row.used)} (${row.counting ? "counting" : `${Math.floor((100 * row.used) / row.limit)}%`})`,
    "Limit": (row) => formatAmount(row, row.limit),
  }));
}

async function renderTraffic(target) {
  const [sort, otherSort] = target.sort === "bytes" ? ["bytes", "requests"] : ["requests", "bytes"];
  const traffic = await fetchJSON("traffic", "", { duration_ms: trafficDurationMs, sort }).catch((error) => {
    throw new Error(error.message); // Without the code, a denial suggests no other path.
  });
  const rateColumns = {
    "Requests/s": (row) => formatCount(row.requests_per_second),
    "In/s": (row) => formatBytes(row.request_bytes_per_second),
    "Out/s": (row) => formatBytes(row.response_bytes_per_second),
  };
  const lockPaths = new Set(traffic.locks.map((row) => row.path));
  const pathColumn = { "Path": ({ path }) => createLink(formatName(path), { view: lockPaths.has(path) ? "lock" : "file-search", path }) };
  const principalColumn = { "Principal": (row) => formatName(row.principal) || "(no TLS)" };
  const hostColumn = { "Host": (row) => row.host };
  const createList = (title, rows, nameColumns) => createSection(title, createTable(rows, { ...nameColumns, ...rateColumns }));
  return [
    createHeading(`Top by ${sort}`),
    createFields(Object.fromEntries(Object.entries(rateColumns).map(([label, getCell]) => [label, getCell(traffic.total)]))),
    traffic.missing_members.length > 0
      ? createNotice("warning", `Not counted, because they did not answer: ${traffic.missing_members.join(", ")}`)
      : "",
    createElement("p", {}, createLink(`Sort by ${otherSort}`, { view: "top", sort: otherSort })),
    createList("Clients", traffic.clients, { ...principalColumn, ...hostColumn }),
    createList("Paths", traffic.paths, pathColumn),
    createList("Locks", traffic.locks, pathColumn),
    createList("Principals", traffic.principals, principalColumn),
    createList("Hosts", traffic.hosts, hostColumn),
  ];
}

const claimColumns = {
  "Session name": (claim) => claim.session_name,
  "Session": (claim) => createSessionLink(claim.session_id),
  "Mode": (claim) => claim.mode,
};

const holderColumns = {
  ...claimColumns,
  "Sequencer": (holder) => holder.sequencer,
  "Acquired": (holder) => formatTime(holder.acquired_at),
};

async function renderLocks(target) {
  const page = await fetchPage("lock-list", target.path, target.page_token);
  const rows = page.locks.flatMap((lock) => (lock.holders.length > 0 ? lock.holders : [{}]).map((holder) => ({ ...holder, lock })));
  return [
    createPathHeading("Locks", "locks", target.path),
    ...addPagers(createTable(rows, {
      "Path": ({ lock }) => createLink(formatName(lock.path), { view: "lock", path: lock.path }),
      ...holderColumns,
      "Waiters": ({ lock }) => lock.waiter_count,
    }), page, target),
  ];
}

// renderLock does not show an unknown path as a free lock, because it is more often a directory or a typing error.
async function renderLock(target) {
  const listTarget = { view: "locks", path: target.path };
  if (target.path === "/") {
    return renderLocks(listTarget);
  }
  const [lock, history, listing] = await Promise.all([
    fetchJSON("locks", target.path),
    fetchPage("lock-history", target.path, target.page_token),
    fetchJSON("lock-list", target.path, { page_size: 2 }),
  ]);
  const hasLocksBelow = listing.locks.some(({ path }) => path !== target.path);
  if (lock.holders.length + lock.waiter_count + history.events.length === 0 && !target.page_token) {
    return hasLocksBelow ? renderLocks(listTarget) : [
      createPathHeading("Locks", "locks", target.path),
      createNotice("warning", `No lock is held or awaited at or below ${formatName(target.path)}, and that path has no history. Check its spelling.`),
    ];
  }
  return [
    createPathHeading("Locks", "locks", target.path),
    hasLocksBelow ? createElement("p", {}, createLink("Locks below this path", listTarget)) : "",
    lock.delay_remaining_ms > 0 ? createNote(`Not granted for another ${formatSeconds(lock.delay_remaining_ms)} (lock-delay or restore).`) : "",
    createSection("Holders", createTable(lock.holders, { ...holderColumns, "Value": formatLockValue })),
    createSection(`Waiters (${lock.waiter_count})`, createTruncationNote(lock.waiters, lock.waiter_count), createTable(lock.waiters, {
      ...claimColumns,
      "Waiting since": (waiter) => formatTime(waiter.waiting_since),
    })),
    createSection("History", ...addPagers(createTable(history.events, {
      "Time": (event) => formatTime(event.time),
      "Event": (event) => event.type.replaceAll("_", " "),
      "Cause": (event) => event.cause.replaceAll("_", " "),
      ...claimColumns,
      "Sequencer": (event) => event.sequencer,
    }), history, target)),
  ];
}

async function renderSessions(target) {
  const page = await fetchPage("sessions", "", target.page_token);
  return [
    createHeading("Sessions"),
    ...addPagers(createTable(page.sessions, {
      "Session": (session) => createSessionLink(session.session_id),
      "Name": (session) => session.name,
      "Principal": (session) => session.principal,
      "Held locks": (session) => session.held_lock_count,
      "Remaining lease": formatRemainingLease,
      "Created": (session) => formatTime(session.created_at),
    }), page, target),
  ];
}

function formatRemainingLease(session) {
  return `${formatSeconds(session.remaining_ms)} of ${formatSeconds(session.lease_ms)}${session.revoked ? " (revoked)" : ""}`;
}

async function renderSession(target) {
  const session = await fetchJSON("sessions", `/${target.id}`);
  const createPathList = (title, paths, totalCount, view) => createSection(
    `${title} (${formatCount(totalCount)})`,
    createTruncationNote(paths, totalCount),
    createTable(paths, { "Path": (path) => createLink(formatName(path), { view, path }) }),
  );
  return [
    createHeading(createLink("Sessions", { view: "sessions" }), " / ", session.session_id),
    createFields({
      "Name": session.name,
      "Principal": session.principal,
      "Remaining lease": formatRemainingLease(session),
      "Created": formatTime(session.created_at),
    }),
    createPathList("Held locks", session.held_locks, session.held_lock_count, "lock"),
    createPathList("Awaited locks", session.awaited_locks, session.awaited_lock_count, "lock"),
    createPathList("Ephemeral files", session.ephemeral_files, session.ephemeral_file_count, "file"),
  ];
}

async function renderFiles(target) {
  const page = await fetchPage("directories", target.path, target.page_token);
  const createEntryLink = (entry) => {
    const path = `${target.path === "/" ? "" : target.path}/${entry.name}`;
    const name = formatName(entry.name);
    return entry.is_directory ? createLink(`${name}/`, { view: "files", path }) : createLink(name, { view: "file", path });
  };
  return [
    createPathHeading("Files", "files", target.path),
    createElement("p", {}, createHistoryLink("History of this directory", target.path, true)),
    ...addPagers(createTable(page.entries, {
      "Name": createEntryLink,
      "Size": (entry) => (entry.is_directory ? "" : formatBytes(entry.size)),
      "Modify revision": (entry) => entry.modify_revision,
      "Ephemeral session": (entry) => createSessionLink(entry.ephemeral_session_id),
    }), page, target),
  ];
}

async function renderFile(target) {
  const response = await fetchResponse("files", target.path, { at: target.at });
  const content = new Uint8Array(await response.arrayBuffer());
  return [
    createPathHeading("Files", "files", target.path),
    target.at ? createNotice("warning", `This is the file at ${target.at}. The current one may differ.`) : "",
    createFields({
      "Size": formatBytes(content.byteLength),
      "Modify revision": response.headers.get("ETag").replaceAll('"', ""),
      "Exact bytes": createElement("a", { href: response.url, download: "" }, "Download"),
      "History": createHistoryLink("Versions", target.path, false),
    }),
    createSection("Content", createPreview(content)),
  ];
}

function createPreview(content) {
  const text = decodeText(content);
  if (text !== undefined) {
    return createElement("pre", {}, text);
  }
  const lines = [];
  for (let offset = 0; offset < Math.min(content.length, maxDumpBytes); offset += dumpLineBytes) {
    lines.push(`${offset.toString(16).padStart(4, "0")}:  ${formatHexadecimal(content.subarray(offset, offset + dumpLineBytes))}`);
  }
  const extent = content.length > maxDumpBytes ? `The first ${formatBytes(maxDumpBytes)}` : "The bytes";
  const dump = createElement("pre", { className: "hexadecimal" }, lines.join("\n"));
  return createElement("div", {}, createNote(`The content is binary, not UTF-8 text. ${extent} in hexadecimal:`), dump);
}

// renderFileSearch shows the file at target.path, or else the directory.
async function renderFileSearch(target) {
  try {
    if (target.path !== "/") {
      return await renderFile(target);
    }
  } catch (error) {
    if (error.code !== "not_found") {
      throw error;
    }
  }
  return renderFiles({ ...target, view: "files" });
}

// Navigation and refresh

const views = new Map([
  ["members", { render: renderMembers, section: "members" }],
  ["locks", { render: renderLocks, section: "locks" }],
  ["lock", { render: renderLock, section: "locks" }],
  ["groups", { render: renderGroups, section: "groups" }],
  ["group", { render: renderGroup, section: "groups" }],
  ["owners", { render: renderShards, section: "groups" }],
  ["shard", { render: renderShard, section: "groups" }],
  ["sessions", { render: renderSessions, section: "sessions" }],
  ["session", { render: renderSession, section: "sessions" }],
  ["files", { render: renderFiles, section: "files" }],
  ["file", { render: renderFile, section: "files" }],
  ["versions", { render: renderVersions, section: "files" }],
  ["difference", { render: renderDifference, section: "files" }],
  ["top", { render: renderTraffic, section: "top" }],
  ["file-search", { render: renderFileSearch, section: "files" }],
]);

const searchBySection = {
  locks: { view: "lock", placeholder: "Find a lock: /shards/7" },
  groups: { view: "group", placeholder: "Find /group, shard, worker" },
  files: { view: "file-search", placeholder: "Find a file: /config/app" },
};

// updateChildren changes only the nodes of element that differ from children. The others keep their focus, scroll
// position and selection.
function updateChildren(element, children) {
  const expectedNodes = children.map((child) => (child instanceof Node ? child : new Text(child)));
  const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const expectedIdentities = new Set(expectedNodes.map(getIdentity));
  [...element.children].filter((node) => node.dataset.key && !expectedIdentities.has(getIdentity(node))).forEach((node) => node.remove());
  expectedNodes.forEach((expected, index) => {
    const actual = element.childNodes[index];
    if (actual && getIdentity(actual) === getIdentity(expected)) {
      updateNode(actual, expected);
    } else if (actual && !actual.dataset?.key) {
      actual.replaceWith(expected);
    } else {
      element.insertBefore(expected, actual ?? null);
    }
  });
  [...element.childNodes].slice(expectedNodes.length).forEach((node) => node.remove());
}

function updateNode(actual, expected) {
  if (expected.href) {
    actual.setAttribute("href", expected.getAttribute("href")); // The target of "Next page" changes with the rows.
  }
  if (!actual.cloneNode().isEqualNode(expected.cloneNode())) {
    actual.replaceWith(expected);
  } else if (actual instanceof Element) {
    updateChildren(actual, [...expected.childNodes]);
  }
}

const main = document.querySelector("main");
const searchForm = document.querySelector("form");
let refreshCount = 0;
let displayedHash = location.hash;
// latestHealth is undefined after a failure. answeredAt is the time of the last success.
let latestHealth;
let answeredAt;

function getTarget() {
  const target = { path: "/", ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) };
  return { target, view: views.get(target.view) ?? views.get("members") };
}

function getSearch() {
  return searchBySection[getTarget().view.section] ?? searchBySection.locks;
}

function updateHeader() {
  const { section } = getTarget().view;
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#view=${section}`);
  }
  searchForm.elements.path.placeholder = getSearch().placeholder;
  const isOutdated = Boolean(latestHealth) && Date.now() - answeredAt > maxDataAgeMs;
  const state = isOutdated ? undefined : latestHealth?.state;
  const label = state ?? (isOutdated ? "out of date" : "no answer");
  const replica = latestHealth?.replica;
  document.body.classList.toggle("outdated", isOutdated);
  document.title = [label, replica?.name, "lockcell"].filter(Boolean).join(" - ");
  updateChildren(document.querySelector("#replica"), [
    createBadge(severityByState[state] ?? "bad", label),
    replica ? ` Replica ${replica.name} (${replica.role})` : "",
    createElement("span", { className: "note" }, answeredAt ? ` Updated ${answeredAt.toISOString().slice(11, 19)} UTC` : ""),
  ]);
}

function createFailureNotice(error) {
  const hints = error.code === "permission_denied" ? ["Enter a path that your access rules cover in the search field."] : [];
  return createNotice("bad", `This view is not available: ${error.message}`, hints);
}

// refreshPage removes the content after a failure, so that old data is never shown as current.
async function refreshPage() {
  const refreshNumber = ++refreshCount;
  const { target, view } = getTarget();
  const [{ value: health, reason: error }] = await Promise.allSettled([fetchJSON("health")]);
  if (refreshNumber !== refreshCount) {
    return;
  }
  latestHealth = health;
  answeredAt = health ? new Date() : answeredAt;
  updateHeader();
  updateChildren(document.querySelector("#health"), [
    health ? createHealthNotice(health) : createNotice("bad", `The replica does not answer, so the cell's health is unknown: ${error.message}`),
  ]);
  const content = health ? await view.render(target, health).catch((failure) => [createFailureNotice(failure)]) : [];
  if (refreshNumber !== refreshCount) {
    return;
  }
  if (displayedHash === location.hash) {
    updateChildren(main, content);
  } else {
    displayedHash = location.hash;
    main.replaceChildren(...content);
    if (!searchForm.contains(document.activeElement)) {
      main.focus();
    }
    scrollTo(0, 0);
  }
}

searchForm.addEventListener("submit", async (event) => {
  event.preventDefault();
  const text = searchForm.elements.path.value.trim();
  const target = (await getGroupSearchTarget(getTarget().target, text)) ?? { view: getSearch().view, path: normalizePath(text) };
  location.hash = new URLSearchParams(target);
});
addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", () => {
  updateHeader();
  refreshPage();
});

await refreshPage();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  updateHeader();
  if (!document.hidden) {
    await refreshPage();
  }
}
