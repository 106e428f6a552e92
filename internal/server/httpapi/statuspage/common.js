// What the views of the status page share. Data enters the document only as text nodes and as URL-encoded fragments.

const requestTimeoutMs = 3000;
export const pageSize = 200;

// Requests

export async function fetchResponse(route, path = "", parameters = {}) {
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
export function normalizePath(path) {
  return `/${path.split("/").map((component) => component.trim()).filter(Boolean).join("/")}`;
}

export async function fetchJSON(route, path, parameters) {
  return (await fetchResponse(route, path, parameters)).json();
}

export function fetchPage(route, path, pageToken) {
  return fetchJSON(route, path, { page_size: pageSize, page_token: pageToken });
}

// Elements

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createLink(text, target) {
  return createElement("a", { href: `#${new URLSearchParams(target)}` }, text);
}

export function createHeading(...children) {
  return createElement("h2", {}, ...children);
}

export function createNote(text) {
  return createElement("p", { className: "note" }, text);
}

export function createBadge(severity, text) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

export function createFields(valueByLabel) {
  const createField = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  const fields = Object.entries(valueByLabel).filter(([, value]) => value !== undefined && value !== "");
  return createElement("dl", {}, ...fields.map(createField));
}

// createTable has one column for each property of columns, a function from an item to its cell.
export function createTable(items, columns, createHeader = (label) => label) {
  if (items.length === 0) {
    return createNote("None.");
  }
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
  const head = createElement("thead", {}, createRow("th", Object.keys(columns).map(createHeader)));
  const rows = items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item))));
  for (const row of rows) {
    row.dataset.key = [row.firstChild.textContent, ...[...row.querySelectorAll("a")].map((link) => link.hash)].join();
  }
  return createElement("div", { className: "table" }, createElement("table", {}, head, createElement("tbody", {}, ...rows)));
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), ...children);
}

// previousPageTokens maps a page that this tab has linked to the token of the page before it.
const previousPageTokens = new Map();

// addPagers returns table between two rows of links to the other pages.
export function addPagers(table, page, target) {
  const { page_token: token = "", ...firstPage } = target;
  const getPageKey = (pageToken) => JSON.stringify([firstPage, pageToken]);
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

export function createSessionLink(sessionID) {
  return sessionID && createLink(sessionID, { view: "session", id: sessionID });
}

// createPathHeading links each directory above path to its listing in view.
export function createPathHeading(title, view, path) {
  const components = path.split("/").filter(Boolean);
  const children = components.flatMap((component, index) => {
    const directory = `/${components.slice(0, index + 1).join("/")}`;
    const name = formatName(component);
    return [" / ", index + 1 < components.length ? createLink(name, { view, path: directory }) : name];
  });
  return createHeading(components.length > 0 ? createLink(title, { view }) : title, ...children);
}

// formatName quotes a name that would otherwise look like a different one.
export function formatName(name) {
  const escaped = name.replace(/\p{Cf}|[^\S ]|(?<= ) /gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
  return escaped !== name || /(^|\/) | (\/|$)/.test(name) ? `"${escaped}"` : name;
}

// decodeText returns undefined for binary data. That can be valid UTF-8, as a small integer is.
export function decodeText(bytes) {
  const text = new TextDecoder().decode(bytes);
  return /\uFFFD|(?![\t\n\r])\p{Cc}/u.test(text) ? undefined : text;
}

export function formatHexadecimal(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ");
}

export function formatLockValue(holder) {
  const bytes = holder.value_base64
    ? Uint8Array.from(atob(holder.value_base64), (character) => character.charCodeAt(0))
    : new TextEncoder().encode(holder.value);
  return decodeText(bytes) ?? `binary: ${formatHexadecimal(bytes)}`;
}

export function formatTime(time) {
  return time && `${time.slice(0, 10)} ${time.slice(11, 23)} UTC`;
}

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)} s`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(byteCount || 1) / 10);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

export function createNotice(severity, headline, details = []) {
  const list = createElement("ul", {}, ...details.map((detail) => createElement("li", {}, detail)));
  return createElement("div", { className: `notice ${severity}` }, createElement("p", {}, headline), list);
}
