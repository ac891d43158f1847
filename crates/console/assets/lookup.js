// Renders the result of a transfer lookup.

import { createBadge, createElement, createFieldList, createNotice, createTable } from "./dom.js";
import { formatAmount, formatCount, formatDateTime, MISSING } from "./format.js";

/** @import { LookupResult, Transfer, Verdict, Verified } from "./types.js" */

const STATUS_TONES = /** @type {const} */ ({
  settled: "good",
  held: "active",
  refunded: "warning",
  rejected: "warning",
});

/** @param {string} text */
function escapeControlCharacters(text) {
  return text.replace(
    /[\p{Cc}\p{Bidi_Control}]/gu,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

/** @param {LookupResult} result */
export function createLookupResult(result) {
  const { matches, errors, searched_regions } = result;
  const isAbsent = matches.length === 0 && searched_regions.length > 0;
  return [
    ...(isAbsent ? [createAbsenceNotice(result)] : []),
    ...(matches.length > 1 ? [createSharedIdNotice(result)] : []),
    ...errors.map((error) => createNotice("warning", "Not searched", error)),
    ...matches.map(({ transfer, proof }) =>
      createElement(
        "div",
        "columns match",
        createTransferFields(transfer),
        createElement("div", "", ...createVerdict(transfer, proof)),
      ),
    ),
  ];
}

/** @param {LookupResult} result */
function createSharedIdNotice({ matches }) {
  const accounts = matches.map(({ transfer }) => transfer.debit_account).join(", ");
  return createNotice(
    "warning",
    `${matches.length} transfers share this id`,
    "An id is unique only within one bank and source region, so each is a separate transfer.",
    ` Their debit accounts are ${accounts}.`,
  );
}

/**
 * A region that was not searched may have the transfer.
 * @param {LookupResult} result
 */
function createAbsenceNotice(result) {
  return result.errors.length > 0
    ? createNotice("warning", "Search incomplete", describeAbsence(result))
    : createNotice("neutral", "Not found", describeAbsence(result));
}

/** @param {LookupResult} result */
function describeAbsence({ other_bank_count, searched_regions }) {
  return other_bank_count > 0
    ? "This id belongs to a transfer between other banks. Clear the bank's number to see it."
    : `No transfer that this credential may read has this id in ${searched_regions.join(", ")}.`;
}

/** @param {Transfer} transfer */
function createTransferFields(transfer) {
  const { region, height, index } = transfer.position;
  const reason = transfer.reason ? ` (${transfer.reason})` : "";
  return createFieldList("fields", {
    Id: createElement("code", "", transfer.id),
    Time: transfer.time ? formatDateTime(transfer.time) : MISSING,
    Status: createBadge(STATUS_TONES[transfer.status], transfer.status + reason),
    Amount: `${formatAmount(transfer.amount)} ${transfer.currency}`,
    "Debit account": createElement("code", "", transfer.debit_account),
    "Credit account": createElement("code", "", transfer.credit_account),
    // The element keeps a bank's right-to-left text from reordering its neighbors.
    Reference: createElement("bdi", "", escapeControlCharacters(transfer.reference ?? MISSING)),
    "Recorded in": `${region}, height ${formatCount(height)}, index ${index}`,
  });
}

/**
 * @param {Transfer} transfer
 * @param {Verdict} proof
 */
function createVerdict(transfer, proof) {
  switch (proof.verdict) {
    case "verified":
      return createVerifiedProof(transfer, proof);
    case "unavailable":
      return [createNotice("neutral", "No proof yet", proof.cause)];
    case "invalid":
      return [createNotice("critical", "Invalid proof", proof.cause)];
  }
}

/**
 * @param {Transfer} transfer
 * @param {Verified} proof
 */
function createVerifiedProof(transfer, { proven, root_sources, document }) {
  const isCovered = proven.status === transfer.status || proven.status !== "held";
  const reporter = transfer.position.region;
  const status = proven.may_be_cancelled ? "held, cancelled or expired" : proven.status;
  const sentences = [
    `The transfer is ${status} at checkpoint ${proven.checkpoint}.`,
    ...(proven.status === transfer.status
      ? []
      : [
          isCovered
            ? `It was still held when ${reporter} was read.`
            : `${reporter} now reports it as ${transfer.status}, which this proof does not cover.`,
        ]),
    `The checkpoint's root was read from ${root_sources.join(", ")}.`,
    ...proven.unavailable_regions.map((name) => `The decision in ${name} could not be fetched.`),
  ];
  const rows = proven.steps.map((step) => [
    step.kind,
    step.region,
    step.height === undefined ? "by its certified head" : formatCount(step.height),
    formatCount(step.index),
  ]);
  const download = Object.assign(createElement("a", "", "Download the proof"), {
    download: `proof-${transfer.id}.json`,
    href: `data:application/json,${encodeURIComponent(JSON.stringify(document))}`,
  });
  return [
    isCovered
      ? createNotice("good", "Proof verified", sentences.join(" "))
      : createNotice("neutral", "Only the hold is proven", sentences.join(" ")),
    createTable(["Step", "Region"], ["Height", "Index"], rows),
    createElement("p", "", "Root ", createElement("code", "", proven.root)),
    createElement("p", "", download),
  ];
}
