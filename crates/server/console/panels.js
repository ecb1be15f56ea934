// The panels for features that a ledger may not use. Each is a table, and is hidden while it has no row.

import { byId, count, make, mebibytes, say } from "./format.js";

const badge = (text, mood) => make("td", text, `badge ${mood}`);

/** Each row is a list of cells, and each cell is text or an element. */
function fill(id, rows) {
  const lines = rows.map((cells) => {
    const line = make("tr");
    line.append(...cells.map((cell) => (cell instanceof Element ? cell : make("td", cell))));
    return line;
  });
  byId(id).querySelector("tbody").replaceChildren(...lines);
}

function showPanel(id, rows) {
  fill(id, rows);
  byId(id).hidden = rows.length === 0;
}

function zoneRow({ name, loss_is_borne, reason }, { nodes, log_servers }) {
  const members = [...nodes, ...log_servers].filter((member) => member.zone === name);
  const ready = members.filter((member) => member.ready).length;
  const outlook = loss_is_borne ? badge("the ledger goes on", "good") : badge(`it stops: ${reason}`, "warn wraps");
  return [name, `${ready} of ${members.length}`, outlook];
}

function logServerRow({ name, zone, ready, status }, { lanes }) {
  const health = ready ? badge("ready", "good") : status ? badge("not ready", "warn") : badge("unreachable", "bad");
  const leads = lanes.filter((lane) => lane.leader === name).length;
  const held = status ? `${leads} of ${status.lanes.length}` : "–";
  return [name, zone ?? "–", health, held, mebibytes(status?.disk_bytes), mebibytes(status?.disk_free_bytes)];
}

export function showPanels(overview, { anyReport, outputRecords, outputRates, timers }) {
  const outputRow = ([name, records]) => [name, count(outputRates.get(name)), count(records)];
  const timerRow = (it) => [it.shard, `${it.has_more ? "at least " : ""}${count(it.pending)}`, `${count(it.overdue_ms)} ms`];
  showPanel("zones", overview.zones.map((zone) => zoneRow(zone, overview)));
  showPanel("log-servers", overview.log_servers.map((server) => logServerRow(server, overview)));
  showPanel("outputs", outputRecords.toSorted(([a], [b]) => a.localeCompare(b)).map(outputRow));
  showPanel("timers", timers.toSorted((a, b) => a.shard - b.shard).map(timerRow));
  showPanel("backups", (anyReport?.backups ?? []).map((it) => [make("td", it.url, "wraps"), count(it.epoch), `${count(it.lag_ms)} ms`]));
  byId("groups").hidden = !overview.nodes.some((node) => node.status?.listener);
}

/** Takes the answer of `/v1/groups`, or null if there was none. */
export function showGroups(answer) {
  const rows = (answer?.groups ?? []).flatMap(({ name, members, topics }) => {
    const lags = Object.entries(topics).map(([topic, { lag }]) => [name, count(members), topic, count(lag)]);
    return lags.length ? lags : [[name, count(members), "–", "–"]];
  });
  fill("groups", rows);
  const unlisted = answer ? answer.total - answer.groups.length : 0;
  if (!answer) say("groups-note", "The groups cannot be read now.");
  else if (unlisted) say("groups-note", `And ${count(unlisted)} more groups.`);
  else say("groups-note", rows.length ? "" : "No consumer has joined a group yet.");
}
