// Follows an outage and its drain in the console, in `zledger status` and in Prometheus. The tests
// share one cluster and run in order. ZLEDGER_SCREENSHOTS names a directory for a PNG of each fault,
// and ZLEDGER_REPLICA_COUNT replaces the 3 replicas of each region.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Cluster, retryUntilPassing, TIMEOUT_MS } from "./cluster.js";

const BANKS = { sg: 1, fra: 2, va: 3 };
const MARKUP = '<img src=x onerror="document.title=1"><b>&amp;</b>';
const BATCH_SIZE = 8000;
const BATCH_COUNT = 15;
const DESKTOP_VIEWPORT = { width: 1320, height: 900 };
const PHONE_VIEWPORT = { width: 390, height: 844 };

const cluster = new Cluster();
const heldTransfer = { ...buildTransfer("sg", "fra:2:2"), amount: "1250.50", reference: MARKUP };
const strandedTransfer = { ...buildTransfer("va", "sg:1:2"), amount: "77.70" };
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {Awaited<ReturnType<Cluster["startConsole"]>>} */
let operatorConsole;
let prometheusAddress = "";
/** @type {string[]} */
const pageErrors = [];
let isLoadRunning = true;
/** @type {Promise<unknown>} */
let load;

/** @param {string} path Relative to the repository. */
function readSource(path) {
  return readFileSync(new URL(`../../${path}`, import.meta.url), "utf8");
}

/**
 * @param {keyof typeof BANKS} region
 * @param {string} credit_account
 */
function buildTransfer(region, credit_account) {
  const debit_account = `${region}:${BANKS[region]}:1`;
  return { id: randomUUID(), debit_account, credit_account, amount: "10.00", currency: "EUR" };
}

/** @param {keyof typeof BANKS} region */
async function openAccounts(region) {
  const [bank, currency] = [BANKS[region], "EUR"];
  for (const id of [`${region}:${bank}:1`, `${region}:${bank}:2`]) {
    await cluster.sendRequest(`bank-${bank}`, region, "/v1/accounts", { id, currency });
  }
  const issuance = {
    id: randomUUID(),
    account: `${region}:${bank}:1`,
    amount: "5000000.00",
    currency,
  };
  await cluster.sendRequest("treasury", region, "/v1/issuances", issuance);
}

/** @param {keyof typeof BANKS} region */
async function runLocalLoad(region) {
  while (isLoadRunning) {
    const transfer = buildTransfer(region, `${region}:${BANKS[region]}:2`);
    await cluster.sendRequest(`bank-${BANKS[region]}`, region, "/v1/transfers", transfer);
    await sleep(20);
  }
}

/** Runs the shipped configuration and rules, with shorter intervals. */
async function startPrometheus() {
  await cluster.runCommand("certificate request --client monitor --directory credentials");
  await cluster.runCommand(
    "certificate sign credentials/monitor.csr --client monitor --authority .",
  );
  await cluster.runCommand(
    "admin credential issue credentials/monitor.pem --holder prometheus --timeout 60",
  );
  const replicas = Object.values(cluster.regions).flatMap((region) => region.replicas);
  const files = {
    "prometheus.yml": readSource("deploy/prometheus.yml").replaceAll("15s", "1s"),
    "alerts.yml": readSource("deploy/alerts.yml"),
    "targets.json": JSON.stringify([{ targets: replicas.map(({ url }) => new URL(url).host) }]),
  };
  for (const [name, text] of Object.entries(files))
    writeFileSync(join(cluster.directory, name), text);
  const args = [
    "--config.file=prometheus.yml",
    "--storage.tsdb.path=tsdb",
    "--web.listen-address=127.0.0.1:0",
  ];
  return (await cluster.startProcess("prometheus", args, /"Listening on" address=(\S+)/)).match;
}

function launchBrowser() {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  // attacker.test resolves to loopback, as after DNS rebinding, and no other name resolves.
  const rules = "MAP attacker.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1";
  const args = ["--disable-quic", "--no-proxy-server", `--host-resolver-rules=${rules}`];
  return chromium.launch({ executablePath, args });
}

