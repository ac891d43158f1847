// Renders the notices, regions and links.

import { Age } from "./age.js";
import {
  createBadge,
  createElement,
  createFieldList,
  createNotice,
  createTable,
  updateElement,
} from "./dom.js";
import { formatAmount, formatBytes, formatCount, formatDuration, MISSING } from "./format.js";

/** @import { Link, RegionSummary, Replica, State } from "./types.js" */

const SEVERITY_TITLES = { critical: "Critical", warning: "Warning" };
const MODE_TONES = /** @type {const} */ ({
  connected: "good",
  autonomous: "warning",
  reconciling: "active",
});
const PATH_TONES = /** @type {const} */ ({ up: "good", down: "critical", unknown: "neutral" });
const LINK_FIGURES = ["Round trip", "Backlog", "Value", "Oldest hold", "Drain rate", "Time left"];

/** @param {State} state */
export function renderOverview(state) {
  const { summaries, regions } = state.overview;
  updateElement("notices", ...createNotices(state));
  updateElement(
    "regions",
    ...Object.entries(summaries).map(([name, summary]) =>
      createRegion(name, summary, regions[name] ?? [], state.now),
    ),
  );
  updateElement("links", ...createLinks(state));
}

/** @param {State} state */
function createNotices({ now, overview, checkpoint_fault }) {
  const notices = [...(checkpoint_fault ? [checkpoint_fault] : []), ...overview.notices];
  const isStale = new Age(now, overview.time).isStale;
  const gaps = [
    ...(isStale ? ["The console has not polled recently."] : []),
    ...overview.unchecked,
  ];
  if (notices.length + gaps.length === 0) {
    return [createNotice("good", "Normal", "Nothing needs attention.")];
  }
  return [
    ...notices.map(({ severity, text, alert }) =>
      createNotice(
        severity,
        SEVERITY_TITLES[severity],
        text,
        " ",
        createElement("span", "muted", `Runbook: ${alert}`),
      ),
    ),
    ...gaps.map((text) => createNotice("neutral", "Not checked", text)),
  ];
}

/**
 * @param {string} name
 * @param {RegionSummary} summary
 * @param {Replica[]} replicas
 * @param {string} now
 */
function createRegion(name, summary, replicas, now) {
  const age = summary.observed_at ? new Age(now, summary.observed_at, summary.is_stale) : null;
  const heading = createElement(
    "div",
    "heading",
    createElement("h2", "", name),
    age?.createLabel() ?? "",
    createQuorumBadge(summary),
  );
  const figures = createFieldList(age?.isStale ? "figures outdated" : "figures", {
    "Quorum margin": formatCount(summary.quorum_margin),
    Height: formatCount(summary.height),
    "Checkpoint age": formatDuration(
      summary.checkpoint_age_ms === null
        ? null
        : summary.checkpoint_age_ms + (age?.isStale ? age.milliseconds : 0),
    ),
    "Disk headroom": formatBytes(summary.min_headroom_bytes),
  });
  const members = replicas.filter((replica) => replica.is_member);
  const rows = members.map((replica) => [
    formatCount(replica.index),
    ...createReplicaCells(replica, summary.height ?? 0, now),
  ]);
  const table = createTable(["Replica", "State"], ["Term", "Lag", "Free disk"], rows);
  const causes = members.flatMap((replica) => {
    const cause =
      "error" in replica
        ? replica.error
        : replica.waiting_for && `waiting for ${replica.waiting_for}`;
    const subject = replica.index === null ? replica.url : `Replica ${replica.index}`;
    const time = "error" in replica && replica.last_known?.time;
    const label = time ? new Age(now, time, true).createLabel() : "";
    return cause ? [createElement("p", "muted", `${subject}: ${cause} `, label)] : [];
  });
  const scroller = createElement("div", "scroll", table);
  const section = createElement("section", "", heading, figures, scroller, ...causes);
  section.dataset.region = name;
  return section;
}

/** @param {RegionSummary} summary */
function createQuorumBadge({ quorum, ready_count, down_count, replica_count, unlisted_members }) {
  const isComplete = unlisted_members.length === 0;
  const text = `${isComplete ? "" : "at least "}${ready_count} of ${replica_count} ready`;
  if (quorum === "unreachable") return createBadge("critical", "unreachable");
  if (quorum === "lost") return createBadge("critical", `no quorum: ${text}`);
  if (down_count > 0) return createBadge("warning", text);
  return createBadge(isComplete ? "good" : "neutral", text);
}

