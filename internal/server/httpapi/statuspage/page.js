// The read-only status page. It sends only GET requests to the public API, with the visitor's own
// permissions. Data enters the document only as text nodes and as URL-encoded fragments.

const refreshIntervalMs = 2000;
const requestTimeoutMs = 3000;
// Data of this age was not refreshed, as in a hidden tab or on a suspended machine.
const maxDataAgeMs = 10_000;
const pageSize = 200;
// The sample, and the second for which a replica waits for a silent member, must fit in requestTimeoutMs.
const trafficDurationMs = 1000;
const maxDumpBytes = 4096;
const dumpLineBytes = 16;

// Requests

async function fetchResponse(route, path = "", parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const url = `v1/${route}${encodePath(path)}?${query}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `no response within ${formatSeconds(requestTimeoutMs)}` : "the connection failed");
  });
  if (!response.ok) {
    const { code, message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
    throw Object.assign(new Error(message), { code });
  }
  return response;
}

// encodePath rejects the components that a browser would resolve to a different route.
function encodePath(path) {
  const components = path.split("/");
  if (components[0] !== "" || components.includes(".") || components.includes("..")) {
    throw new Error(`${JSON.stringify(path)} is not a valid path`);
  }
  return components.map(encodeURIComponent).join("/");
}

// normalizePath removes the spaces and slashes that typing or pasting adds. A listing leads to a name that really has them.
function normalizePath(path) {
  return `/${path.split("/").map((component) => component.trim()).filter(Boolean).join("/")}`;
}

async function fetchJSON(route, path, parameters) {
  return (await fetchResponse(route, path, parameters)).json();
}

function fetchPage(route, path, pageToken) {
  return fetchJSON(route, path, { page_size: pageSize, page_token: pageToken });
}

// Elements

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createLink(text, target) {
  return createElement("a", { href: `#${new URLSearchParams(target)}` }, text);
}

function createHeading(...children) {
  return createElement("h2", {}, ...children);
}

function createNote(text) {
  return createElement("p", { className: "note" }, text);
}

function createTruncationNote(items, totalCount) {
  return items.length < totalCount ? createNote(`Only the first ${formatCount(items.length)} of ${formatCount(totalCount)} are listed.`) : "";
}

function createBadge(severity, text) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

function createFields(valueByLabel) {
  const createField = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  const fields = Object.entries(valueByLabel).filter(([, value]) => value !== undefined && value !== "");
  return createElement("dl", {}, ...fields.map(createField));
}

// createTable has one column for each property of columns, a function from an item to its cell.
function createTable(items, columns) {
  if (items.length === 0) {
    return createNote("None.");
  }
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const rows = items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item))));
  for (const row of rows) {
    row.dataset.key = [row.firstChild.textContent, ...[...row.querySelectorAll("a")].map((link) => link.hash)].join();
  }
  return createElement("div", { className: "table" }, createElement("table", {}, head, createElement("tbody", {}, ...rows)));
}

function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), ...children);
}

// previousPageTokens maps a page that this tab has linked to the token of the page before it.
const previousPageTokens = new Map();

// addPagers returns table between two rows of links to the other pages.
function addPagers(table, page, target) {
  const { page_token: token = "", ...firstPage } = target;
  const getPageKey = (pageToken) => JSON.stringify([target.view, target.path, pageToken]);
  if (page.next_page_token) {
    previousPageTokens.set(getPageKey(page.next_page_token), token);
  } else if (!token) {
    return ["", table, ""];
  }
  const previousToken = previousPageTokens.get(getPageKey(token));
  const createPager = () => createElement(
    "p",
    { className: "pager" },
    token ? createLink("First page", firstPage) : "",
    previousToken === undefined ? "" : createLink("Previous page", { ...firstPage, page_token: previousToken }),
    page.next_page_token ? createLink("Next page", { ...firstPage, page_token: page.next_page_token }) : "",
  );
  return [createPager(), table, createPager()];
}

function createSessionLink(sessionID) {
  return sessionID && createLink(sessionID, { view: "session", id: sessionID });
}

