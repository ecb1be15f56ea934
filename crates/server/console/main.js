// The console: asks this node for the whole ledger's overview every second, and shows it.
//
// Keys, rows and reasons come from the ledger's clients, so they only ever become text nodes.

import { figuresOf, sum } from "./figures.js";
import { byId, count, make, mebibytes, percent, precise, say, span } from "./format.js";
import { showGroups, showPanels } from "./panels.js";
import { livePlot } from "./plot.js";

const POLL_MS = 1000;
const PATIENCE_MS = 20_000;
const MOST_BARS = 7;
const PAGE_ROWS = 20;
const GROUPS_POLL_MS = 3000;
const STAGE_NAMES = {
  logged: "Write to the order log",
  declared: "Declare keys",
  planned: "Gather the keys",
  fetched: "Read rows",
  lent: "Lend the rows",
  returned: "Run transactions",
  answered: "Confirm results",
};

const plotRate = livePlot(byId("rate-plot"), [["all", "blue"], ["rejected", "warn"]], count);
const plotLatency = livePlot(byId("latency-plot"), [["p99", "violet"], ["p50", "good"]], precise);

function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  return fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
}

function showVerdict(text, mood) {
  Object.assign(byId("verdict"), { textContent: text, className: `badge ${mood}` });
}

function showHeadlines({ anyReport, rate, rejectedRate, slowest, ...figures }) {
  say("rate", count(rate));
  say("rate-note", rate ? `${percent(rejectedRate / rate)} rejected` : rate === 0 ? "no results" : "not known now");
  say("latency", slowest ? `${precise(slowest.p99_ms)} ms` : "–");
  say("latency-note", slowest ? `${count(slowest.events)} events an epoch` : "no recent epoch");
  say("lag", count(figures.waiting));
  const lagNote = figures.waiting == null ? "not known while results are held up" : "in the sources, without a result yet";
  say("lag-note", figures.waitingMs ? `the oldest for ${span(figures.waitingMs)}` : lagNote);
  say("checkpoint", anyReport ? `${span(figures.checkpointAgeMs)} ago` : "–");
  say("checkpoint-note", `at epoch ${count(figures.checkpoint)}`);
  if (rate == null) return;
  plotRate(rate, rejectedRate);
  plotLatency(slowest?.p99_ms, slowest?.p50_ms);
}

function nodeRow({ name, shard, zone, ready, status, rates, lag_epochs }, index, nodes) {
  const isFirst = nodes[index - 1]?.shard !== shard;
  const phase = status?.problems.length ? "stalled" : status?.phase.replace("_", " ");
  const health = make("td", phase ?? "unreachable", `badge ${ready ? "good" : status ? "warn" : "bad"}`);
  const engine = status?.engine;
  const numbers = [rates?.events, engine?.done, lag_epochs, engine?.stored].map(count);
  const rest = [...numbers, mebibytes(engine?.unsaved_bytes), span(status?.uptime_ms)];
  const row = make("tr", "", isFirst ? "first" : "");
  row.append(make("td", isFirst ? shard : ""), make("td", zone ? `${name} · ${zone}` : name), health, ...rest.map((text) => make("td", text)));
  return row;
}

const splitCells = ({ before_ledger, inside_ledger, until_published }) =>
  [before_ledger, inside_ledger, until_published].map((it) => make("td", it ? `${count(it.p50_ms)} / ${count(it.p99_ms)}` : "–"));

/** Each triple is followed by those of its brokers that no earlier triple has. */
function brokerRows({ brokers, triples }) {
  const unlisted = new Map(brokers.map((it) => [it.broker, it]));
  const row = (className, cells) => {
    const row = make("tr", "", className);
    row.append(...cells);
    return row;
  };
  const brokerRow = (it) => {
    unlisted.delete(it.broker);
    const health = make("td", it.slow ? `slow: ${it.slow.replace("_", " ")}` : "", it.slow ? "badge bad" : "");
    const probes = [it.round_trip_ms, it.disk_wait_ms].map((ms) => make("td", precise(ms)));
    return row("", [make("td"), make("td", it.broker), health, ...splitCells(it), ...probes]);
  };
  const rows = triples.flatMap((it) => [
    row("first", [make("td", it.brokers.join(", ")), make("td", "all"), make("td"), ...splitCells(it), make("td"), make("td")]),
    ...it.brokers.flatMap((broker) => unlisted.get(broker) ?? []).map(brokerRow),
  ]);
  return [...rows, ...[...unlisted.values()].map(brokerRow)];
}

/** Each bar is [label, value], where a label is text or an element. */
function showBars(id, bars, format, whenEmpty) {
  const longest = Math.max(...bars.map(([, value]) => value));
  const cells = bars.slice(0, MOST_BARS).flatMap(([label, value]) => {
    const bar = make("div", "", "bar");
    bar.style.width = percent(value / longest || 0);
    return [label instanceof Element ? label : make("span", label), bar, make("span", format(value))];
  });
  byId(id).replaceChildren(...(cells.length ? cells : [make("span", whenEmpty, "quiet")]));
}

function hotKeyBar({ table, key, share }) {
  const button = make("button", `${table} ${key}`);
  button.onclick = () => {
    [byId("table").value, byId("key").value] = [table, key];
    lookUp();
  };
  return [button, share];
}

