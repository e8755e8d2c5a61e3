import { get, path } from "./api.js";
import { card, el, empty, figure, form, go, input, link, memory, muted, number, plural } from "./dom.js";
import { explainView } from "./explain.js";
import { live, pagedTable, table } from "./live.js";
import { peer, towards, traffic } from "./rules.js";
import { vmColumns, vmTones } from "./vms.js";

const numeric = (title, value) => ({ title, numeric: true, cell: (row) => number(value(row)) });

export function tenantsPage() {
  const find = form({}, ({ tenant }) => go(path`/tenants/${tenant}`), input("tenant", "Open a tenant by name", { required: true }));
  const columns = [
    { title: "Name", cell: (tenant) => el("strong", {}, link(path`/tenants/${tenant.name}`, tenant.name)) },
    { title: "Id", cell: (tenant) => muted(tenant.id) },
    numeric("VMs", (tenant) => tenant.usage.vms),
    numeric("Groups", (tenant) => tenant.usage.groups),
    numeric("Rules", (tenant) => tenant.usage.rules),
    numeric("CPUs", (tenant) => tenant.usage.cpus),
    { title: "Memory", numeric: true, cell: (tenant) => memory(tenant.usage.memory_mib) },
  ];
  return [el("div", { class: "title" }, el("h1", {}, "Tenants")), card("All tenants", find, pagedTable("/tenants", {}, columns, "There are no tenants yet."))];
}

export function tenantPage(tenant, [tab = "vms", group], query, operator) {
  const route = path`/tenants/${tenant}`;
  const tabs = new Map([
    ["vms", ["VMs", () => vmsView(route, query, operator)]],
    ["groups", ["Groups", () => (group ? groupView(tenant, group, operator) : groupsView(route))]],
    ["explain", ["Explain", () => explainView(tenant, query)]],
  ]);
  return [
    live({ load: () => get(route), draw: summary }),
    el("nav", { class: "tabs", "aria-label": "Tenant" },
      [...tabs].map(([name, [label]]) => el("a", { href: `#${route}/${name}`, "aria-current": name === tab && "page" }, label))),
    tabs.get(tab)?.[1]() ?? empty("There is no such page."),
  ];
}

function summary({ id, name, usage, quota }) {
  const used = (label, key, show = number) => figure(label, show(usage[key]), `of ${show(quota[key])}`);
  return [
    el("div", { class: "title" }, el("h1", {}, name), muted(id)),
    el("dl", { class: "figures card" },
      used("VMs", "vms"), used("Groups", "groups"), used("Rules", "rules"), used("CPUs", "cpus"), used("Memory", "memory_mib", memory)),
  ];
}

function vmsView(route, { state, label }, operator) {
  const filter = form({ class: "fields" }, (values) => go(`${route}/vms?${new URLSearchParams(values)}`),
    el("select", { name: "state", "aria-label": "State", change: () => filter.requestSubmit() },
      el("option", { value: "" }, "any state"),
      Object.keys(vmTones).map((name) => el("option", { selected: name === state }, name))),
    input("label", "Label, as key or key=value", { value: label }));
  const none = state || label ? "No VM matches." : "This tenant has no VMs.";
  return card("VMs", filter, pagedTable(`${route}/vms`, { state, label }, vmColumns(operator), none));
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
  const columns = [
    { title: "Direction", cell: (rule) => rule.direction },
    { title: "Traffic", cell: traffic },
    { title: "Peer", cell: (rule) => [muted(towards(rule)), peer(tenant, rule)] },
    { title: "Id", cell: (rule) => muted(rule.id) },
  ];
  const draw = (group) => card(`Group ${group.name}`, muted([group.description, plural(group.members, "member")].filter(Boolean).join(" · ")),
    group.rules.length > 0 ? table(columns, group.rules) : empty("This group has no rules, so it allows nothing."));
  return [
    live({ load: () => get(route), draw }),
    card("Members", null, pagedTable(`${route}/members`, {}, vmColumns(operator), "This group has no members.")),
  ];
}
