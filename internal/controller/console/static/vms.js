import { get, path } from "./api.js";
import { badge, card, chips, code, el, empty, form, go, input, link, memory, moment, muted, plural } from "./dom.js";
import { historyTable } from "./history.js";
import { live, numeric, pagedTable, table } from "./live.js";

const tones = { running: "good", starting: "warn", stopping: "warn", moving: "warn", stopped: "", failed: "bad", crashed: "bad", unreachable: "bad", unknown: "warn" };

export function vmColumns(withHost) {
  const group = (vm) => (id, i) => link(path`/tenants/${vm.tenant}/groups/${id}`, vm.group_names?.[i] ?? id);
  return [
    { title: "Name", cell: (vm) => el("strong", {}, link(path`/tenants/${vm.tenant}/vms/${vm.id}`, vm.name)) },
    { title: "State", cell: (vm) => [badge(vm.state, vm.at_flow_limit ? "warn" : tones[vm.state]), vm.stopped && ["running", "unknown", "unreachable"].includes(vm.state) && [" ", badge("told to stop", "warn")], quarantineBadge(vm.quarantines), vm.reason && muted(" ", vm.reason)] },
    { title: "Address", cell: (vm) => chips(code(vm.address), vm.floating_address && el("span", {}, code(vm.floating_address), muted(" floating"), vm.floating_pending && [" ", badge("pending", "warn")])) },
    { title: "Groups", cell: (vm) => chips(vm.groups.map(group(vm))) },
    { title: "Size", cell: (vm) => `${plural(vm.cpus, "CPU")}, ${memory(vm.memory_mib)}` },
    { title: "Labels", cell: (vm) => chips(Object.entries(vm.labels ?? {}).map(([key, value]) => badge(`${key}=${value}`))) },
    { title: "Zone", cell: (vm) => chips(vm.zone, vm.zone_required && badge("required"), vm.spread_group && badge(`${vm.spread_group}: spread over ${vm.spread_over}`)) },
    withHost && { title: "Host", cell: (vm) => link(path`/hosts/${vm.host}`, vm.host_name) },
  ].filter(Boolean);
}

// splitLabels reads labels as the CLI does: with commas between them, unless that is in the value of a lone one.
const splitLabels = (text) => (/^[^,=]*=[^=]*$/.test(text) ? [text] : text.split(",").map((label) => label.trim()).filter(Boolean));

export function vmsView(route, query, operator) {
  const ask = ({ state, label }) => go(`${route}/vms?${new URLSearchParams([["state", state], ...splitLabels(label).map((one) => ["label", one])])}`);
  const filter = form({ class: "fields" }, ask,
    el("select", { name: "state", "aria-label": "State", change: () => filter.requestSubmit() },
      el("option", { value: "" }, "any state"),
      Object.keys(tones).map((name) => el("option", { selected: name === query.state }, name))),
    input("label", "Labels, such as tier=web, env=prod", { value: [query.label ?? []].flat().join(", ") }));
  const none = query.state || query.label ? "No VM matches." : "This tenant has no VMs.";
  return card("VMs", filter, pagedTable(`${route}/vms`, query, vmColumns(operator), none));
}

export const quarantineBadge = (list) => list && [" ", list[0].pending ? badge("quarantine pending", "warn") : badge("quarantined", "bad")];

export const quarantines = (list) => list && el("ul", { class: "problems" }, list.map(({ by, whole_tenant, since, reason, pending }) =>
  el("li", {}, `The ${by} has quarantined ${whole_tenant ? "the whole tenant" : "this VM"} since ${moment(since)}, ${pending ? "but that is not yet enforced on every host, so packets may still pass" : "so no packet passes"}${reason ? `: ${reason}` : "."}`)));

export function vmView(tenant, name, operator) {
  const draw = (vm) => card(`VM ${vm.name}`, muted(vm.id),
    el("dl", { class: "facts" }, vmColumns(operator).slice(1).map(({ title, cell }) => [el("dt", {}, title), el("dd", {}, cell(vm))])),
    quarantines(vm.quarantines));
  const route = path`/tenants/${tenant}/vms/${name}`;
  return [
    live({ load: () => get(route), draw }),
    card("Dropped packets", muted("since it started"), live({ load: () => get(`${route}/drops`), draw: drops })),
    card("History", null, historyTable(path`/tenants/${tenant}`, { vm: name })),
  ];
}

function drops({ counts, flow_limit }) {
  const columns = [{ title: "Reason", cell: (count) => count.description }, numeric("Sent by it", (count) => count.from), numeric("Sent to it", (count) => count.to)];
  return [
    counts.length > 0 ? table(columns, counts) : empty("Its host has dropped none."),
    el("p", { class: "muted more" }, `A call that the rules refuse counts for the VM that was called. This one has room for ${plural(flow_limit, "connection")}.`),
  ];
}
