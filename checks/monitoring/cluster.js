// A local cluster of real processes, and the programs that observe it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const BINARY = process.env.ZLEDGER_BINARY ?? "zledger";
export const TIMEOUT_MS = 90_000;

/**
 * Retries `check` until it does not throw, and returns its result.
 * @template Result
 * @param {() => Promise<Result>} check
 */
export async function retryUntilPassing(check) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(200);
    }
  }
}

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "zledger-monitoring-"));
  /** @type {Record<string, { replicas: { url: string }[] }>} */
  regions = {};
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  /** @type {Record<string, Agent>} */
  #agents = {};

  async start() {
    const replicaCount = process.env.ZLEDGER_REPLICA_COUNT ?? "3";
    const options = ["--dir", this.directory, "--replicas", replicaCount, "--banks", "1"];
    await this.startProcess(BINARY, ["dev", "up", ...options], /Serving/);
    this.regions = JSON.parse(this.#readFile("cluster.json")).regions;
  }

  async stop() {
    for (const agent of Object.values(this.#agents)) agent.destroy();
    for (const child of this.#children.reverse()) {
      if (child.kill()) await once(child, "exit");
    }
    rmSync(this.directory, { recursive: true });
  }

  /**
   * Starts a process that `stop` ends, and waits for a line of its output that matches `pattern`.
   * @param {string} program
   * @param {string[]} args
   * @param {RegExp} pattern
   * @returns {Promise<{ child: import("node:child_process").ChildProcess, match: string }>}
   */
  startProcess(program, args, pattern) {
    const child = spawn(program, args, { cwd: this.directory });
    this.#children.push(child);
    return new Promise((resolve, reject) => {
      let output = "";
      for (const input of [child.stdout, child.stderr]) {
        createInterface({ input }).on("line", (line) => {
          output += `${line}\n`;
          const match = pattern.exec(line)?.at(-1);
          if (match) resolve({ child, match });
        });
      }
      child.on("error", reject).on("close", () => reject(new Error(`${program} ended: ${output}`)));
    });
  }

  /** @param {string} credential */
  async startConsole(credential, clusterPath = "cluster.json") {
    const args = ["console", "--credential", credential, "--cluster", clusterPath];
    const { child, match } = await this.startProcess(BINARY, args, /http:\S+/);
    return { child, url: new URL(match) };
  }

  /**
   * Writes a cluster file that lacks `region`, and returns its path.
   * @param {string} region
   */
  writeFileWithoutRegion(region) {
    const file = JSON.parse(this.#readFile("cluster.json"));
    delete file.regions[region];
    const path = join(this.directory, `cluster-without-${region}.json`);
    writeFileSync(path, JSON.stringify(file));
    return path;
  }

  /** @param {string} command The arguments of `zledger`, separated by spaces. */
  async runCommand(command) {
    const args = [...command.split(" "), ...(command.startsWith("dev ") ? ["--dir", "."] : [])];
    return (await promisify(execFile)(BINARY, args, { cwd: this.directory })).stdout;
  }

  /**
   * Sends a request to replica 0 of `region`, as a POST if it has a body, until it succeeds.
   * @param {string} credential
   * @param {string} region
   * @param {string} path
   * @param {object} [body]
   */
  sendRequest(credential, region, path, body) {
    this.#agents[credential] ??= new Agent({
      keepAlive: true,
      ca: this.#readFile("ca.pem"),
      cert: this.#readFile(`credentials/${credential}.pem`),
      key: this.#readFile(`credentials/${credential}.key`),
    });
    const url = new URL(path, this.regions[region]?.replicas[0]?.url);
    const options = {
      agent: this.#agents[credential],
      method: body ? "POST" : "GET",
      headers: { "Content-Type": "application/json" },
    };
    return retryUntilPassing(async () => {
      const [response] = await once(request(url, options).end(JSON.stringify(body)), "response");
      const reply = await text(response);
      if (response.statusCode !== 200) throw new Error(`${url} failed: ${reply}`);
      return reply;
    });
  }

  /** @param {string} name */
  #readFile(name) {
    return readFileSync(join(this.directory, name), "utf8");
  }
}