// createPathHeading links each directory above path to its listing in view.
function createPathHeading(title, view, path) {
  const components = path.split("/").filter(Boolean);
  const children = components.flatMap((component, index) => {
    const directory = `/${components.slice(0, index + 1).join("/")}`;
    const name = formatName(component);
    return [" / ", index + 1 < components.length ? createLink(name, { view, path: directory }) : name];
  });
  return createHeading(components.length > 0 ? createLink(title, { view }) : title, ...children);
}

// formatName quotes a name that would otherwise look like a different one.
function formatName(name) {
  const escaped = name.replace(/\p{Cf}|[^\S ]|(?<= ) /gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
  return escaped !== name || /(^|\/) | (\/|$)/.test(name) ? `"${escaped}"` : name;
}

// decodeText returns undefined for binary data. That can be valid UTF-8, as a small integer is.
function decodeText(bytes) {
  const text = new TextDecoder().decode(bytes);
  return /\uFFFD|(?![\t\n\r])\p{Cc}/u.test(text) ? undefined : text;
}

function formatHexadecimal(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ");
}

function formatLockValue(holder) {
  const bytes = holder.value_base64
    ? Uint8Array.from(atob(holder.value_base64), (character) => character.charCodeAt(0))
    : new TextEncoder().encode(holder.value);
  return decodeText(bytes) ?? `binary: ${formatHexadecimal(bytes)}`;
}

function formatTime(time) {
  return time && `${time.slice(0, 10)} ${time.slice(11, 23)} UTC`;
}

function formatCount(count) {
  return count.toLocaleString("en");
}

function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)} s`;
}

function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(byteCount || 1) / 10);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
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
      "Version": status.version,
    }),
    createSection(
      "Members",
      createTable(health.members, {
        "Name": (member) => member.name,
        "Role": (member) => getMemberRole(member, health.primary),
        "State": (member) => createBadge(severityByState[member.state], member.state.replace("_", " ")),
        "Lag (entries)": (member) => (member.reachable ? member.lag_entries : ""),
        "Peer address": (member) => member.peer_address,
      }),
      createNote("This page has the conditions of the cell, the primary and this replica. 'lockcell status' also has those of the other replicas."),
    ),
    usage,
    quotas,
  ];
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
  active: "good",
  owned: "good",
  cordoned: "warning",
  leaving: "warning",
  moving: "warning",
  stuck: "bad",
  failing: "bad",
};

function getMemberRole(member, primaryName) {
  if (member.name === primaryName) {
    return "primary";
  }
  if (!member.voter) {
    return member.gateway_only ? "gateway-only" : "learner";
  }
  return primaryName ? "backup" : "voter";
}

function createNotice(severity, headline, details = []) {
  const list = createElement("ul", {}, ...details.map((detail) => createElement("li", {}, detail)));
  return createElement("div", { className: `notice ${severity}` }, createElement("p", {}, headline), list);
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
  "Unowned": (group) => createCount(group.unowned_count, group.starting ? "warning" : "bad"),
  "Moving": (group) => formatCount(group.moving_count),
  "Stuck": (group) => createCount(group.stuck_count, "bad"),
  "Workers": (group) => formatCount(group.worker_count),
  "Failing workers": (group) => createCount(group.failing_worker_count, "bad"),
};

async function renderGroups(target) {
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
  if (!group.next_page_token && group.workers.length === group.worker_count && group.workers.every((worker) => worker.cordoned || worker.leaving)) {
    return "No worker can take them.";
  }
  if (group.max_shards_per_worker > 0 && group.worker_count * group.max_shards_per_worker < group.shard_count) {
    return `Each worker takes at most ${formatCount(group.max_shards_per_worker)}.`;
  }
  return group.starting ? "The group is starting." : "";
}

function createGroupNotice(group) {
  const details = [
    group.unowned_count > 0 && `Shards without an owner: ${formatCount(group.unowned_count)}. ${explainUnownedShards(group)}`,
    group.stuck_count > 0 && `Shards not released within ${formatSeconds(group.release_timeout_ms)}: ${formatCount(group.stuck_count)}. ` +
      "Restart the stuck workers, or use 'lockcell session revoke'.",
    group.failing_worker_count > 0 && `Workers whose handlers fail: ${formatCount(group.failing_worker_count)}. 'lockcell shards cordon' takes one out.`,
    group.external_count > 0 && `Shards that a session outside the group holds or awaits: ${formatCount(group.external_count)}.`,
  ].filter(Boolean);
  return details.length > 0 ? createNotice("warning", "This group needs attention.", details) : "";
}

// renderGroup shows the groups below target.path if that is not a group.
async function renderGroup(target) {
  const { groups } = await fetchJSON("group-list", target.path, { page_size: 1 });
  if (groups[0]?.path !== target.path) {
    return renderGroups({ view: "groups", path: target.path });
  }
  const group = await fetchPage("groups", target.path, target.page_token);
  return [
    createPathHeading("Shard groups", "groups", target.path),
    createFields(Object.fromEntries(Object.entries(groupColumns).map(([label, getCell]) => [label, getCell(group)]))),
    createGroupNotice(group),
    createElement("p", {}, createLink("Owner of each shard", { view: "owners", path: target.path })),
    createSection("Workers", ...addPagers(createTable(group.workers, {
      "Name": (worker) => formatName(worker.name),
      "State": ({ cordoned, leaving, failing, stuck_count: stuck }) => createStateBadges("active", { cordoned, leaving, stuck, failing }),
      "Shards": (worker) => formatCount(worker.shard_count),
      "Moving": (worker) => formatCount(worker.moving_count),
      "Weight": (worker) => worker.weight,
      "Session": (worker) => createSessionLink(worker.session_id),
      "Value": formatLockValue,
      "Last failure": (worker) => worker.last_failure,
    }), group, target)),
    group.cordoned_names.length > 0 ? createSection("Cordons", createTable(group.cordoned_names, { "Worker": formatName })) : "",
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
    })),
  ];
}

function createShardLink(groupPath, index) {
  return createLink(index, { view: "lock", path: `${groupPath}/shards/${index}` });
}

async function renderOwners(target) {
  const page = await fetchPage("shards", target.path, target.page_token);
  return [
    createHeading("Owners of ", createLink(formatName(target.path), { view: "group", path: target.path })),
    createNote(`The group has ${formatCount(page.shard_count)} shards. Those without an owner are not listed.`),
    ...addPagers(createTable(page.owners, {
      "Shard": (owner) => createShardLink(target.path, owner.index),
      "Worker": (owner) => formatName(owner.worker_name),
      "State": ({ revoked: moving, stuck }) => createStateBadges("owned", { moving, stuck }),
      "Session": (owner) => createSessionLink(owner.session_id),
      "Sequencer": (owner) => owner.sequencer,
      "Value": formatLockValue,
    }), page, target),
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
    ...addPagers(createTable(page.entries, {
      "Name": createEntryLink,
      "Size": (entry) => (entry.is_directory ? "" : formatBytes(entry.size)),
      "Modify revision": (entry) => entry.modify_revision,
      "Ephemeral session": (entry) => createSessionLink(entry.ephemeral_session_id),
    }), page, target),
  ];
}

async function renderFile(target) {
  const response = await fetchResponse("files", target.path);
  const content = new Uint8Array(await response.arrayBuffer());
  return [
    createPathHeading("Files", "files", target.path),
    createFields({
      "Size": formatBytes(content.byteLength),
      "Modify revision": response.headers.get("ETag").replaceAll('"', ""),
      "Exact bytes": createElement("a", { href: response.url, download: "" }, "Download"),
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
  ["owners", { render: renderOwners, section: "groups" }],
  ["sessions", { render: renderSessions, section: "sessions" }],
  ["session", { render: renderSession, section: "sessions" }],
  ["files", { render: renderFiles, section: "files" }],
  ["file", { render: renderFile, section: "files" }],
  ["top", { render: renderTraffic, section: "top" }],
  ["file-search", { render: renderFileSearch, section: "files" }],
]);

const searchBySection = {
  locks: { view: "lock", placeholder: "Find a lock: /shards/7" },
  groups: { view: "group", placeholder: "Find a group: /dispatch" },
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

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({ view: getSearch().view, path: normalizePath(searchForm.elements.path.value) });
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
