// Shows how old figures are, so that an old one cannot pass for a current one.

import { createBadge, createElement } from "./dom.js";
import { formatDuration } from "./format.js";

/** Polls are about a second apart, and a poll waits up to 3 s for a replica. */
const MAX_CURRENT_AGE_MS = 10_000;

/** The age of some figures. */
export class Age {
  /**
   * @param {string} now
   * @param {string} time When the figures were true.
   * @param {boolean} isSuperseded Whether a later attempt to read them has failed.
   * @param {number} maxAgeMs The highest age at which they are current.
   */
  constructor(now, time, isSuperseded = false, maxAgeMs = MAX_CURRENT_AGE_MS) {
    this.milliseconds = Math.max(0, Date.parse(now) - Date.parse(time));
    this.isInFuture = Date.parse(time) - Date.parse(now) > MAX_CURRENT_AGE_MS;
    this.isStale = isSuperseded || this.isInFuture || this.milliseconds > maxAgeMs;
  }

  createLabel() {
    if (this.isInFuture) return createBadge("warning", "age unknown: dated in the future");
    const seconds = Math.floor(this.milliseconds / 1000);
    const text = `${seconds < 60 ? `${seconds} s` : formatDuration(this.milliseconds)} ago`;
    return this.isStale
      ? createBadge("warning", `stale: ${text}`)
      : createElement("span", "muted", text);
  }

  /**
   * Grays out `figures` if they are stale.
   * @param {(Node | string)[]} figures
   */
  markFigures(figures) {
    return this.isStale ? figures.map((it) => createElement("span", "outdated", it)) : figures;
  }
}
