// Fills the page from the report.

const DIRECTIONS = ["inbound", "outbound"];
const byId = (id) => document.getElementById(id);
const optional = (value, format) => (value == null ? "–" : format(value));
const seconds = (s) => duration(s * 1000);

function showVerdict() {
  const outcome = report.passed ? "passed" : report.inconclusive ? "inconclusive" : "failed";
  document.title = `${report.workload}: ${outcome}`;
  byId("workload").textContent = report.workload;
  byId("description").textContent = report.description;
  byId("facts").textContent = [
    report.subject, `${count(report.associations)} associations`,
    `${report.peers} peers (${report.profiles.join(", ")})`, report.steering,
    `${count(report.messages)} messages in ${digits(report.duration_s)} s`, `seed ${report.seed}`,
    report.scale === 1 ? "full scale" : `${report.scale} of full scale`,
  ].join(" · ");
  byId("outcome").textContent = outcome.toUpperCase();
  byId("outcome").className = outcome;
  for (const failure of report.failures) add(byId("findings"), "li", { class: "failure" }, failure);
  for (const note of report.notes) add(byId("findings"), "li", {}, note);
  byId("footer").textContent =
    `Judged from the records of the peers, the application and the arbiter, and ${count(report.capture.packets)} ` +
    `captured packets (${count(report.capture.dropped)} dropped). Red marks a fault, and a dashed line a change of primary.`;
}

function showTiles() {
  const tile = (name, value, remark, broken) => {
    const box = add(byId("tiles"), "div", { class: broken ? "broken" : "" });
    add(box, "span", { class: "quiet" }, name);
    add(box, "b", {}, value);
    add(box, "span", { class: "quiet" }, remark);
  };
  const limited = (name, key, format) => {
    const values = [report[key]].flat(), worst = values.length ? Math.max(...values) : null, limit = report.expect[key];
    tile(name, optional(worst, format), limit == null ? "no limit set" : `limit ${format(limit)}`, worst > limit);
  };
  const spoiled = report.duplicated + report.reordered + report.corrupted;
  limited("Worst stall", "max_stall_ms", duration);
  tile("Messages lost", count(report.lost), `${count(spoiled)} spoiled, ${count(report.restarts)} restarts`,
       report.lost + spoiled > 0);
  tile("ABORTs on the wire", count(report.aborts), `${count(report.inits)} INITs since the load began`,
       report.restarts > 0 && report.expect.restarts === "none");
  limited("Slowest takeover", "takeover_ms", duration);
  limited("Redundant again", "redundant_s", seconds);
  limited("Unprotected with no fault", "unprotected_s", seconds);
  limited("Longest gap", "max_gap_ms", duration);
  limited("p99 wait", "p99_ms", duration);
  tile("CPU a message", `${digits(report.cpu_us_per_message)} µs`, `${count(report.peak_rss_mb)} MB at the peak`);
}

function showPlots() {
  const parent = byId("plots"), perSecond = (counts) => counts.map((n) => n / series.bin_s);
  const each = (label, values, style) =>
    DIRECTIONS.map((color) => ({ name: `${color}${label}`, color, values: values(series[color]), ...style }));
  const paths = (label, counts) =>
    Object.entries(counts).map(([name, values]) => ({
      name: label(name),
      color: name === "a" || name === "b" ? name : "inbound",
      values: perSecond(values),
    }));
  if (report.faults.length || series.records.length) plotRoles(parent);
  plot(parent, {
    title: "Wait, by when the message was due", makeScale: logScale, height: 250, limit: report.expect.max_stall_ms,
    lines: [...each(" median", (s) => s.p50_ms, { faint: true }), ...each(" worst", (s) => s.max_ms),
            ...each(" behind a fault", (s) => s.behind_fault_ms, { dashed: true })],
  });
  const rates = (title, lines) => plot(parent, { title, lines, makeScale: linearScale, height: 160 });
  rates("Messages delivered a second", each("", (s) => perSecond(s.delivered)));
  rates("Packets a second from the peers", paths((side) => `to address ${side.toUpperCase()}`, { a: series.to_address[0], b: series.to_address[1] }));
  rates("Packets a second to the peers", paths((side) => `from machine ${side}`, series.from_machine));
}

// Each row is [name, object], and each column [heading, key, format].
function showTable(title, rows, columns) {
  if (!rows.length) return;
  add(byId("tables"), "h2", {}, title);
  const table = add(byId("tables"), "table"), head = add(table, "tr");
  for (const heading of ["", ...columns.map(([name]) => name)]) add(head, "th", {}, heading);
  for (const [name, figures] of rows) {
    const row = add(table, "tr");
    add(row, "td", {}, name);
    for (const [, key, format] of columns) add(row, "td", {}, optional(figures[key], format));
  }
}

function showTables() {
  showTable("Faults", report.faults.map((fault) => [faultName(fault), fault]), [
    ["struck", "target", (role) => role || "–"], ["at", "at_s", (s) => `${s} s`], ["until", "until_s", (s) => `${s} s`],
    ["takeover", "takeover_ms", duration], ["worst stall", "max_stall_ms", duration],
    ["redundant, from the return", "redundant_s", seconds], ["and from the fault", "unprotected_s", seconds],
  ]);
  const profiles = Object.entries(report.by_profile).flatMap(([name, figures]) =>
    DIRECTIONS.map((direction) => [`${name}, ${direction}`, figures[direction]]));
  const rows = profiles.length > 2 ? [...Object.entries(report.by_direction), ...profiles] : profiles;
  for (const [, figures] of rows) figures.resent = figures.peer_retransmissions + figures.gateway_retransmissions;
  showTable("Messages", rows, [
    ...["delivered", "lost", "duplicated", "reordered", "corrupted"].map((key) => [key, key, count]),
    ["failed, and said so", "failed_with_association", count], ["chunks resent", "resent", count],
    ["p50", "p50_ms", duration], ["p99", "p99_ms", duration], ["p99.9", "p999_ms", duration],
    ["worst", "max_stall_ms", duration],
  ]);
  const parts = { behind_faults: "behind a blocking fault, from its end", not_behind_faults: "from when it was due",
                  generator_lateness: "the load generator's own lateness" };
  const waits = DIRECTIONS.flatMap((direction) =>
    Object.entries(parts).map(([key, name]) => [`${direction}: ${name}`, report.by_direction[direction][key]]));
  showTable("Waits", waits.filter(([, figures]) => figures.messages > 0), [
    ["messages", "messages", count], ["p50", "p50_ms", duration], ["p99", "p99_ms", duration], ["worst", "max_ms", duration],
  ]);
}

showVerdict();
showTiles();
showPlots();
showTables();
