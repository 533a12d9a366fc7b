// Histograms of key ages and view ages.

import { createNote, createShape, formatCount, formatSeconds, setContent } from "./dom.js";
import { formatRouterName } from "./names.js";
import { createKeyOmission } from "./omissions.js";

const [plotLeft, plotWidth, plotHeight, maxBarHeight] = [8, 344, 96, 64];

// createHistogram draws values in [0, maxValue); larger ones go in the last bin.
// Each zone starts at its "start" and ends at the next zone.
function createHistogram(values, { maxValue, binCount, zones, formatTick, noun }) {
  const getX = (value) => plotLeft + plotWidth * value / maxValue;
  const counts = new Array(binCount).fill(0);
  for (const value of values) counts[Math.max(0, Math.min(binCount - 1, Math.floor(binCount * value / maxValue)))]++;
  const binWidth = plotWidth / binCount;
  const backgrounds = zones.flatMap(({ start, style, label }, index) => {
    const [left, right] = [getX(start), getX(zones[index + 1]?.start ?? maxValue)];
    return [
      createShape("rect", { class: `zone ${style}`, x: left, width: right - left, height: plotHeight }),
      createShape("text", { x: (left + right) / 2, y: 13 }, label),
      createShape("text", { x: left, y: plotHeight + 14 }, start === 0 ? "0" : formatTick(start)),
    ];
  });
  const bars = counts.flatMap((count, index) => {
    if (count === 0) return [];
    const center = (index + 0.5) * maxValue / binCount;
    const height = Math.max(2, maxBarHeight * count / Math.max(...counts));
    const { style } = zones.findLast((zone) => center >= zone.start);
    return [
      createShape("rect", { class: style, x: getX(center) - binWidth / 2 + 1, y: plotHeight - height, width: binWidth - 2,
        height, rx: 1.5 },
        createShape("title", {}, formatCount(count, noun))),
      createShape("text", { x: getX(center), y: plotHeight - height - 3 }, count),
    ];
  });
  return createShape("svg", { viewBox: "0 0 360 114", role: "img", "aria-label": `Histogram of ${noun} ages` }, backgrounds, bars);
}

export function renderKeyAges(model) {
  const keys = model.keys.filter((key) => key.lifetimeSeconds > 0);
  if (keys.length === 0) return setContent("key-ages", createNote("No active key is known."), createKeyOmission(model));
  const oldest = keys.reduce((left, right) => right.ageSeconds > left.ageSeconds ? right : left);
  const isUniform = keys.every((key) => Math.abs(key.lifetimeSeconds - oldest.lifetimeSeconds) < 1);
  setContent("key-ages", createHistogram(keys.map((key) => key.ageSeconds / key.lifetimeSeconds), {
    maxValue: 1.2, binCount: 12, noun: "key",
    zones: [{ start: 0, style: "ok", label: "current" }, { start: 0.7, style: "active", label: "due" },
      { start: 1, style: "error", label: "overdue" }],
    formatTick: (fraction) => isUniform ? formatSeconds(fraction * oldest.lifetimeSeconds) : `${Math.round(100 * fraction)}%`,
  }), createNote(`Oldest: ${formatRouterName(oldest.asn, oldest.router)}, ${formatSeconds(oldest.ageSeconds)}`), createKeyOmission(model));
}

export function renderViewAges({ signers }) {
  if (signers.length === 0) return setContent("view-ages", createNote("No signing router is reachable."));
  const getViewAge = ({ status: { view } }) => view.state === "expired" ? Infinity : view.age_seconds;
  const oldest = signers.reduce((left, right) => getViewAge(right) > getViewAge(left) ? right : left);
  const oldestAge = getViewAge(oldest) === Infinity ? "expired" : formatSeconds(getViewAge(oldest));
  setContent("view-ages", createHistogram(signers.map((router) => getViewAge(router) / router.cycle_seconds), {
    maxValue: 2.4, binCount: 12, noun: "view",
    zones: [{ start: 0, style: "ok", label: "fresh" }, { start: 1, style: "active", label: "fresh, refresh missed" },
      { start: 2, style: "error", label: "stale" }],
    formatTick: (cycles) => formatCount(cycles, "cycle"),
  }), createNote(`Oldest: ${formatRouterName(oldest.asn, oldest.name)}, ${oldestAge}`));
}
