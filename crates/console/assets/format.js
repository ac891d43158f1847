// Formats values for display. Amounts stay strings, because a double cannot hold them exactly.

export const MISSING = "–";

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return typeof count === "number" ? Math.round(count).toLocaleString("en-US") : MISSING;
}

/** @param {string} amount */
export function formatAmount(amount) {
  return amount.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en-US"));
}

/** @param {number | null} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds === null) return MISSING;
  const seconds = Math.floor(milliseconds / 1000);
  if (seconds < 1) return `${Math.round(milliseconds)} ms`;
  if (seconds < 60) return `${(milliseconds / 1000).toFixed(1)} s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes} min ${seconds % 60} s`;
  return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @param {number | null} bytes */
export function formatBytes(bytes) {
  return bytes === null ? MISSING : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
}

/** @param {string} time */
export function formatDateTime(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
}

/**
 * Returns the time of day in UTC, which operators in all regions share.
 * @param {string | number} time
 */
export function formatTime(time) {
  return new Date(time).toISOString().slice(11, 19);
}
