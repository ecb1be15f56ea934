// Small helpers that make elements and format numbers. Text only ever becomes a text node.

export const byId = (id) => document.getElementById(id);
export const say = (id, text) => (byId(id).textContent = text);
export const make = (tag, textContent = "", className = "") =>
  Object.assign(document.createElement(tag), { textContent, className });

const orDash = (format) => (value) => (value == null ? "–" : format(value));
export const count = orDash((value) => Math.round(value).toLocaleString("en"));
export const precise = orDash((value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 }));
export const percent = (share) => `${(share * 100).toFixed(1)}%`;
export const mebibytes = orDash((bytes) => `${precise(bytes / 2 ** 20)} MiB`);
export const span = orDash((ms) => {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"]];
  const [unitMs, unit] = units.find(([unitMs]) => ms >= 2 * unitMs) ?? [1000, "s"];
  return `${Math.floor(ms / unitMs)} ${unit}`;
});
