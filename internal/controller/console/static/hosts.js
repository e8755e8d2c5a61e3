import { get, getList, path } from "./api.js";
import { badge, card, duration, el, empty, figure, link, memory, muted, number, plural, put } from "./dom.js";
import { live, pagedTable } from "./live.js";
import { vmColumns } from "./vms.js";

// A lag that healthy hosts stay under, even during an edit of a large group.
const laggingMS = 250;
// Up to this many hosts, the map has room for their names.
const namedUpTo = 60;

const states = {
  held: ["up to date", "good"],
  lagging: ["lagging", "warn"],
  quiet: ["quiet", "warn"],
  unknown: ["unknown", "warn"],
  fenced: ["fenced", "bad"],
  none: ["no lease", "bad"],
  off: ["declared off", ""],
};

const stateOf = (host) => (host.lease === "held" && (host.slow || host.lag_ms >= laggingMS) ? "lagging" : host.lease);
const marksOf = (host) => ["witness", "cordoned", "slow", "revoked", "cloned", "awaited"].filter((mark) => host[mark]);
const byName = new Intl.Collator("en", { numeric: true }).compare;
const groupsOf = (hosts, place) => [...Map.groupBy(hosts, (host) => host[place] ?? `no ${place}`)].sort(([a], [b]) => byName(a, b));

const describe = (host) =>
  [host.name, states[stateOf(host)][0], `lag ${duration(host.lag_ms)}`, plural(host.vms, "VM"), ...marksOf(host)].join(" · ");

// hostMap builds its cells only when hosts come or go. Otherwise an update sets a few classes.
export function hostMap() {
  const racks = el("div");
  const legend = el("div", { class: "legend" });
  const view = el("div", {}, legend, racks);
  let cells = new Map();
  let layout;

  function build(hosts) {
    const named = hosts.length <= namedUpTo;
    cells = new Map(hosts.map((host) => [host.id, el("a", { href: path`#/hosts/${host.id}`, tabindex: !named && "-1" }, named && host.name)]));
    const rack = ([name, members]) => el("div", { class: "rack" },
      el("h3", { title: name }, name),
      el("div", { class: "cells" }, members.sort((a, b) => byName(a.name, b.name)).map((host) => cells.get(host.id))));
    const zoned = hosts.some((host) => host.zone);
    put(racks, groupsOf(hosts, "zone").map(([zone, members]) => [
      zoned && el("h3", { class: "zone" }, zone, " ", muted(plural(members.length, "host"))),
      el("div", { class: named ? "racks named" : "racks" }, groupsOf(members, "rack").map(rack)),
    ]));
  }

  function draw(hosts) {
    if (hosts.length === 0) return empty("No host is enrolled yet.");
    if (layout !== (layout = JSON.stringify(hosts.map((host) => [host.id, host.zone, host.rack])))) build(hosts);
    for (const host of hosts) {
      const cell = cells.get(host.id);
      const look = ["cell", stateOf(host), ...marksOf(host)].join(" ");
      if (cell.className !== look) cell.className = look;
      cell.title = describe(host);
    }
    const counts = Object.groupBy(hosts, stateOf);
    const entry = (look, ...text) => el("span", {}, el("i", { class: `cell ${look}` }), text);
    put(legend,
      Object.entries(states).map(([state, [label]]) => entry(state, el("b", {}, number(counts[state]?.length ?? 0)), label)),
      entry("held witness", "witness"), entry("held cordoned", "cordoned"));
    return view;
  }

  return card("Hosts by rack", null, live({ load: () => getList("/hosts").then(({ items }) => items), draw }));
}

export function hostPage(name) {
  const route = path`/hosts/${name}`;
  const summary = (host) => [
    el("div", { class: "title" },
      el("h1", {}, host.name), badge(...states[stateOf(host)]), marksOf(host).map((mark) => badge(mark)),
      muted([host.zone, host.rack, host.id, `release ${host.release ?? "unknown"}`].filter(Boolean).join(" · "))),
    el("dl", { class: "figures card" },
      figure("Lag", duration(host.lag_ms), host.acked > 0 && `at version ${number(host.acked)}`),
      figure("Last heard", duration(host.heard_ago_ms), "heard_ago_ms" in host && "ago"),
      figure("VMs", number(host.vms)),
      figure("CPUs", number(host.used_cpus), `of ${number(host.cpus)}`),
      figure("Memory", memory(host.used_memory_mib), `of ${memory(host.memory_mib)}`)),
  ];
  const tenant = { title: "Tenant", cell: (vm) => link(path`/tenants/${vm.tenant}`, vm.tenant) };
  return [
    live({ load: () => get(route), draw: summary, everyMS: 1000 }),
    card("VMs", null, pagedTable(`${route}/vms`, {}, [...vmColumns(false), tenant], "This host has no VMs.")),
  ];
}
