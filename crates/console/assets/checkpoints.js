// Renders the latest checkpoints and the conservation of money.

import { Age } from "./age.js";
import { createBadge, createElement, createTable, updateElement } from "./dom.js";
import { formatAmount, formatCount, formatTime } from "./format.js";

/** @import { State, Totals } from "./types.js" */

/** An idle region publishes a head every 17 s, with the other regions' heads of the round before. */
const MAX_IDLE_HEAD_AGE_MS = 40_000;

/**
 * Returns the age of a checkpoint or of one of its heads. The interval of an idle ledger explains it
 * only while every link is known to work.
 * @param {State} state
 * @param {string} time
 */
function getCheckpointAge({ now, overview: { links, unknown_links } }, time) {
  const areLinksWorking =
    unknown_links.length === 0 &&
    links.every((link) => link.mode === "connected" && !link.is_stale && !link.blocked_reason);
  return new Age(now, time, false, areLinksWorking ? MAX_IDLE_HEAD_AGE_MS : undefined);
}

/** @param {State} state */
export function renderCheckpoints(state) {
  updateElement("checkpoints", createCheckpointTable(state));
  updateElement("conservation", ...createConservation(state));
}

/** @param {State} state */
function createCheckpointTable(state) {
  const { overview, checkpoints } = state;
  const names = Object.keys(overview.regions);
  const rows = checkpoints.map(({ number, time, root, heads }, index) => [
    formatCount(number),
    formatTime(time),
    index === 0 ? getCheckpointAge(state, time).createLabel() : "",
    Object.assign(createElement("code", "", `${root.slice(0, 16)}…`), { title: root }),
    ...names.map((name) => formatCount(heads[name]?.height)),
  ]);
  const heights = names.map((name) => `${name} height`);
  return createTable(["Number", "UTC", "Age", "Root"], heights, rows);
}

/** @param {State} state */
function createConservation(state) {
  const { overview, checkpoints, checkpoint_fault, checkpoint_refusal } = state;
  const [checkpoint] = checkpoints;
  if (!checkpoint) {
    const text = checkpoint_refusal
      ? `Not checked: this credential may not read checkpoints (${checkpoint_refusal}).`
      : "Not checked: no region has returned a checkpoint.";
    return [createElement("p", "muted", text)];
  }
  if (checkpoint.are_totals_withheld) {
    return [createElement("p", "muted", "Not checked: a bank's credential gets no totals.")];
  }
  // A checkpoint repeats the last head of a region that is cut off, so each head has its own age.
  // The totals also include a region that the cluster file lacks.
  const names = new Set([...Object.keys(overview.regions), ...Object.keys(checkpoint.heads)]);
  const heads = [...names].map((name) => {
    const time = checkpoint.heads[name]?.time;
    return { name, age: time === undefined ? null : getCheckpointAge(state, time) };
  });
  const isStale = heads.some(({ age }) => age?.isStale ?? true);
  const hasAlarm =
    checkpoint_fault !== null || overview.notices.some((it) => it.alert === "ZledgerTamperAlarm");
  const rows = Object.entries(checkpoint.totals).map(([currency, totals]) => [
    currency,
    createVerdict(totals, hasAlarm, isStale),
    ...[totals.issued, totals.redeemed, totals.available, totals.in_flight].map((amount) =>
      createElement("span", isStale ? "outdated" : "", formatAmount(amount)),
    ),
  ]);
  const equation = `issued − redeemed = available + in flight, at checkpoint ${checkpoint.number}`;
  const ages = heads.map(({ name, age }) =>
    createElement("span", "", `${name} `, age?.createLabel() ?? createBadge("warning", "missing")),
  );
  return [
    createTable(["Currency", "Equation"], ["Issued", "Redeemed", "Available", "In flight"], rows),
    createElement("p", "muted", equation),
    createElement("p", "ages", "Figures of", ...ages),
  ];
}

/**
 * After an alarm, a checkpoint balances although a region's accounts may differ from its last head.
 * @param {Totals} totals
 * @param {boolean} hasAlarm
 * @param {boolean} isStale
 */
function createVerdict(totals, hasAlarm, isStale) {
  if (!isConserved(totals)) return createBadge("critical", "violated");
  if (hasAlarm) return createBadge("critical", "unproven: alarm");
  return isStale ? createBadge("warning", "stale") : createBadge("good", "holds");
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
