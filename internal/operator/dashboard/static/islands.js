// The graph of networks, coloured by signed island.

import { createBadge, createElement, createNote, createShape, formatCount, setContent } from "./dom.js";
import { filterRouters } from "./routers.js";

const [width, height, margin] = [520, 500, 48];
const islandColorCount = 6;
const maxLabelledNetworks = 40;
const maxPairEvaluations = 3e7;

let layout = { signature: "", points: new Map() };

// computeLayout is a deterministic force-directed layout. Signed links attract
// more strongly than legacy ones, so that each island forms a cluster.
function computeLayout({ networks, links }) {
  const points = networks.map((_, index) =>
    ({ x: Math.sqrt(index) * Math.cos(2.4 * index), y: Math.sqrt(index) * Math.sin(2.4 * index), forceX: 0, forceY: 0, degree: 0 }));
  const pointsByASN = new Map(networks.map((asn, index) => [asn, points[index]]));
  const edges = links.map(({ asns, signed }) => [...asns.map((asn) => pointsByASN.get(asn)), signed ? 1.2 : 0.3]);
  for (const [first, second] of edges) {
    first.degree++;
    second.degree++;
  }
  const applyForce = (first, second, scale) => {
    const forceX = (first.x - second.x) * scale, forceY = (first.y - second.y) * scale;
    first.forceX += forceX;
    first.forceY += forceY;
    second.forceX -= forceX;
    second.forceY -= forceY;
  };
  const getSquaredDistance = (first, second) => (first.x - second.x) ** 2 + (first.y - second.y) ** 2 + 1e-4;
  const iterationCount = Math.min(200, Math.floor(maxPairEvaluations / points.length ** 2));
  for (let iteration = 0; iteration < iterationCount; iteration++) {
    points.forEach((point, index) => {
      [point.forceX, point.forceY] = [-point.x, -point.y];
      for (let other = 0; other < index; other++) applyForce(point, points[other], 1 / getSquaredDistance(point, points[other]));
    });
    for (const [first, second, weight] of edges) {
      applyForce(first, second, -weight * Math.sqrt(getSquaredDistance(first, second)) / Math.min(first.degree, second.degree));
    }
    const maxStep = 0.1 * Math.sqrt(points.length) * (1 - iteration / iterationCount) ** 2;
    for (const point of points) {
      const scale = Math.min(0.2, maxStep / Math.hypot(point.forceX, point.forceY));
      point.x += point.forceX * scale;
      point.y += point.forceY * scale;
    }
  }
  for (const [axis, size] of [["x", width], ["y", height]]) {
    const values = points.map((point) => point[axis]);
    const [low, high] = [Math.min(...values), Math.max(...values)];
    for (const point of points) point[axis] = margin + (size - 2 * margin) * (high > low ? (point[axis] - low) / (high - low) : 0.5);
  }
  return pointsByASN;
}

export function renderIslands({ topology, islandIndexes }) {
  const { networks, links, islands } = topology;
  if (networks.length === 0) {
    setContent("island-graph");
    return setContent("islands", createNote("No island is shown, because no router answers.", "omission warning"));
  }
  const signature = JSON.stringify([networks, links.map((link) => link.asns), islands]);
  if (signature !== layout.signature) layout = { signature, points: computeLayout(topology) };
  const isLabelled = networks.length <= maxLabelledNetworks;
  const getStyle = (asn) => islandIndexes.has(asn) ? `island-${islandIndexes.get(asn) % islandColorCount}` : "legacy";
  const createLine = ({ asns, signed }) => {
    const [first, second] = asns.map((asn) => layout.points.get(asn));
    return createShape("line", { x1: first.x, y1: first.y, x2: second.x, y2: second.y, class: signed ? getStyle(asns[0]) : "legacy",
      "stroke-width": (signed ? 2.4 : 0.8) * (isLabelled ? 1 : 0.3) });
  };
  const createVertex = (asn) => {
    const { x, y, degree } = layout.points.get(asn);
    const radius = (2 + 0.6 * Math.sqrt(degree)) * (isLabelled ? 3 : 1);
    return createShape("g", {},
      createShape("circle", { cx: x, cy: y, r: radius, class: getStyle(asn), click: () => filterRouters(`AS${asn}`) },
        createShape("title", {}, `AS${asn}`)),
      isLabelled && createShape("text", { x, y: y + radius + 12 }, `AS${asn}`));
  };
  setContent("island-graph", links.filter((link) => !link.signed).map(createLine),
    links.filter((link) => link.signed).map(createLine), networks.map(createVertex));
  setContent("islands", islands.map((asns, index) => createElement("button",
    { class: `badge ${getStyle(asns[0])}`, click: () => filterRouters(`island ${index + 1}`) },
      `Island ${index + 1}: ${formatCount(asns.length, "network")}`)),
  createBadge(`Legacy: ${formatCount(networks.length - islandIndexes.size, "network")}`));
}
