// The views of the versions of files, and of the difference between two.

import {
  addPagers, createElement, createFields, createLink, createNote, createPathHeading, createTable, fetchJSON,
  formatBytes, formatName, formatTime, pageSize,
} from "./common.js";

const classByPrefix = { "+": "good", "-": "bad", "@": "note" };

export function createHistoryLink(text, path, isRecursive) {
  return createLink(text, { view: "versions", path, ...(isRecursive && { recursive: true }) });
}

// renderVersions lists the versions of one file, or with target.recursive those of a directory. target.selected is the
// revision with which the other versions of one file can be compared.
export async function renderVersions(target) {
  const { path, recursive, page_token } = target;
  const page = await fetchJSON("versions", path, { recursive, page_token, page_size: pageSize });
  return [
    createPathHeading("Files", "files", path),
    createNote("The retained versions, newest first. Ephemeral files have none."),
    ...addPagers(createTable(page.versions, {
      "Revision": ({ path, revision, deleted }) =>
        (deleted ? revision : createLink(revision, { view: "file", path, at: revision })),
      "Time": (version) => formatTime(version.time),
      "Principal": (version) => formatName(version.principal),
      ...(recursive && { "Path": (version) => createHistoryLink(formatName(version.path), version.path, false) }),
      "Change": (version) => createDifferenceLink(version.change, version, BigInt(version.revision) - 1n),
      "Size": (version) => (version.deleted ? "" : formatBytes(version.size)),
      ...(!recursive && { "Compare": (version) => createComparisonLink(target, version) }),
    }), page, target),
  ];
}

function createComparisonLink(target, version) {
  if (target.selected === version.revision) {
    return "selected";
  }
  return /^\d+$/.test(target.selected)
    ? createDifferenceLink("compare with the selected", version, BigInt(target.selected))
    : createLink("select", { ...target, selected: version.revision });
}

function createDifferenceLink(text, version, otherRevision) {
  const revision = BigInt(version.revision);
  const [from, to] = otherRevision < revision ? [otherRevision, revision] : [revision, otherRevision];
  return createLink(text, { view: "difference", path: version.path, from, to });
}

export async function renderDifference({ path, from, to }) {
  const difference = await fetchJSON("diffs", path, { from, to });
  const lines = difference.diff.split(/(?<=\n)/).map((line) =>
    createElement("span", { className: classByPrefix[line[0]] ?? "" }, escapeInvisibleCharacters(line)));
  const emptyText = difference.is_binary ? "The contents differ, and one is binary." : "The contents are equal.";
  return [
    createPathHeading("Files", "files", path),
    createFields({
      "From revision": difference.from_revision,
      "To revision": difference.to_revision,
      "History": createHistoryLink("Versions", path, false),
    }),
    createElement("h3", {}, "Difference"),
    difference.diff ? createElement("pre", {}, createElement("code", {}, ...lines)) : createNote(emptyText),
  ];
}

// escapeInvisibleCharacters shows why two lines differ that would look equal, as after a change to CRLF.
function escapeInvisibleCharacters(line) {
  return line.replace(/(?![\t\n])[\p{Cc}\p{Cf}]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}
