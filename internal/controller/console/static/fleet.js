import { controllerTime, get, path } from "./api.js";
import { latencyChart } from "./chart.js";
import { badge, card, duration, el, empty, figure, link, muted, number, plural } from "./dom.js";
import { hostMap } from "./hostmap.js";
import { live, naturally, numeric, pagedTable, table } from "./live.js";
import { holders, progressBar } from "./rollout.js";
import { tenantColumn } from "./tenant-names.js";
import { vmColumns } from "./vms.js";

const rolloutsShown = 4;

export function fleetPage() {
  // Two panels show parts of one status, so they share a request that is under way.
  let asked;
  const status = () => (asked ??= get("/status").finally(() => (asked = undefined)));
  const latency = async () => ({ ...(await get("/latency")), now: controllerTime() });
  const key = el("span", { class: "legend" }, el("span", { class: "p99" }, "p99"), el("span", { class: "p50" }, "p50"));
  return [
    live({ load: status, draw: summary, everyMS: 1000 }),
    el("div", { class: "columns" },
      card("Time to enforced", key, live({ load: latency, draw: latencyChart, everyMS: 1000 })),
      card("Rollouts in flight", muted("oldest first"), live({ load: status, draw: rollouts, everyMS: 1000 }))),
    hostMap(),
    failedVMs(),
  ];
}

function failedVMs() {
  const columns = vmColumns(true).filter(({ title }) => ["Name", "State", "Host"].includes(title));
  return card("Crashed and failed VMs", null, pagedTable("/failed-vms", naturally, [...columns, tenantColumn], "No VM has crashed or failed."));
}

function summary(status) {
  const hosts = Object.values(status.hosts).reduce((sum, n) => sum + n, 0);
  const leader = status.controllers.find((controller) => controller.leader);
  const answering = status.controllers.filter((controller) => !controller.unreachable);
  const releases = (counts, noun) => Object.entries(counts).map(([release, n]) => `${plural(n, noun)} on ${release === "unknown" ? "an unknown release" : release}`);
  const controllerReleases = {};
  for (const { release = "unknown" } of status.controllers) controllerReleases[release] = (controllerReleases[release] ?? 0) + 1;
  // Slow rollouts have a panel of their own.
  const problems = status.problems.filter((problem) => !status.rollouts.some(({ version }) => problem.startsWith(`version ${version} `))).concat(status.warnings ?? []);
  return [
    el("div", { class: "title" },
      el("h1", {}, "Fleet"),
      status.healthy ? badge("Healthy", "good") : badge(status.quorum ? "Needs attention" : "No quorum", status.quorum ? "warn" : "bad"),
      muted([`version ${number(status.version)}`, ...releases(controllerReleases, "controller"), ...releases(status.host_releases, "host")].join(" · "))),
    el("dl", { class: "figures card" },
      status.withheld ? figure("Hosts and VMs", "unknown", "without a quorum") : [
        figure("Hosts renewing", number(status.hosts.held ?? 0), `of ${number(hosts)}`),
        figure("VMs", number(status.vms), `in ${plural(status.tenants, "tenant")}`),
        figure("Changes pending", number(status.pending), "not yet enforced"),
        figure("Free addresses", number(status.addresses.free), `${number(status.addresses.waiting)} waiting for reuse`),
      ],
      figure("Controllers answering", number(answering.length), `of ${status.controllers.length}, ${leader ? `${leader.name} leads` : "no leader known"}`)),
    problems.length > 0 && el("ul", { class: "problems" }, problems.map((problem) => el("li", {}, problem))),
    status.zones && zones(status),
  ];
}

function zones(status) {
  const controllers = (zone) => status.controllers.filter((controller) => (controller.zone ?? "") === zone.name).map(({ name }) => name).join(", ");
  return card("Zones", null, table([
    { title: "Zone", cell: (zone) => zone.name || muted("no zone") },
    { title: "Controllers", cell: controllers },
    numeric("Voters", (zone) => zone.voters),
    numeric("Witnesses", (zone) => zone.witnesses),
    numeric("Hosts", (zone) => zone.hosts),
    numeric("Renewing", (zone) => zone.leased),
    numeric("VMs", (zone) => zone.vms),
  ], status.zones));
}

function rollouts(status) {
  if (!status.quorum) return empty("Unknown without a quorum.");
  if (status.rollouts.length === 0) return empty("Every change is enforced.");
  const shown = status.rollouts.slice(0, rolloutsShown);
  const others = status.pending - shown.reduce((sum, rollout) => sum + rollout.pending, 0);
  return [
    el("ol", { class: "rollouts" }, shown.map(rollout)),
    others > 0 && el("p", { class: "muted more" }, `and ${plural(others, "change")} of other tenants`),
  ];
}

function rollout({ tenant, name, version, age_ms, pending, progress }) {
  return el("li", {},
    el("div", { class: "spread" },
      el("span", {},
        el("strong", {}, tenant ? link(path`/tenants/${tenant}`, name || tenant) : name), " ",
        muted(`version ${number(version)} · ${number(pending)} pending`)),
      el("span", {}, `${number(progress.done)} of ${plural(progress.hosts, "host")} · ${duration(age_ms)}`)),
    progressBar(progress), holders(progress));
}
