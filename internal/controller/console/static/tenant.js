import { get, path } from "./api.js";
import { blocksView } from "./blocks.js";
import { badge, buttons, card, code, el, empty, figure, link, memory, moment, muted, number } from "./dom.js";
import { explainView } from "./explain.js";
import { groupsView, groupView } from "./groups.js";
import { historyView } from "./history.js";
import { listsView, listView } from "./lists.js";
import { live, naturally, numeric, pagedTable } from "./live.js";
import { createTenant, labelTenant, resumeTenant, setDefaultQuotas, setQuotas, suspendTenant } from "./operator-actions.js";
import { quarantineBadge, quarantines, quarantineTenant } from "./quarantine.js";
import { rangesView } from "./ranges.js";
import { isOperator } from "./rights.js";
import { serialView } from "./serial.js";
import { snapshotsCard } from "./snapshots.js";
import { vmsView, vmView } from "./vms.js";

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
  return [el("div", { class: "title" }, el("h1", {}, "Tenants")), card("All tenants", buttons(setDefaultQuotas({}), createTenant({}, "primary")), pagedTable("/tenants", naturally, columns, "There are no tenants yet."))];
}

export function tenantPage(tenant, [tab = "vms", item, part], query, operator) {
  const route = path`/tenants/${tenant}`;
  const tabs = new Map([
    ["vms", ["VMs", () => (part === "console" ? serialView(tenant, item) : item ? vmView(tenant, item, operator) : vmsView(tenant, query, operator))]],
    ["groups", ["Groups", () => (item ? groupView(tenant, item, operator) : groupsView(tenant))]],
    ["address-lists", ["Address lists", () => (item ? listView(tenant, item) : listsView(tenant, query))]],
    ["blocks", ["Blocks", () => blocksView(tenant, query)]],
    ["snapshots", ["Snapshots", () => snapshotsCard(tenant)]],
    ["ranges", ["Ranges", () => rangesView(tenant)]],
    ["floating", ["Floating addresses", () => floatingView(route)]],
    ["history", ["History", () => historyView(route, query)]],
    ["explain", ["Explain", () => explainView(tenant, query)]],
  ]);
  return [
    Object.assign(live({ load: () => get(route), draw: (found) => summary(found, !item) }), { id: "tenant" }),
    el("nav", { class: "tabs", "aria-label": "Tenant" },
      [...tabs].map(([name, [label]]) => el("a", { href: `#${route}/${name}`, "aria-current": name === tab && "page" }, label))),
    tabs.get(tab)?.[1]() ?? empty("There is no such page."),
  ];
}

// summary is brief above one VM or group, where buttons for the whole tenant could be taken for that one's.
function summary(tenant, whole) {
  const { id, name, usage, quota, quarantines: cutOff } = tenant;
  const used = (label, key, show = number) => figure(label, show(usage[key]), `of ${show(quota[key])}`);
  return [
    el("div", { class: "title", "data-writes-refused": Boolean(tenant.suspension) && !isOperator() }, el("h1", {}, name), muted(id),
      whole && Object.entries(tenant.labels ?? {}).map(([key, value]) => badge(`${key}=${value}`)),
      whole && buttons(setQuotas(tenant), labelTenant(tenant), quarantineTenant(tenant), suspendTenant(tenant), resumeTenant(tenant))),
    whole && el("dl", { class: "figures card" },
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
