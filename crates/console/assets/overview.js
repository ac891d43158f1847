// Renders the notices, regions, links, checkpoints and conservation.

import {
  createBadge,
  createElement,
  createFieldList,
  createNotice,
  createTable,
  updateElement,
} from "./dom.js";
import {
  formatAmount,
  formatBytes,
  formatCount,
  formatDuration,
  formatTime,
  MISSING,
} from "./format.js";

/** @import { Checkpoint, Link, RegionSummary, Replica, State, Totals } from "./types.js" */

const SEVERITY_TITLES = { critical: "Critical", warning: "Warning" };
const MODE_TONES = /** @type {const} */ ({
  connected: "good",
  autonomous: "warning",
  reconciling: "active",
});
const PATH_TONES = /** @type {const} */ ({ up: "good", down: "critical", unknown: "neutral" });

/** @param {State} state */
export function renderOverview(state) {
  const { summaries, regions, links } = state.overview;
  updateElement("notices", ...createNotices(state));
  updateElement(
    "regions",
    ...Object.entries(summaries).map(([name, summary]) =>
      createRegion(name, summary, regions[name] ?? []),
    ),
  );
  const numberColumns = [
    "Round trip",
    "Backlog",
    "Value",
    "Oldest hold",
    "Drain rate",
    "Time left",
  ];
  updateElement(
    "links",
    createTable(["Direction", "Mode", "Datagrams"], numberColumns, links.map(createLinkRow)),
  );
  updateElement("checkpoints", createCheckpointTable(Object.keys(regions), state.checkpoints));
  updateElement("conservation", ...createConservation(state.checkpoints[0]));
}

/** @param {State} state */
function createNotices({ overview, checkpoint_fault }) {
  const notices = [...(checkpoint_fault ? [checkpoint_fault] : []), ...overview.notices];
  if (notices.length === 0) return [createNotice("good", "Normal", "Nothing needs attention.")];
  return notices.map(({ severity, text, alert }) =>
    createNotice(
      severity,
      SEVERITY_TITLES[severity],
      text,
      " ",
      createElement("span", "muted", `Runbook: ${alert}`),
    ),
  );
}

/**
 * @param {string} name
 * @param {RegionSummary} summary
 * @param {Replica[]} replicas
 */
function createRegion(name, summary, replicas) {
  const heading = createElement(
    "div",
    "heading",
    createElement("h2", "", name),
    createQuorumBadge(summary),
  );
  const figures = createFieldList("figures", {
    "Quorum margin": formatCount(summary.quorum_margin),
    Height: formatCount(summary.height),
    "Checkpoint age": formatDuration(summary.checkpoint_age_ms),
    "Disk headroom": formatBytes(summary.min_headroom_bytes),
  });
  const members = [...replicas.entries()].filter(([, replica]) => replica.is_member);
  const rows = members.map(([index, replica]) => [
    String(index),
    ...createReplicaCells(replica, summary.height ?? 0),
  ]);
  const table = createTable(["Replica", "State"], ["Term", "Lag in blocks", "Free disk"], rows);
  const causes = members.flatMap(([index, replica]) => {
    const cause =
      "error" in replica
        ? replica.error
        : replica.waiting_for && `waiting for ${replica.waiting_for}`;
    return cause ? [createElement("p", "muted", `Replica ${index}: ${cause}`)] : [];
  });
  const section = createElement("section", "", heading, figures, table, ...causes);
  section.dataset.region = name;
  return section;
}

/** @param {RegionSummary} summary */
function createQuorumBadge({ quorum_margin, ready_count, replica_count }) {
  const text = `${ready_count} of ${replica_count} ready`;
  if (quorum_margin === null) return createBadge("critical", "unreachable");
  if (quorum_margin < 0) return createBadge("critical", `no quorum: ${text}`);
  return createBadge(ready_count === replica_count ? "good" : "warning", text);
}

/**
 * @param {Replica} replica
 * @param {number} regionHeight
 */
function createReplicaCells(replica, regionHeight) {
  if ("error" in replica)
    return [createBadge("critical", "unreachable"), MISSING, MISSING, MISSING];
  const role = replica.role === "leader" ? createBadge("active", "leader") : "follower";
  return [
    replica.waiting_for ? createBadge("warning", "not ready") : role,
    formatCount(replica.term),
    formatCount(regionHeight - replica.height),
    formatBytes(replica.storage.available_bytes),
  ];
}

/** @param {Link} link */
function createLinkRow(link) {
  const amounts = Object.entries(link.buffered_amounts).filter(([, amount]) =>
    /[1-9]/.test(amount),
  );
  const remainingSeconds = link.drain?.remaining_seconds ?? null;
  return [
    `${link.source} → ${link.destination}`,
    createBadge(MODE_TONES[link.mode], link.mode),
    createElement("span", `tone ${PATH_TONES[link.path]}`, link.path),
    formatDuration(link.rtt_ms),
    formatCount(link.buffered_count),
    amounts.map(([currency, amount]) => `${formatAmount(amount)} ${currency}`).join(" · ") ||
      MISSING,
    formatDuration(link.oldest_held_age_ms),
    link.drain ? `${formatCount(link.drain.transfers_per_second)}/s` : MISSING,
    formatDuration(remainingSeconds && remainingSeconds * 1000),
  ];
}

/**
 * @param {string[]} regionNames
 * @param {Checkpoint[]} checkpoints
 */
function createCheckpointTable(regionNames, checkpoints) {
  const rows = checkpoints.map(({ number, time, root, heads }) => [
    formatCount(number),
    formatTime(time),
    Object.assign(createElement("code", "", `${root.slice(0, 16)}…`), { title: root }),
    ...regionNames.map((name) => formatCount(heads[name]?.height)),
  ]);
  return createTable(
    ["Number", "UTC", "Root"],
    regionNames.map((name) => `${name} height`),
    rows,
  );
}

/** @param {Checkpoint | undefined} checkpoint */
function createConservation(checkpoint) {
  if (!checkpoint) return [createElement("p", "muted", "There is no checkpoint yet.")];
  const rows = Object.entries(checkpoint.totals).map(([currency, totals]) => [
    currency,
    isConserved(totals) ? createBadge("good", "holds") : createBadge("critical", "violated"),
    ...[totals.issued, totals.redeemed, totals.available, totals.in_flight].map(formatAmount),
  ]);
  const equation = `issued − redeemed = available + in flight, at checkpoint ${checkpoint.number}`;
  return [
    createTable(["Currency", "Equation"], ["Issued", "Redeemed", "Available", "In flight"], rows),
    createElement("p", "muted", equation),
  ];
}

/**
 * The amounts of one currency have the same number of decimals.
 * @param {Totals} totals
 */
function isConserved(totals) {
  /** @param {keyof Totals} name */
  const getUnits = (name) => BigInt(totals[name].replace(".", ""));
  return (
    getUnits("issued") - getUnits("redeemed") === getUnits("available") + getUnits("in_flight")
  );
}