/** @param {URL | string} url */
async function openPage(url) {
  const newPage = await browser.newPage({ viewport: DESKTOP_VIEWPORT });
  newPage.setDefaultTimeout(TIMEOUT_MS);
  await newPage.goto(String(url));
  return newPage;
}

/**
 * @param {string} selector
 * @param {RegExp} pattern
 */
function waitForText(selector, pattern, target = page) {
  return retryUntilPassing(async () => assert.match(await target.innerText(selector), pattern));
}

/**
 * Returns the text of the result.
 * @param {string} id
 * @param {string} bank
 */
async function lookUpTransfer(id, bank, target = page) {
  await target.getByLabel("Transfer id").fill(id);
  await target.getByLabel("Sending bank").fill(bank);
  await target.getByRole("button").click();
  await target.waitForSelector("#lookup-result > *");
  return target.innerText("#lookup-result");
}

/** @param {string} name */
async function saveScreenshot(name, target = page, fullPage = true) {
  const directory = process.env.ZLEDGER_SCREENSHOTS;
  if (directory) await target.screenshot({ path: join(directory, `${name}.png`), fullPage });
}

/**
 * Returns whether all of the element is in the viewport, and nothing covers or clips its corners.
 * @param {import("playwright-core").Locator} locator
 */
function isInView(locator) {
  return locator.evaluate((element) => {
    const { left, top, right, bottom } = element.getBoundingClientRect();
    const corners = [
      document.elementFromPoint(left + 2, top + 2),
      document.elementFromPoint(right - 2, bottom - 2),
    ];
    return corners.every((it) => element.contains(it));
  });
}

/** Waits for five points of fra's latency in 6 s. Polls that wait for a silent replica give fewer. */
function waitForRegularPolls() {
  const { origin, hash } = operatorConsole.url;
  const headers = { authorization: `Bearer ${hash.replace("#token=", "")}` };
  return retryUntilPassing(async () => {
    const reply = await fetch(`${origin}/api/state?window_seconds=6`, { headers });
    /** @type {{ local_p99_ms: number | null }[]} */
    const points = (await reply.json()).history.fra;
    assert.ok(points.filter((it) => it.local_p99_ms !== null).length >= 5, JSON.stringify(points));
  });
}

/**
 * Checks that nothing overflows in a phone's viewport, and that only the links scroll horizontally.
 * @param {string} screenshotName
 */
async function checkPhoneLayout(screenshotName) {
  await page.setViewportSize(PHONE_VIEWPORT);
  const listOverflowingElements = () =>
    [...document.querySelectorAll("html, section, section :is(div, td, form, label)")]
      .filter((element) => !element.matches("#links .scroll"))
      .filter((element) => element.scrollWidth > element.clientWidth + 1)
      .map((element) => element.outerHTML.slice(0, 100));
  await retryUntilPassing(async () =>
    assert.deepEqual(await page.evaluate(listOverflowingElements), []),
  );
  assert.ok(await page.locator("#links td .backlog").first().isVisible());
  await saveScreenshot(screenshotName);
  await page.setViewportSize(DESKTOP_VIEWPORT);
}

/**
 * @param {string} region
 * @param {number} firstIndex
 */
async function killReplicas(region, firstIndex) {
  for (let index = firstIndex; index < (cluster.regions[region]?.replicas.length ?? 0); index++) {
    await cluster.runCommand(`dev kill ${region} ${index}`);
  }
}

before(async () => {
  await cluster.start();
  const regions = /** @type {(keyof typeof BANKS)[]} */ (Object.keys(BANKS));
  await Promise.all(regions.map(openAccounts));
  load = Promise.all(regions.map(runLocalLoad));
  [prometheusAddress, operatorConsole, browser] = await Promise.all([
    startPrometheus(),
    cluster.startConsole("operator"),
    launchBrowser(),
  ]);
  page = await openPage("about:blank");
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on(
    "console",
    (message) => /Policy|Trusted/.test(message.text()) && pageErrors.push(message.text()),
  );
  await page.goto(String(operatorConsole.url));
});

after(async () => {
  isLoadRunning = false;
  await Promise.allSettled([load, browser?.close()]);
  await cluster.stop();
});

