import { get, path } from "./api.js";
import { badge, buttons, card, duration, el, figure, memory, muted, number } from "./dom.js";
import { live, naturally, pagedTable } from "./live.js";
import { cordonHost, drainHost, uncordonHost } from "./operator-actions.js";
import { tenantColumn, withTenantNames } from "./tenant-names.js";
import { vmColumns } from "./vms.js";

// A lag that healthy hosts stay under, even during an edit of a large group.
const laggingMS = 250;

export const states = {
  held: ["up to date", "good"],
  lagging: ["lagging", "warn"],
  quiet: ["quiet", "warn"],
  unknown: ["unknown", "warn"],
  fenced: ["fenced", "bad"],
  none: ["no lease", "bad"],
  off: ["declared off", ""],
};

// These two take a host, or a set of hosts on the map.
export const stateOf = (host) => (host.lease === "held" && (host.slow || host.lagging || host.lag_ms >= laggingMS) ? "lagging" : host.lease);
export const marksOf = (host) => ["witness", "cordoned", "maintenance", "slow", "revoked", "cloned", "awaited"].filter((mark) => host[mark]);

export function hostPage(name) {
  const route = path`/hosts/${name}`;
  const summary = (host) => [
    el("div", { class: "title" },
      el("h1", {}, host.name), badge(...states[stateOf(host)]), marksOf(host).map((mark) => badge(mark)),
      muted([host.zone, host.rack, host.id, `release ${host.release ?? "unknown"}`].filter(Boolean).join(" · ")),
      buttons(cordonHost(host), uncordonHost(host), drainHost(host))),
    el("dl", { class: "figures card" },
      figure("Lag", duration(host.lag_ms), host.acked > 0 && `at version ${number(host.acked)}`),
      figure("Last heard", duration(host.heard_ago_ms), "heard_ago_ms" in host && "ago"),
      figure("VMs", number(host.vms)),
      figure("CPUs", number(host.used_cpus), `of ${number(host.cpus)}`),
      figure("Memory", memory(host.used_memory_mib), `of ${memory(host.memory_mib)}`)),
  ];
  return [
    live({ load: () => get(route), draw: summary, everyMS: 1000 }),
    card("VMs", null, pagedTable(`${route}/vms`, naturally, vmColumns(false).toSpliced(1, 0, tenantColumn), "This host has no VMs.", { complete: withTenantNames })),
  ];
}