/**
 * @param {Replica} replica
 * @param {number} regionHeight
 * @param {string} now
 */
function createReplicaCells(replica, regionHeight, now) {
  /** @param {import("./types.js").Status} status */
  const formatFigures = (status) => [
    formatCount(status.term),
    formatCount(Math.max(0, regionHeight - status.height)),
    formatBytes(status.storage.available_bytes),
  ];
  if ("error" in replica) {
    const badge = createBadge("critical", "unreachable");
    if (!replica.last_known) return [badge, MISSING, MISSING, MISSING];
    const age = new Age(now, replica.last_known.time, true);
    return [badge, ...age.markFigures(formatFigures(replica.last_known.status))];
  }
  const role = replica.role === "leader" ? createBadge("active", "leader") : "follower";
  const state = replica.waiting_for ? createBadge("warning", "not ready") : role;
  return [state, ...formatFigures(replica)];
}

/** @param {State} state */
function createLinks({ now, overview: { links, unknown_links } }) {
  const unknownRows = unknown_links.map(({ source, destination }) => [
    createLinkName(`${source} → ${destination}`, [MISSING]),
    createBadge("neutral", "unknown"),
    MISSING,
    MISSING,
    ...LINK_FIGURES.map(() => MISSING),
    "never",
  ]);
  const rows = [...links.map((link) => createLinkRow(link, now)), ...unknownRows];
  const reasons = links.flatMap(({ source, destination, blocked_reason }) => {
    const text = `No transfer passes from ${source} to ${destination}: ${blocked_reason}.`;
    return blocked_reason ? [createElement("p", "tone critical", text)] : [];
  });
  const textColumns = [createLinkName("Direction", ["Backlog"]), "Mode", "Datagrams", "Route"];
  const table = createTable(textColumns, [...LINK_FIGURES, "Read"], rows);
  return [createElement("div", "scroll", table), ...reasons];
}

/**
 * Where the table scrolls, its first column stays in view, and shows `backlog` too.
 * @param {string} name
 * @param {(Node | string)[]} backlog
 */
function createLinkName(name, backlog) {
  return createElement("span", "link-name", name, createElement("span", "backlog", ...backlog));
}

/**
 * @param {Link} link
 * @param {string} now
 */
function createLinkRow(link, now) {
  const age = new Age(now, link.observed_at ?? now, link.is_stale);
  const remainingSeconds = link.drain?.remaining_seconds ?? null;
  const backlog = formatCount(link.buffered_count);
  const mode = age.isStale
    ? createBadge("neutral", "unknown")
    : createBadge(MODE_TONES[link.mode], link.mode);
  return [
    createLinkName(`${link.source} → ${link.destination}`, age.markFigures([backlog])),
    link.blocked_reason ? createBadge("critical", "blocked") : mode,
    ...age.markFigures([
      createElement("span", `tone ${PATH_TONES[link.path]}`, link.path),
      link.via ? `via ${link.via}` : (link.route ?? MISSING),
      formatRoundTrip(link),
      backlog,
      formatBufferedAmounts(link),
      formatDuration(link.oldest_held_age_ms),
      link.drain ? `${formatCount(link.drain.transfers_per_second)}/s` : MISSING,
      formatDuration(remainingSeconds && remainingSeconds * 1000),
    ]),
    link.observed_at ? age.createLabel() : createBadge("warning", "stale: age unknown"),
  ];
}

/**
 * A detour's round trip alone would hide that the direct link is slow.
 * @param {Link} link
 */
function formatRoundTrip({ rtt_ms, detour_rtt_ms }) {
  const text = formatDuration(detour_rtt_ms ?? rtt_ms);
  return detour_rtt_ms && rtt_ms ? `${text} (direct ${formatDuration(rtt_ms)})` : text;
}

/** @param {Link} link */
function formatBufferedAmounts(link) {
  if (link.are_amounts_withheld) return "withheld";
  const amounts = Object.entries(link.buffered_amounts).filter(([, it]) => /[1-9]/.test(it));
  const texts = amounts.map(([currency, amount]) => `${formatAmount(amount)} ${currency}`);
  return texts.join(" · ") || MISSING;
}
