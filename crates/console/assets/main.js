// Polls the console process, and connects the page's controls.

import { Age } from "./age.js";
import { drawChart } from "./chart.js";
import { renderCheckpoints } from "./checkpoints.js";
import { createElement, createNotice, getElement, updateElement } from "./dom.js";
import { formatTime } from "./format.js";
import { createLookupResult } from "./lookup.js";
import { renderOverview } from "./overview.js";

/** @import { LookupResult, State } from "./types.js" */

const POLL_INTERVAL_MS = 500;
const MIN_CHART_PERIOD_MS = 30_000;
const STATE_TIMEOUT_MS = 5000;
const LOOKUP_TIMEOUT_MS = 60_000;

/** @type {{ state: State, receivedMs: number } | undefined} */
let latestReply;

/** Moves the token out of the address bar, into storage that only this tab and origin can read. */
function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
}

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {number} timeoutMs
 * @returns {Promise<unknown>}
 */
async function fetchDocument(path, parameters, timeoutMs) {
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @param {unknown} error */
function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * The header's clock stops with the replicas' replies, and not with the console.
 * @param {State} state
 */
function describeLatestReply({ now, overview }) {
  const times = Object.values(overview.summaries).flatMap((it) => it.observed_at ?? []);
  const time = times.toSorted((first, second) => Date.parse(second) - Date.parse(first))[0];
  if (time === undefined) return ["no reply yet"];
  const age = new Age(now, time, time !== overview.time);
  return [`as of ${formatTime(time)} UTC `, age.isStale ? age.createLabel() : ""];
}

async function fetchState() {
  const windowSeconds = /** @type {HTMLSelectElement} */ (getElement("window")).value;
  const parameters = { window_seconds: windowSeconds };
  return /** @type {State} */ (await fetchDocument("api/state", parameters, STATE_TIMEOUT_MS));
}

/** @param {State} state */
function renderState(state) {
  updateElement(
    "identity",
    `ledger ${state.ledger.slice(0, 12)} · ${state.credential} · read-only`,
  );
  updateElement("updated", ...describeLatestReply(state));
  renderOverview(state);
  renderCheckpoints(state);
  const keys = Object.keys(state.history).map((name, index) =>
    createElement("span", `key series-${index}`, name),
  );
  updateElement("legend", ...keys);
  const endMs = Date.parse(state.overview.time);
  const startMs = Object.values(state.history)[0]?.[0]?.time_ms ?? endMs;
  const period = { endMs, lengthMs: Math.max(endMs - startMs, MIN_CHART_PERIOD_MS) };
  drawChart("backlog-chart", state.history, "buffered_count", period);
  drawChart("latency-chart", state.history, "local_p99_ms", period);
}

async function refreshState() {
  try {
    latestReply = { state: await fetchState(), receivedMs: Date.now() };
  } finally {
    if (latestReply) {
      const { state, receivedMs } = latestReply;
      const nowMs = Date.parse(state.now) + Date.now() - receivedMs;
      renderState({ ...state, now: new Date(nowMs).toISOString() });
    }
  }
}

/** Old figures must not pass for current ones, so a failed poll dims them, and their ages grow. */
async function pollState() {
  const failure = await refreshState().then(() => null, describeError);
  getElement("live").classList.toggle("stale", failure !== null);
  getElement("connection").hidden = failure === null;
  updateElement("connection", failure === null ? "" : `No current data: ${failure}`);
  setTimeout(pollState, POLL_INTERVAL_MS);
}

/** @param {SubmitEvent} event */
async function submitLookup(event) {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.currentTarget);
  const button = /** @type {HTMLButtonElement} */ (form.querySelector("button"));
  const fields = new FormData(form);
  const [id, bank] = [String(fields.get("transfer")), String(fields.get("bank"))];
  button.disabled = true;
  updateElement("lookup-result");
  try {
    const result = await fetchDocument("api/transfer", { id, bank }, LOOKUP_TIMEOUT_MS);
    const time = createElement("p", "muted", `Read at ${formatTime(Date.now())} UTC`);
    updateElement(
      "lookup-result",
      ...createLookupResult(/** @type {LookupResult} */ (result)),
      time,
    );
  } catch (error) {
    updateElement("lookup-result", createNotice("critical", "Lookup failed", describeError(error)));
  } finally {
    button.disabled = false;
    // The form is at the end of the page, so the result begins below the viewport.
    getElement("lookup-result").scrollIntoView({ block: "nearest" });
  }
}

storeToken();
addEventListener("hashchange", storeToken);
getElement("lookup").addEventListener("submit", submitLookup);
await pollState();