function show(overview, figures) {
  const { nodes, anyReport } = figures;
  const ready = sum(nodes.map((node) => Number(node.ready)));
  const { state, reason } = overview.results;
  const running = overview.healthy && state === "flowing" ? ["Healthy", "good"] : ["Degraded", "warn"];
  const [verdict, mood] = overview.serving && state !== "stopped" ? running : ["Not serving", "bad"];
  byId("verdict").title = reason ?? "";
  showVerdict(`${verdict} · ${ready} of ${nodes.length} ready`, mood);
  if (anyReport) say("subject", `${anyReport.application} · epoch ${count(overview.epoch)}`);
  byId("findings").replaceChildren(...overview.findings.map((finding) => make("li", finding)));
  byId("findings").hidden = overview.findings.length === 0;

  showHeadlines(figures);
  showPanels(overview, figures);
  byId("nodes").replaceChildren(...nodes.map(nodeRow));
  byId("brokers").replaceChildren(...brokerRows(overview.kafka));
  byId("kafka").hidden = overview.kafka.brokers.length === 0;
  showBars("hot-keys", figures.hotKeys.map(hotKeyBar), percent, "No key stands out.");
  const stages = figures.slowest?.stages_ms.map(([stage, ms]) => [STAGE_NAMES[stage], ms]);
  showBars("stages", stages ?? [], (ms) => ms.toFixed(1), "No recent epoch.");
  showBars("rejections", figures.rejections, count, figures.isWhole ? "None." : "Not known while a shard is down.");
  const tables = anyReport?.state_store.tables ?? [];
  for (const choice of [byId("table"), byId("scan-table")]) {
    choice.append(...tables.slice(choice.length).map((table) => make("option", table.name)));
  }
}

/** Numbers keep their text, as JSON.parse would round integers of 64 bits. */
async function getExactly(path) {
  const response = await get(path);
  if (!response.ok) throw new Error((await response.json()).message);
  return JSON.parse(await response.text(), (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value));
}

const cellText = (value) => (typeof value === "string" ? value : JSON.stringify(value));

async function showPage(path, cursor) {
  const line = (tag, texts) => {
    const row = make("tr");
    row.append(...texts.map((text) => make(tag, text)));
    return row;
  };
  byId("next-page").hidden = true;
  try {
    const { epoch, next, rows } = await getExactly(cursor ? `${path}&cursor=${cursor}` : path);
    const lines = rows.map((row) => line("td", Object.values(row).map(cellText)));
    byId("page").replaceChildren(line("th", Object.keys(rows[0] ?? {})), ...lines);
    Object.assign(byId("next-page"), { hidden: !next, onclick: () => showPage(path, next) });
    say("page-note", `${rows.length ? "As" : "No rows, as"} of the start of epoch ${cellText(epoch)}.`);
  } catch (error) {
    byId("page").replaceChildren();
    say("page-note", error.message);
  }
}

/** Commas separate a key's columns. As in the API, %2C is a comma within one, and %25 a percent sign. */
const escapeKey = (key) => key.split(/(,|%2C|%25)/i).map((part, index) => (index % 2 ? part : encodeURIComponent(part))).join("");

async function lookUp() {
  const [table, key] = [encodeURIComponent(byId("table").value), escapeKey(byId("key").value)];
  try {
    const members = Object.entries(await getExactly(`v1/tables/${table}/rows/${key}`));
    byId("row").replaceChildren(...members.flatMap(([name, value]) => [make("dt", name), make("dd", cellText(value))]));
    say("row-note", "");
  } catch (error) {
    byId("row").replaceChildren();
    say("row-note", error.message);
  }
}

function askForToken(refusal) {
  if (sessionStorage.getItem("token")) say("login-note", refusal);
  showVerdict("Locked", "warn");
  [byId("login").hidden, byId("ledger").hidden] = [false, true];
}

async function poll(earlier) {
  let overview;
  try {
    const response = await get("v1/overview");
    if (response.status === 401) return askForToken("That token was refused.");
    if (response.status === 403 && response.headers.has("WWW-Authenticate")) {
      return askForToken(`That token was refused: ${(await response.json()).message}.`);
    }
    if (!response.ok) throw new Error((await response.json()).message);
    overview = await response.json();
  } catch (error) {
    showVerdict(`This node does not answer: ${error.message}`, "bad");
  }
  setTimeout(poll, POLL_MS, overview);
  byId("ledger").classList.toggle("stale", !overview);
  if (!overview) return;
  byId("ledger").hidden = false;
  show(overview, figuresOf(overview, earlier));
}

/** Reading groups waits for the ledger, so it must not hold up the overview of one that is stalled. */
async function pollGroups() {
  if (!byId("groups").hidden) {
    const groups = await get("v1/groups").then((response) => (response.ok ? response.json() : null)).catch(() => null);
    showGroups(groups);
  }
  setTimeout(pollGroups, GROUPS_POLL_MS);
}

byId("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp();
};
byId("scan").onsubmit = (event) => {
  event.preventDefault();
  const query = new URLSearchParams({ order: byId("order").value, limit: PAGE_ROWS });
  showPage(`v1/tables/${encodeURIComponent(byId("scan-table").value)}/rows?prefix=${escapeKey(byId("prefix").value)}&${query}`);
};
byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  byId("login").hidden = true;
  poll();
};
poll().then(pollGroups);
