// Plots over the run's time, as SVG. They share one axis, the marks of faults and takeovers, and one cursor.
"use strict";

const { report, series } = JSON.parse(document.getElementById("data").textContent);
const WIDTH = 1080, LEFT = 62, RIGHT = 8;
const SPAN_S = series.inbound.delivered.length * series.bin_s;
const MOST_LABELLED_FAULTS = 12;
const cursors = [];

function add(parent, tag, attributes = {}, text = "") {
  const inSvg = tag === "svg" || parent instanceof SVGElement;
  const node = inSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  return parent.appendChild(node);
}

const count = (n) => Math.round(n).toLocaleString("en");
const digits = (n) => String(Number(n.toPrecision(3)));
const duration = (ms) => (ms >= 1000 ? `${digits(ms / 1000)} s` : `${digits(ms)} ms`);
const x = (s) => LEFT + (Math.min(Math.max(s, 0), SPAN_S) / SPAN_S) * (WIDTH - LEFT - RIGHT);
const faultName = (fault) => [fault.do, fault.host].filter(Boolean).join(" ");

function roundTicks(top, about) {
  const power = 10 ** Math.floor(Math.log10(top / about));
  const step = [1, 2, 5, 10].map((n) => n * power).find((candidate) => top / candidate <= about);
  return Array.from({ length: Math.ceil(top / step) + 1 }, (_, index) => index * step);
}

function linearScale(values) {
  const ticks = roundTicks(Math.max(4, ...values), 4);
  return { ticks, share: (value) => value / ticks.at(-1), format: count };
}

function logScale(values) {
  const low = Math.floor(Math.log10(Math.max(0.01, Math.min(1, ...values))));
  const high = Math.ceil(Math.log10(Math.max(10, ...values) * 1.01));
  const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  return { ticks, share: (value) => Math.max(0, (Math.log10(value) - low) / (high - low)), format: duration };
}

function markEvents(svg, top, bottom) {
  const upright = (s, kind) => add(svg, "line", { class: kind, x1: x(s), x2: x(s), y1: top, y2: bottom });
  for (const fault of report.faults) {
    const until = fault.until_s ?? SPAN_S;
    add(svg, "rect", { class: "fault", x: x(fault.at_s), width: x(until) - x(fault.at_s), y: top, height: bottom - top });
    if (report.faults.length <= MOST_LABELLED_FAULTS) upright(fault.at_s, "strike");
  }
  if (report.faults.length > MOST_LABELLED_FAULTS) return;
  series.records.forEach((record, index) => {
    if (index > 0 && record.primary !== series.records[index - 1].primary) upright(record.at_s, "takeover");
  });
}

// The record's roles for each machine, with the faults named above them.
function plotRoles(parent) {
  const top = 32, row = 22, rows = series.records.length ? ["a", "b"] : [];
  const svg = add(parent, "svg", { viewBox: `0 0 ${WIDTH} ${top + rows.length * row + 4}` });
  if (report.faults.length <= MOST_LABELLED_FAULTS) {
    report.faults.forEach((fault, index) =>
      add(svg, "text", { class: "alarm", x: x(fault.at_s) + 4, y: index % 2 ? 26 : 12 }, faultName(fault)));
  }
  rows.forEach((machine, index) => {
    const y = top + index * row;
    const roleIn = (record) => ["primary", "standby"].find((role) => record[role] === machine);
    const changes = series.records.filter((record, at, all) => at === 0 || roleIn(record) !== roleIn(all[at - 1]));
    add(svg, "text", { x: LEFT - 6, y: y + 13, "text-anchor": "end" }, `machine ${machine}`);
    changes.forEach((record, at) => {
      const role = roleIn(record), from = x(record.at_s), width = x(changes[at + 1]?.at_s ?? SPAN_S) - from;
      if (!role) return;
      const opacity = role === "primary" ? 1 : 0.25;
      add(svg, "rect", { x: from, y, width, height: row - 4, rx: 3, fill: `var(--${machine})`, opacity });
      if (width > 60) add(svg, "text", { class: role, x: from + 7, y: y + 13 }, role);
    });
  });
  markEvents(svg, 0, top + rows.length * row + 4);
}

function pathOf(values, y) {
  const step = (value, bin) =>
    `${values[bin - 1] == null ? "M" : "L"}${x((bin + 0.5) * series.bin_s).toFixed(1)} ${y(value).toFixed(1)}h0`;
  return values.map((value, bin) => (value == null ? "" : step(value, bin))).join("");
}

// Each line is {name, color, values, faint, dashed}, with one value or null for each bin.
function plot(parent, { title, lines, makeScale, height, limit }) {
  lines = lines.filter((line) => line.values.some((value) => value));
  const scale = makeScale([...lines.flatMap((line) => line.values), limit].filter((value) => value != null));
  const top = 8, bottom = height - 22, y = (value) => bottom - scale.share(value) * (bottom - top);
  const heading = add(parent, "div", { class: "heading" });
  add(heading, "h2", {}, title);
  const legend = add(heading, "div");
  const svg = add(parent, "svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": title });
  const level = (value, kind) => add(svg, "line", { class: kind, x1: LEFT, x2: x(SPAN_S), y1: y(value), y2: y(value) });
  for (const tick of scale.ticks) {
    level(tick, "grid");
    add(svg, "text", { x: LEFT - 6, y: y(tick) + 4, "text-anchor": "end" }, scale.format(tick));
  }
  for (const tick of roundTicks(SPAN_S, 12).filter((s) => x(s) < WIDTH - 20)) {
    add(svg, "text", { x: x(tick), y: height - 6, "text-anchor": "middle" }, `${digits(tick)} s`);
  }
  markEvents(svg, top, bottom);
  if (limit) {
    level(limit, "limit");
    add(svg, "text", { class: "alarm", x: x(SPAN_S), y: y(limit) + 13, "text-anchor": "end" }, `limit ${duration(limit)}`);
  }
  const readouts = lines.map(({ name, color, values, faint, dashed }) => {
    const opacity = faint ? 0.4 : 1, stroke = `var(--${color})`;
    add(svg, "path", { class: "line", d: pathOf(values, y), stroke, opacity, "stroke-dasharray": dashed ? "2 4" : "" });
    const key = add(legend, "span", { class: "key" });
    add(key, "i", { style: `background: ${stroke}; opacity: ${dashed ? 0.7 : opacity}` });
    const label = add(key, "span", {}, name);
    return (bin) => (label.textContent = values[bin] == null ? name : `${name} ${scale.format(values[bin])}`);
  });
  followPointer(svg, add(svg, "line", { class: "cursor", x1: -1, x2: -1, y1: top, y2: bottom }), readouts);
}

function followPointer(svg, cursor, readouts) {
  cursors.push((bin) => {
    for (const end of ["x1", "x2"]) cursor.setAttribute(end, bin < 0 ? -1 : x((bin + 0.5) * series.bin_s));
    for (const show of readouts) show(bin);
  });
  const moveTo = (bin) => cursors.forEach((move) => move(bin));
  svg.onpointerleave = () => moveTo(-1);
  svg.onpointermove = (event) => {
    const box = svg.getBoundingClientRect();
    const share = (((event.clientX - box.left) / box.width) * WIDTH - LEFT) / (WIDTH - LEFT - RIGHT);
    moveTo(Math.floor((share * SPAN_S) / series.bin_s));
  };
}