test("a healthy ledger shows its regions, latency and conservation", async () => {
  await waitForText("#notices", /Nothing needs attention/);
  await waitForText("[data-region=sg]", /(\d) of \1 ready.*Quorum margin\s+[1-4].*leader/s);
  await waitForText("#conservation", /EUR\s+holds\s+15,000,000.00/);
  await waitForText("#checkpoints", /[0-9a-f]{16}…/);
  await page.waitForSelector('#latency-chart .series-2[d*="L"]', { state: "attached" });
  assert.equal(page.url(), `${operatorConsole.url.origin}/`);
  await page.reload();
  await waitForText("#identity", /operator/);
});

test("a monitor's console says that it may not read checkpoints", async () => {
  const { child, url } = await cluster.startConsole("monitor");
  const monitorPage = await openPage(url);
  await waitForText("#conservation", /Not checked: this credential may not read/, monitorPage);
  child.kill();
  await monitorPage.close();
});

test("the heads of an idle ledger are current only while its links work", async () => {
  const idlePage = await openPage("about:blank");
  let linkMode = "connected";
  await idlePage.route("**/api/state*", async (route) => {
    const state = await (await route.fetch()).json();
    const time = new Date(Date.parse(state.now) - 33_000).toISOString();
    for (const head of Object.values(state.checkpoints[0].heads)) head.time = time;
    for (const link of state.overview.links) link.mode = linkMode;
    await route.fulfill({ json: state });
  });
  await idlePage.goto(String(operatorConsole.url));
  await waitForText("#conservation", /EUR\s+holds.*Figures of\s+fra 33 s ago/s, idlePage);
  linkMode = "autonomous";
  await waitForText("#conservation", /EUR\s+stale/, idlePage);
  await idlePage.unrouteAll({ behavior: "wait" });
  await idlePage.close();
});

test("the console refuses other hosts, origins, methods and tokens", async () => {
  const { origin, port, hash } = operatorConsole.url;
  const authorization = `Bearer ${hash.replace("#token=", "")}`;
  for (const [expected, headers, method] of /** @type {const} */ ([
    [200, { authorization }, "GET"],
    [200, { authorization, origin: "http://localhost:9", host: "localhost:9" }, "GET"],
    [401, {}, "GET"],
    [401, { authorization: `Bearer ${"0".repeat(32)}` }, "GET"],
    [403, { authorization, host: `127.0.0.1.attacker.test:${port}` }, "GET"],
    [403, { authorization, origin: "http://127.0.0.1:9" }, "GET"],
    [403, { authorization, origin: "null" }, "GET"],
    [403, { authorization, "sec-fetch-site": "same-site" }, "GET"],
    [405, { authorization }, "POST"],
    [405, { authorization }, "OPTIONS"],
  ])) {
    const pending = request(`${origin}/api/state?window_seconds=1`, { headers, method }).end();
    const [response] = await once(pending, "response");
    assert.equal(response.resume().statusCode, expected, `${method} ${JSON.stringify(headers)}`);
    assert.match(response.headers["content-security-policy"], /frame-ancestors 'none'/);
  }
  await waitForText("#connection", /token is missing/, await openPage(origin));
});

