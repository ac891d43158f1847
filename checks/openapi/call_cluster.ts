// Calls a cluster through the generated TypeScript client. Arguments: its directory, and a URL of sg.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { Agent } from "undici";
import * as api from "./generated/typescript";

const [directory, basePath] = process.argv.slice(2);
const [PAYER, PAYEE] = ["sg:2:1001", "sg:2:1002"];

function createConfiguration(role: string) {
  const [ca, cert, key] = ["ca.pem", `credentials/${role}.pem`, `credentials/${role}.key`].map(
    (name) => readFileSync(join(directory, name)),
  );
  const options = { dispatcher: new Agent({ connect: { ca, cert, key } }) };
  return new api.Configuration({
    basePath,
    fetchApi: (url, init) => fetch(url, { ...init, ...options }),
  });
}

function buildTransfer(amount: string): api.TransferRequest {
  return { id: randomUUID(), debitAccount: PAYER, creditAccount: PAYEE, amount, currency: "EUR" };
}

async function checkTransfers(bank: api.Configuration) {
  const [transfers, first] = [new api.TransfersApi(bank), buildTransfer("12.50")];
  assert.equal((await transfers.sendTransfer({ transferRequest: first })).status, "settled");

  const deadline = new Date(Date.now() + 3_600_000);
  const items = [
    { ...buildTransfer("7.50"), deadline },
    { ...first, amount: "1" },
  ];
  const batch = await transfers.sendTransfers({ batchTransferRequest: { items } });
  const results = batch.results.map((it) => ("error" in it ? it.error.code : it.status));
  assert.deepEqual(results, ["settled", "id_conflict"]);

  const transferLookup = { ids: [first.id, randomUUID()] };
  const lookup = await transfers.lookupTransfers({ transferLookup });
  const amounts = lookup.results.map((it) => it?.amount);
  assert.deepEqual(amounts, ["12.50", undefined]);
}

async function checkReads(bank: api.Configuration) {
  assert.equal((await new api.AccountsApi(bank).getAccount({ id: PAYEE })).available, "20.00");
  const statement = await new api.StatementsApi(bank).getAccountStatement({ id: PAYEE });
  const balances = statement.entries.map((entry) => entry.balance);
  assert.deepEqual(balances, ["12.50", "20.00"]);
  const { events } = await new api.FeedApi(bank).getEvents();
  const credits = events.filter((it) => it.account === PAYEE).map((it) => it.amount);
  assert.deepEqual(credits, ["12.50", "7.50"]);
}

async function checkIso20022(bank: api.Configuration) {
  const message = readFileSync("../../examples/pacs.008.xml", "utf8").replace("sg:1:1001", PAYER);
  const report = await new api.Iso20022Api(bank).sendMessage({ body: new Blob([message]) });
  assert.match(report, /<OrgnlEndToEndId>INVOICE-4711</);
}

async function checkAdministration(operator: api.Configuration) {
  const adminRequest = { id: randomUUID(), action: { resumeDrain: { source: "fra" } } };
  assert.equal((await new api.AdminApi(operator).sendCommand({ adminRequest })).status, "settled");
  const monitoring = new api.MonitoringApi(operator);
  assert.equal((await monitoring.getStatus()).region, "sg");
  assert.match(await monitoring.getMetrics(), /^zledger_/m);
}

async function main() {
  const bank = createConfiguration("bank-2");
  for (const id of [PAYER, PAYEE]) {
    await new api.AccountsApi(bank).openAccount({ openAccountRequest: { id, currency: "EUR" } });
  }
  const supplyRequest = { id: randomUUID(), account: PAYER, amount: "500", currency: "EUR" };
  await new api.SupplyApi(createConfiguration("treasury")).issueMoney({ supplyRequest });
  await checkTransfers(bank);
  await checkReads(bank);
  await checkIso20022(bank);
  await checkAdministration(createConfiguration("operator"));
}

// Node.js exits with status 1 if the promise is rejected.
void main();
