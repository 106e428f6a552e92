// The read-only status page. It sends only GET requests to the public API, with the visitor's own
// permissions. Data enters the document only as text nodes and as URL-encoded fragments.

const refreshIntervalMs = 2000;
const requestTimeoutMs = 3000;
const pageSize = 200;

// Requests

async function fetchResponse(route, path = "", parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const url = `v1/${route}${encodePath(path)}?${query}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) {
    throw new Error((await response.json()).message);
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
  return createElement("div", { className: "table" }, createElement("table", {}, head, createElement("tbody", {}, ...rows)));
}

function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), ...children);
}

function createNextPageLink(page, target) {
  return page.next_page_token
    ? createElement("p", {}, createLink("Next page", { ...target, page_token: page.next_page_token }))
    : "";
}

function createSessionLink(sessionID) {
  return sessionID && createLink(sessionID, { view: "session", id: sessionID });
}

// createPathHeading links each directory above path to its listing in view.
function createPathHeading(title, view, path) {
  const components = path.split("/").filter(Boolean);
  const children = components.flatMap((component, index) => {
    const directory = `/${components.slice(0, index + 1).join("/")}`;
    return [" / ", index + 1 < components.length ? createLink(component, { view, path: directory }) : component];
  });
  return createHeading(components.length > 0 ? createLink(title, { view }) : title, ...children);
}

function formatTime(time) {
  return time && `${time.slice(0, 10)} ${time.slice(11, 23)} UTC`;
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

async function renderMembers(_, status) {
  // Both requests need a primary and a permission. The replica's own status needs neither.
  const [primary, usage] = await Promise.allSettled(
    status.ready ? [status.role === "primary" ? status : fetchJSON("members"), fetchJSON("usage")] : [status, undefined],
  );
  const membership = primary.value ?? status;
  return [
    createHeading("Cell"),
    createFields({
      "Primary": membership.primary || "none",
      "Term": membership.term,
      "Applied index": status.applied_index,
      "Revision": status.revision,
      "Cell ID": status.cell_id,
      "Version": status.version,
    }),
    createSection(
      "Members",
      createTable(membership.members, {
        "Name": (member) => member.name,
        "Role": (member) => getMemberRole(member, membership.primary),
        "State": createMemberState,
        "Lag (entries)": (member) => member.lag_entries,
        "Peer address": (member) => member.peer_address,
      }),
      primary.reason ? createNote(`State and lag are not shown: ${primary.reason.message}`) : "",
    ),
    usage.value ? createUsage(usage.value) : "",
  ];
}

function getMemberRole(member, primaryName) {
  if (member.name === primaryName) {
    return "primary";
  }
  if (member.gateway_only) {
    return "gateway-only";
  }
  return member.voter ? "backup" : "learner";
}

function createMemberState(member) {
  if (member.reachable === undefined) {
    return "unknown";
  }
  if (!member.reachable) {
    return createBadge("bad", "unreachable");
  }
  return member.caught_up ? createBadge("good", "caught up") : createBadge("warning", "catching up");
}

function createUsage(usage) {
  const formatQuota = (count, limit) => `${count.toLocaleString("en")} of ${limit.toLocaleString("en")}`;
  return createSection("Usage", createFields({
    "Files": usage.file_count.toLocaleString("en"),
    "Stored": `${formatBytes(usage.stored_bytes)} of ${formatBytes(usage.limits.max_stored_bytes)}`,
    "Sessions": formatQuota(usage.session_count, usage.limits.max_sessions),
    "Lock holders and waiters": formatQuota(usage.lock_claim_count, usage.limits.max_lock_claims),
  }));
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
    createTable(rows, {
      "Path": ({ lock }) => createLink(lock.path, { view: "lock", path: lock.path }),
      ...holderColumns,
      "Waiters": ({ lock }) => lock.waiter_count,
    }),
    createNextPageLink(page, target),
  ];
}

async function renderLock(target) {
  const [lock, history] = await Promise.all([
    fetchJSON("locks", target.path),
    fetchPage("lock-history", target.path, target.page_token),
  ]);
  return [
    createPathHeading("Locks", "locks", target.path),
    lock.delay_remaining_ms > 0 ? createNote(`Not granted for another ${formatSeconds(lock.delay_remaining_ms)} (lock-delay).`) : "",
    createSection("Holders", createTable(lock.holders, { ...holderColumns, "Value": (holder) => holder.value })),
    createSection(`Waiters (${lock.waiter_count})`, createTable(lock.waiters, {
      ...claimColumns,
      "Waiting since": (waiter) => formatTime(waiter.waiting_since),
    })),
    createSection("History", createTable(history.events, {
      "Time": (event) => formatTime(event.time),
      "Event": (event) => event.type.replaceAll("_", " "),
      "Cause": (event) => event.cause.replaceAll("_", " "),
      ...claimColumns,
      "Sequencer": (event) => event.sequencer,
    })),
    createNextPageLink(history, target),
  ];
}

async function renderSessions(target) {
  const page = await fetchPage("sessions", "", target.page_token);
  return [
    createHeading("Sessions"),
    createTable(page.sessions, {
      "Session": (session) => createSessionLink(session.session_id),
      "Name": (session) => session.name,
      "Principal": (session) => session.principal,
      "Held locks": (session) => session.held_lock_count,
      "Remaining lease": formatRemainingLease,
      "Created": (session) => formatTime(session.created_at),
    }),
    createNextPageLink(page, target),
  ];
}

function formatRemainingLease(session) {
  return `${formatSeconds(session.remaining_ms)} of ${formatSeconds(session.lease_ms)}${session.revoked ? " (revoked)" : ""}`;
}

async function renderSession(target) {
  const session = await fetchJSON("sessions", `/${target.id}`);
  const createPathTable = (paths, view) => createTable(paths, { "Path": (path) => createLink(path, { view, path }) });
  return [
    createHeading(createLink("Sessions", { view: "sessions" }), " / ", session.session_id),
    createFields({
      "Name": session.name,
      "Principal": session.principal,
      "Remaining lease": formatRemainingLease(session),
      "Created": formatTime(session.created_at),
    }),
    createSection(`Held locks (${session.held_lock_count})`, createPathTable(session.held_locks, "lock")),
    createSection("Awaited locks", createPathTable(session.awaited_locks, "lock")),
    createSection("Ephemeral files", createPathTable(session.ephemeral_files, "file")),
  ];
}

async function renderFiles(target) {
  const page = await fetchPage("directories", target.path, target.page_token);
  const createEntryLink = (entry) => {
    const path = `${target.path === "/" ? "" : target.path}/${entry.name}`;
    return entry.is_directory ? createLink(`${entry.name}/`, { view: "files", path }) : createLink(entry.name, { view: "file", path });
  };
  return [
    createPathHeading("Files", "files", target.path),
    createTable(page.entries, {
      "Name": createEntryLink,
      "Size": (entry) => (entry.is_directory ? "" : formatBytes(entry.size)),
      "Modify revision": (entry) => entry.modify_revision,
      "Ephemeral session": (entry) => createSessionLink(entry.ephemeral_session_id),
    }),
    createNextPageLink(page, target),
  ];
}

async function renderFile(target) {
  const response = await fetchResponse("files", target.path);
  const content = await response.arrayBuffer();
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
  try {
    return createElement("pre", {}, new TextDecoder("utf-8", { fatal: true }).decode(content));
  } catch {
    return createNote("The content is not UTF-8 text.");
  }
}

// Navigation and refresh

const views = new Map([
  ["members", { render: renderMembers, section: "members" }],
  ["locks", { render: renderLocks, section: "locks" }],
  ["lock", { render: renderLock, section: "locks" }],
  ["sessions", { render: renderSessions, section: "sessions" }],
  ["session", { render: renderSession, section: "sessions" }],
  ["files", { render: renderFiles, section: "files" }],
  ["file", { render: renderFile, section: "files" }],
]);

// loadView returns no content after a failure, so that old data is never shown as current.
async function loadView(view, target) {
  let status;
  try {
    status = await fetchJSON("status");
    return { status, content: await view.render(target, status), problem: status.problem };
  } catch (error) {
    return { status, content: [], problem: status ? status.problem ?? error.message : `The replica does not answer: ${error.message}` };
  }
}

// replaceChildren leaves an unchanged element alone, which keeps its focus and scroll position.
function replaceChildren(selector, children) {
  const element = document.querySelector(selector);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) {
    element.replaceWith(replacement);
  }
}

let refreshCount = 0;

async function refreshPage() {
  const refreshNumber = ++refreshCount;
  const target = { path: "/", ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) };
  const view = views.get(target.view) ?? views.get("members");
  const { status, content, problem } = await loadView(view, target);
  if (refreshNumber !== refreshCount) {
    return;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", link.hash === `#view=${view.section}`);
  }
  document.title = status ? `${status.name} - lockcell` : "lockcell";
  document.querySelector("#problem").hidden = !problem;
  replaceChildren("#problem", [problem ?? ""]);
  replaceChildren("#replica", status
    ? [`Replica ${status.name} `, createBadge(status.ready ? "good" : "bad", status.role)]
    : [createBadge("bad", "unreachable")]);
  replaceChildren("main", content);
}

document.querySelector("#lock-search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({ view: "lock", path: event.target.elements.path.value });
});
addEventListener("hashchange", refreshPage);

await refreshPage();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  // A refresh would clear the text that the visitor has selected to copy.
  if (!document.hidden && getSelection().isCollapsed) {
    await refreshPage();
  }
}