test("another origin cannot read, frame or rebind the console, even with the token", async (context) => {
  const { origin, port, hash, href } = operatorConsole.url;
  await waitForText(
    "body",
    /Host "attacker.test/,
    await openPage(`http://attacker.test:${port}/${hash}`),
  );

  const server = createServer((_, response) =>
    response.setHeader("Content-Type", "text/html").end(`<iframe src="${href}"></iframe>`),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const address = /** @type {import("node:net").AddressInfo} */ (server.address());
  const otherPage = await openPage(`http://127.0.0.1:${address.port}`);
  assert.match(otherPage.frames()[1]?.url() ?? "", /^chrome-error:/);
  const url = `${origin}/api/state?window_seconds=1`;
  const headers = { Authorization: `Bearer ${hash.replace("#token=", "")}` };
  const reply = otherPage.evaluate((it) => fetch(it.url, it), { url, headers });
  await assert.rejects(reply, /Failed to fetch/);
  await otherPage.close();
});

test("a one-way cut shows its detour, and without one its direction and backlog", async () => {
  await cluster.runCommand("dev cut sg fra --one-way");
  await waitForText("#links", /sg → fra\s+autonomous\s+down\s+via va\s+\d+ ms/);
  await waitForText("#notices", /transfers take a detour through va/);
  await cluster.runCommand("admin detour off sg fra");
  await waitForText("#links", /fra → sg\s+autonomous\s+up\s+none.*sg → fra[^\n]*\snone/s);
  await waitForText("#notices", /between fra and sg is down from sg to fra/);
  await waitForText("#links", /fra → sg\s+autonomous\s+up.*sg → fra\s+autonomous\s+down/s);
  await cluster.sendRequest("bank-1", "sg", "/v1/transfers", heldTransfer);
  for (let index = 0; index < BATCH_COUNT; index++) {
    const items = Array.from({ length: BATCH_SIZE }, () => buildTransfer("sg", "fra:2:2"));
    await cluster.sendRequest("bank-1", "sg", "/v1/transfers/batch?receipts=shared", { items });
    await sleep(200);
  }
  await waitForText("#links", /120,001\s+1,201,250.50 EUR/);
  await waitForText("#backlog-chart", /150K/);
  await waitForText("#conservation", /holds.*1,201,250.50/);
  const status = await cluster.runCommand("status");
  assert.match(status, /sg -> fra +autonomous +DOWN +none +- +120001 .* 1201250.50 EUR/);
  assert.match(status, /down from sg to fra/);
});

test("a narrow page keeps the scroll position and focus of its links", async () => {
  const narrowPage = await openPage(operatorConsole.url);
  await narrowPage.setViewportSize({ width: 390, height: 800 });
  const scroller = narrowPage.locator("#links .scroll");
  await retryUntilPassing(async () => {
    await scroller.focus();
    assert.equal(
      await scroller.evaluate((it) => Object.assign(it, { scrollLeft: 50 }).scrollLeft),
      50,
    );
  });
  const text = await scroller.innerText();
  await retryUntilPassing(async () => assert.notEqual(await scroller.innerText(), text));
  assert.deepEqual(await scroller.evaluate((it) => [it.scrollLeft, it.matches(":focus")]), [
    50,
    true,
  ]);
  await narrowPage.close();
});

test("a narrow page keeps each link's backlog beside its name", async () => {
  const narrowPage = await openPage(operatorConsole.url);
  await narrowPage.setViewportSize({ width: 390, height: 800 });
  const cell = narrowPage.locator("#links td", { hasText: "sg → fra" });
  await retryUntilPassing(async () => assert.match(await cell.innerText(), /fra\s+120,001$/));
  const scroller = narrowPage.locator("#links .scroll");
  await scroller.evaluate((it) => it.scrollIntoView({ block: "center" }));
  for (const scrollLeft of [0, 10_000]) {
    await scroller.evaluate((it, left) => it.scrollTo({ left }), scrollLeft);
    await retryUntilPassing(async () => assert.ok(await isInView(cell)));
    await saveScreenshot(`narrow-links-${scrollLeft}`, narrowPage, false);
  }
  // The charts take the new width with the next poll.
  await retryUntilPassing(async () =>
    assert.equal(await narrowPage.evaluate(() => document.documentElement.scrollWidth), 390),
  );
  await narrowPage.close();
});

test("Prometheus evaluates every rule, and its alert names the direction", async () => {
  await retryUntilPassing(async () => {
    const rules = await (await fetch(`http://${prometheusAddress}/api/v1/rules`)).text();
    assert.match(rules, /The link from sg to fra failed; nothing from sg reaches fra\. Local/);
    assert.doesNotMatch(rules, /"health":"(err|unknown)"/);
  });
});

test("promtool accepts the metrics", async () => {
  const metrics = await cluster.sendRequest("auditor", "sg", "/metrics");
  assert.match(metrics, /^zledger_link_buffered_value/m);
  execFileSync("promtool", ["check", "metrics"], { input: metrics });
});

test("a held transfer has a verified proof, and its reference stays text", async () => {
  await retryUntilPassing(async () => {
    const pattern = /Proof verified\s+The transfer is held.*hold\s+sg/s;
    assert.match(await lookUpTransfer(heldTransfer.id, "1"), pattern);
  });
  const result = await page.innerText("#lookup-result");
  assert.ok(result.includes(MARKUP), result);
  assert.equal(await page.locator("#lookup-result img, #lookup-result b").count(), 0);
  const record = await cluster.sendRequest("bank-1", "sg", `/v1/transfers/${heldTransfer.id}`);
  const time = JSON.parse(record).time.slice(0, 19).replace("T", " ");
  assert.match(result, new RegExp(`Id\\s+${heldTransfer.id}\\s+Time\\s+${time}\\.\\d{3} UTC`));
  await checkPhoneLayout("phone-backlog");
});

test("a lookup says so if its proof does not cover the status beside it", async () => {
  const otherPage = await openPage(operatorConsole.url);
  await otherPage.route("**/api/transfer?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.matches[0].transfer.status = "settled";
    await route.fulfill({ json });
  });
  await retryUntilPassing(async () => {
    const pattern = /settled.*Only the hold is proven.*sg now reports it as settled/s;
    assert.match(await lookUpTransfer(heldTransfer.id, "1", otherPage), pattern);
  });
  await otherPage.close();
});

