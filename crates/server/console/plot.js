// A live plot of the last two minutes.

const KEPT_SECONDS = 120;
const LEAST_SECONDS = 20;
const LEAST_TOP = 5;
const HEIGHT = 190;

const now = () => Date.now() / 1000;
const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();

/** Draws `lines`, each [label, colour], into `element`. Returns a function that adds their next values. */
export function livePlot(element, lines, format) {
  const data = [[], ...lines.map(() => [])];
  const axis = { stroke: colour("quiet"), grid: { stroke: colour("line"), width: 1 }, ticks: { show: false } };
  const clock = (time) => new Date(time * 1000).toLocaleTimeString("en-GB");
  const latest = (index, show) => (_, value, __, hovered) => {
    const shown = hovered == null ? data[index].at(-1) : value;
    return shown == null ? "–" : show(shown);
  };
  const series = lines.map(([label, name], index) => ({
    label,
    stroke: colour(name),
    fill: `${colour(name)}1c`,
    width: 2,
    points: { show: false },
    value: latest(index + 1, format),
  }));
  const options = {
    width: element.clientWidth,
    height: HEIGHT,
    cursor: { y: false, drag: { x: false } },
    scales: {
      x: { range: (_, first) => [Math.min(first ?? now(), now() - LEAST_SECONDS), now()] },
      y: { range: (_, __, highest) => [0, Math.max(highest * 1.2, LEAST_TOP)] },
    },
    axes: [
      { ...axis, size: 26, space: 100, values: (_, ticks) => ticks.map(clock) },
      { ...axis, size: 62, values: (_, ticks) => ticks.map(format) },
    ],
    series: [{ label: "at", value: latest(0, clock) }, ...series],
  };
  const plot = new uPlot(options, data, element);
  new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height: HEIGHT })).observe(element);

  return (...values) => {
    [now(), ...values].forEach((value, index) => data[index].push(value ?? null));
    while (data[0][0] < now() - KEPT_SECONDS) data.forEach((column) => column.shift());
    plot.setData(data);
  };
}
