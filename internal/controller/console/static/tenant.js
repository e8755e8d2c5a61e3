import { get, path } from "./api.js";
import { badge, card, chips, code, el, empty, figure, link, memory, moment, muted, number, plural } from "./dom.js";
import { explainView } from "./explain.js";
import { historyTable, historyView } from "./history.js";
import { live, numeric, pagedTable, table } from "./live.js";
import { peer, towards, traffic } from "./rules.js";
import { quarantineBadge, quarantines, vmColumns, vmsView, vmView } from "./vms.js";

export function tenantsPage() {
  const columns = [
    { title: "Name", cell: (tenant) => [el("strong", {}, link(path`/tenants/${tenant.name}`, tenant.name)), quarantineBadge(tenant.quarantines)] },
    { title: "Id", cell: (tenant) => muted(tenant.id) },
    numeric("VMs", (tenant) => tenant.usage.vms),
    numeric("Groups", (tenant) => tenant.usage.groups),
    numeric("Rules", (tenant) => tenant.usage.rules),
    numeric("CPUs", (tenant) => tenant.usage.cpus),
    { title: "Memory", numeric: true, cell: (tenant) => memory(tenant.usage.memory_mib) },
  ];
  return [el("div", { class: "title" }, el("h1", {}, "Tenants")), card("All tenants", null, pagedTable("/tenants", {}, columns, "There are no tenants yet."))];
}

export function tenantPage(tenant, [tab = "vms", item], query, operator) {
  const route = path`/tenants/${tenant}`;
  const tabs = new Map([
    ["vms", ["VMs", () => (item ? vmView(tenant, item, operator) : vmsView(route, query, operator))]],
    ["groups", ["Groups", () => (item ? groupView(tenant, item, operator) : groupsView(route))]],
    ["floating", ["Floating addresses", () => floatingView(route)]],
    ["history", ["History", () => historyView(route, query)]],
    ["explain", ["Explain", () => explainView(tenant, query)]],
  ]);
  return [
    live({ load: () => get(route), draw: summary }),
    el("nav", { class: "tabs", "aria-label": "Tenant" },
      [...tabs].map(([name, [label]]) => el("a", { href: `#${route}/${name}`, "aria-current": name === tab && "page" }, label))),
    tabs.get(tab)?.[1]() ?? empty("There is no such page."),
  ];
}

function summary({ id, name, usage, quota, quarantines: cutOff }) {
  const used = (label, key, show = number) => figure(label, show(usage[key]), `of ${show(quota[key])}`);
  return [
    el("div", { class: "title" }, el("h1", {}, name), muted(id)),
    el("dl", { class: "figures card" },
      used("VMs", "vms"), used("Groups", "groups"), used("Rules", "rules"), used("CPUs", "cpus"), used("Memory", "memory_mib", memory),
      used("Floating addresses", "floating_addresses")),
    quarantines(cutOff),
  ];
}

function floatingView(route) {
  const columns = [
    { title: "Address", cell: (floating) => code(floating.address) },
    { title: "VM", cell: (floating) => [floating.vm ? link(route + path`/vms/${floating.vm}`, floating.vm_name) : muted("detached"), floating.pending && [" ", badge("pending", "warn")]] },
    { title: "Pool", cell: (floating) => code(floating.pool) },
    { title: "Taken", cell: (floating) => moment(floating.taken) },
  ];
  return card("Floating addresses", null, pagedTable(`${route}/floating-addresses`, {}, columns, "This tenant has no floating addresses."));
}

function groupsView(route) {
  const rules = (direction) => (group) => group.rules.filter((rule) => rule.direction === direction).length;
  const columns = [
    { title: "Name", cell: (group) => el("strong", {}, link(route + path`/groups/${group.id}`, group.name)) },
    { title: "Description", cell: (group) => muted(group.description) },
    numeric("Members", (group) => group.members),
    numeric("Ingress rules", rules("ingress")),
    numeric("Egress rules", rules("egress")),
  ];
  return card("Groups", null, pagedTable(`${route}/groups`, {}, columns, "This tenant has no groups."));
}

function groupView(tenant, name, operator) {
  const route = path`/tenants/${tenant}/groups/${name}`;
  const columns = (sets) => [
    { title: "Direction", cell: (rule) => rule.direction },
    { title: "Traffic", cell: traffic },
    { title: "Peer", cell: (rule) => [muted(towards(rule)), peer(tenant, rule)] },
    { title: "Description", cell: (rule) => rule.description && muted(rule.description) },
    { title: "Id", cell: (rule) => muted(rule.id) },
    sets && { title: "Rule sets", cell: (rule) => chips(sets.filter((set) => set.rules.includes(rule.id)).map((set) => badge(set.id))) },
  ].filter(Boolean);
  const draw = (group) => card(`Group ${group.name}`, muted([group.description, plural(group.members, "member")].filter(Boolean).join(" · ")),
    group.rules.length > 0 ? table(columns(group.rule_sets), group.rules) : empty("This group has no rules, so it allows nothing."));
  return [
    live({ load: () => get(route), draw }),
    card("Members", null, pagedTable(`${route}/members`, {}, vmColumns(operator), "This group has no members.")),
    card("History", null, historyTable(path`/tenants/${tenant}`, { group: name })),
  ];
}