test("a lookup works with either bank or none, and says what a wrong input needs", async () => {
  for (const bank of ["2", ""]) {
    await retryUntilPassing(async () =>
      assert.match(await lookUpTransfer(heldTransfer.id, bank), /sg:1:1.*Proof verified/s),
    );
  }
  assert.match(await lookUpTransfer(heldTransfer.id, "3"), /between other banks/);
  assert.match(await lookUpTransfer(randomUUID(), "1"), /Not found.*in fra, sg, va/);
  assert.match(await lookUpTransfer("7", "1"), /"7" is not a transfer id. Enter a UUID/);
  assert.match(await lookUpTransfer(heldTransfer.id, "BANKSGSG"), /not a bank's number/);
});

test("a lookup shows each transfer that a bank sent with one id", async () => {
  const first = buildTransfer("sg", "va:3:2");
  const second = { ...first, debit_account: "va:1:1", amount: "20.00" };
  await cluster.sendRequest("bank-1", "va", "/v1/accounts", { id: "va:1:1", currency: "EUR" });
  await cluster.sendRequest("bank-1", "sg", "/v1/transfers", first);
  await cluster.sendRequest("bank-1", "va", "/v1/transfers", second);
  const pattern = /settled.*10.00 EUR.*Proof verified.*rejected.*20.00 EUR.*Proof verified/s;
  await retryUntilPassing(async () => assert.match(await lookUpTransfer(first.id, "3"), pattern));
  await waitForText("#lookup-result", /^2 transfers share this id.*are sg:1:1, va:1:1\./s);
  assert.doesNotMatch(await lookUpTransfer(heldTransfer.id, ""), /share this id/);

  for (const width of [390, 1320]) {
    const otherPage = await openPage(operatorConsole.url);
    await otherPage.setViewportSize({ width, height: 800 });
    await waitForText("#conservation", /EUR/, otherPage);
    await retryUntilPassing(async () => {
      await lookUpTransfer(first.id, "", otherPage);
      assert.ok(await isInView(otherPage.locator("#lookup-result > *").first()));
      assert.ok(await isInView(otherPage.locator("#lookup-result dd").nth(1)), "the status");
    });
    await saveScreenshot(`lookup-${width}`, otherPage, false);
    await otherPage.close();
  }
});

test("a bank's console shows no transfer or amount of other banks", async () => {
  const { child, url } = await cluster.startConsole("bank-3");
  const bankPage = await openPage(url);
  assert.match(await lookUpTransfer(heldTransfer.id, "1", bankPage), /Not found/);
  await waitForText("#links", /120,001\s+withheld/, bankPage);
  await waitForText("#conservation", /Not checked/, bankPage);
  assert.doesNotMatch(await bankPage.innerText("body"), /250\.50/);
  child.kill();
  await waitForText("#connection", /No current data/, bankPage);
  assert.equal(await bankPage.locator("#live.stale").count(), 1);
  await waitForText("#links", /withheld[^\n]*\s[3-9] s ago|stale: /, bankPage);
  await bankPage.close();
});

test("the drain shows its rate and remaining time, and ends with a proof of each step", async () => {
  // The slow link makes the drain last long enough to observe.
  await cluster.runCommand("dev set-link sg fra --bandwidth-mbit 4");
  await cluster.runCommand("dev heal");
  const statusPattern = /sg -> fra +reconciling +up +direct( +\S+){3} +[1-9]\d* +\d\S*s /;
  await Promise.all([
    waitForText("#notices", /from sg to fra is reconciling/),
    waitForText("#links", /sg → fra\s+reconciling\s+up.*[1-9][\d,]*\/s\s+[\d.]+ (ms|s|min)/),
    retryUntilPassing(async () => assert.match(await cluster.runCommand("status"), statusPattern)),
  ]);
  if (process.env.ZLEDGER_SCREENSHOTS) {
    const transfer = { ...buildTransfer("sg", "va:3:2"), reference: "Invoice 2026-0417" };
    await cluster.sendRequest("bank-1", "sg", "/v1/transfers", transfer);
    await waitForText("#links", /sg → fra\s+reconciling\s+up\s+direct\s+\d+ ms\s+\d\d,/);
    await retryUntilPassing(async () =>
      assert.match(await lookUpTransfer(transfer.id, "1"), /release/),
    );
    await saveScreenshot("drain");
  }
  await cluster.runCommand("dev set-link sg fra --bandwidth-mbit 0");
  await waitForText("#links", /sg → fra\s+connected\s+up\s+direct\s+\d+ ms\s+0\s/);
  await retryUntilPassing(async () => {
    const pattern = /is settled.*read from fra, sg, va.*hold\s+sg.*credit\s+fra.*release\s+sg/s;
    assert.match(await lookUpTransfer(heldTransfer.id, "1"), pattern);
  });
  assert.doesNotMatch(await page.innerText("body"), /undefined|NaN|\bnull\b/);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByText("Download the proof").click(),
  ]);
  await download.saveAs(join(cluster.directory, "proof.json"));
  const root = await page.locator("#lookup-result code").last().innerText();
  assert.match(
    await cluster.runCommand(`audit verify-proof proof.json --root ${root}`),
    /verified/,
  );
});

