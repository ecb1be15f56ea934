// Turns what each node says about itself into figures for the whole ledger.
//
// A shard's replicas all do the same work, so each figure takes one replica of each shard. A total that
// would lack some shard is null.

const HELD_UP_MS = 1000;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** The largest, or null if there is none. */
const most = (numbers) => {
  const known = numbers.filter((number) => number != null);
  return known.length ? Math.max(...known) : null;
};

/** Events a second between two reports. A replay is not traffic, and a restart resets the count. */
function ratesOf(now, before) {
  const seconds = (now?.uptime_ms - before?.uptime_ms) / 1000;
  if (now?.phase !== "serving" || before?.phase !== "serving" || seconds <= 0) return null;
  const rate = (count) => Math.max(0, now[count] - before[count]) / seconds;
  const outputs = Object.entries(now.output_records ?? {}).map(([name, records]) => [
    name,
    Math.max(0, records - (before.output_records?.[name] ?? records)) / seconds,
  ]);
  return { events: rate("events"), rejected: rate("rejected_events"), outputs };
}

/** Adds up lists of [name, number], largest first. */
function totals(lists) {
  const all = new Map();
  for (const [name, number] of lists.flat()) all.set(name, (all.get(name) ?? 0) + number);
  return [...all].sort((a, b) => b[1] - a[1]);
}

export function figuresOf(overview, earlier) {
  const before = new Map(earlier?.nodes.map((node) => [node.name, node.status]));
  const nodes = overview.nodes.map((node) => ({ ...node, rates: ratesOf(node.status, before.get(node.name)) }));
  nodes.sort((a, b) => a.shard - b.shard);

  const running = nodes.filter((node) => node.status?.engine);
  const rank = (node) => (node.status.phase === "serving" ? node.status.uptime_ms : 0);
  running.sort((a, b) => rank(a) - rank(b));
  const spokesmen = [...new Map(running.map((node) => [node.shard, node])).values()];
  const reports = spokesmen.map((node) => node.status);
  const isWhole = spokesmen.length === new Set(nodes.map((node) => node.shard)).size;
  const rates = isWhole && spokesmen.every((node) => node.rates) ? spokesmen.map((node) => node.rates) : [];
  const recent = reports.map((status) => status.activity.recent_epochs).filter(Boolean);
  const slowest = recent.toSorted((a, b) => b.p99_ms - a.p99_ms)[0];
  const sources = reports.flatMap((status) => status.sources);
  // Each shard samples whole epochs, so the one that has sampled most knows best.
  const sampler = reports.toSorted((a, b) => b.activity.sampled_events - a.activity.sampled_events)[0];
  // A node counts no event that is in a batch already, or still in its client's socket.
  const isHeldUp = overview.results.state !== "flowing" || reports.some((status) => status.engine.waiting_ms > HELD_UP_MS);
  const queued = isHeldUp ? null : sum(reports.map((status) => status.engine.queued_events));
  const waiting = sources.length ? sum(sources.map((source) => source.lag_events)) || queued : queued;
  const outputRecords = totals(reports.map((status) => Object.entries(status.output_records ?? {})));

  return {
    nodes,
    isWhole,
    anyReport: reports[0],
    rate: rates.length ? sum(rates.map((rate) => rate.events)) : null,
    rejectedRate: rates.length ? sum(rates.map((rate) => rate.rejected)) : null,
    slowest,
    waiting: isWhole ? waiting : null,
    waitingMs: most(sources.map((source) => source.lag_ms)),
    checkpoint: most(reports.map((status) => status.engine.complete)),
    checkpointAgeMs: most(reports.map((status) => status.activity.checkpoint_age_ms)),
    outputRecords: outputRecords.map(([name, records]) => [name, isWhole ? records : null]),
    outputRates: new Map(totals(rates.map((rate) => rate.outputs))),
    timers: reports.filter((status) => status.engine.timers).map(({ shard, engine }) => ({ shard, ...engine.timers })),
    hotKeys: sampler?.activity.hot_keys ?? [],
    rejections: isWhole ? totals(reports.map((status) => Object.entries(status.activity.rejections))) : [],
  };
}