test("a silent replica or region delays no other figure", async (context) => {
  const indexes = [...(cluster.regions.va?.replicas.keys() ?? [])];
  const resumeReplicas = () =>
    Promise.allSettled(indexes.map((it) => cluster.runCommand(`dev resume va ${it}`)));
  // After a failure, the load would wait for a paused replica forever.
  context.after(resumeReplicas);
  await cluster.runCommand("dev pause va 1");
  await waitForText("[data-region=va]", /1\s+unreachable.*Replica 1: timed out/s);
  // The age counts from the replica's last reply, which precedes the timeout of 3 s.
  const text = await page.innerText("[data-region=va]");
  assert.doesNotMatch(text, /Replica 1: .*stale: [0-2] s ago/);
  await waitForRegularPolls();
  await saveScreenshot("silent-replica");
  for (const index of indexes.filter((it) => it !== 1)) {
    await cluster.runCommand(`dev pause va ${index}`);
  }
  await waitForText("[data-region=va]", /va\s+stale: \d+ s ago\s+unreachable/);
  await waitForRegularPolls();
  await waitForText("[data-region=fra]", /^fra\s+[01] s ago\s+(\d) of \1 ready/);
  await waitForText("#links", /sg → fra\s+connected[^\n]*\s[01] s ago/);
  await saveScreenshot("silent-region");
  await resumeReplicas();
  await waitForText("[data-region=va]", /(\d) of \1 ready/);
});

test("a killed replica lowers the quorum margin", async () => {
  const margin = page.locator("[data-region=va] dd").first();
  const expected = String(Number(await margin.innerText()) - 1);
  await cluster.runCommand("dev kill va 1");
  await waitForText("[data-region=va]", /1\s+unreachable.*Replica 1: .*cannot connect/s);
  await waitForText("#notices", /In va, 1 replica is unreachable/);
  await retryUntilPassing(async () => assert.equal(await margin.innerText(), expected));
});

test("a damaged disk needs attention", async () => {
  await cluster.runCommand("dev corrupt-disk va 1");
  await cluster.runCommand("dev restart va 1");
  await waitForText("#notices", /Replica 1 of va found damaged files.*ZledgerStorageDamage/);
  await saveScreenshot("damage");
});

test("with all links cut, the conservation is marked as stale", async () => {
  await cluster.runCommand("dev cut");
  await cluster.sendRequest("bank-3", "va", "/v1/transfers", strandedTransfer);
  await waitForText("#conservation", /EUR\s+stale.*Figures of\s+fra stale: \d+ s ago/s);
  assert.equal(await page.locator("#conservation .good").count(), 0);
  assert.match(await lookUpTransfer(strandedTransfer.id, ""), /No checkpoint covers this transfer/);
  await saveScreenshot("cut");
});

test("conservation has the age of a region that the cluster file lacks", async () => {
  const { child, url } = await cluster.startConsole(
    "operator",
    cluster.writeFileWithoutRegion("va"),
  );
  const partialPage = await openPage(url);
  await waitForText("#conservation", /Figures of.*va stale: \d+ s ago/s, partialPage);
  child.kill();
  await partialPage.close();
});

test("a region without a quorum blocks its links, and is not searched", async () => {
  isLoadRunning = false;
  await load;
  await killReplicas("va", 1);
  await waitForText("#links", /sg → va\s+blocked.*va → sg\s+blocked.*to sg: va has no quorum/s);
  await waitForText("#links", /va → sg\s+blocked[^\n]*stale: \d+ s ago/);
  assert.match(
    await cluster.runCommand("status").catch((it) => it.stdout),
    /va -> sg[^\n]* 1 \(stale\) /,
  );
  const incompleteResult = await lookUpTransfer(strandedTransfer.id, "");
  assert.match(incompleteResult, /Search incomplete.*in fra, sg\..*va did not answer/s);
  assert.doesNotMatch(incompleteResult, /Not found/);
  await saveScreenshot("no-quorum");
  // The message names the timeout that applied.
  const pattern = /va did not answer[^\n]*after 400ms.*Proof verified.*read from fra, sg/s;
  await retryUntilPassing(async () => {
    const start = Date.now();
    assert.match(await lookUpTransfer(heldTransfer.id, ""), pattern);
    console.log(`The lookup took ${Date.now() - start} ms.`);
  });
  await checkPhoneLayout("phone-no-quorum");
});

test("a dead region keeps its rows, with their age", async () => {
  await killReplicas("va", 0);
  await waitForText("#notices", /No replica of va answers/);
  await waitForText("#links", /va → sg\s+blocked[^\n]*\s1\s+77.70 EUR[^\n]*stale: \d+ s ago/);
  await waitForText("[data-region=va]", /va\s+stale: \d+ s ago.*Height\s+\d/s);
  await saveScreenshot("dead-region");
});

test("the clock stops with the whole cluster", async () => {
  await Promise.all([killReplicas("sg", 0), killReplicas("fra", 0)]);
  await waitForText("#updated", /stale: \d+ s ago/);
  const [time] = (await page.innerText("#updated")).split(" UTC");
  await waitForText("#updated", /stale: ([5-9]|\d\d) s ago/);
  assert.equal((await page.innerText("#updated")).split(" UTC")[0], time);
  assert.equal(await page.locator("#live .good").count(), 0);
  await saveScreenshot("stopped");
});

test("a rewritten history blocks its region's links, and conservation is unproven", async () => {
  await cluster.runCommand("dev heal");
  for (const region of ["fra", "va"]) {
    const indexes = [...(cluster.regions[region]?.replicas.keys() ?? [])];
    await Promise.all(indexes.map((it) => cluster.runCommand(`dev restart ${region} ${it}`)));
  }
  await cluster.runCommand("dev tamper sg --rehash");
  await waitForText("#links", /fra → sg\s+blocked.*fra → va\s+connected.*stopped by a fork/s);
  await waitForText("#conservation", /EUR\s+unproven: alarm/);
  await saveScreenshot("alarm");
  assert.doesNotMatch(await page.innerText("body"), /undefined|NaN|\bnull\b/);
  assert.deepEqual(pageErrors, []);
});
