import { get, identity, path } from "./api.js";
import { badge, buttons, card, chips, code, el, empty, form, go, input, link, memory, muted, plural } from "./dom.js";
import { flowsCard } from "./flows.js";
import { getOrRecall, historyTable, whileThere } from "./history.js";
import { live, liveWhileRunning, naturally, numeric, pagedTable, rowActions, table } from "./live.js";
import { quarantineBadge, quarantines, quarantineVM } from "./quarantine.js";
import { mayEditVM } from "./rights.js";
import { protectVM, recoverVM, lifeNote, safeguardFacts, setBackups, setLife, unprotectVM } from "./safeguards.js";
import { hasDisk, snapshotsCard, takeSnapshot } from "./snapshots.js";
import { splitLabels } from "./units.js";
import { blankDisk, createVM, deleteVM, rebootVM, resizeVM, setVMGroups, startVM, stopVM } from "./vm-actions.js";

const tones = { running: "good", starting: "warn", stopping: "warn", moving: "warn", paused: "warn", stopped: "", failed: "bad", crashed: "bad", unreachable: "bad", unknown: "warn" };

export function vmColumns(withHost) {
  const group = (vm) => (id, i) => link(path`/tenants/${vm.tenant}/groups/${id}`, vm.group_names?.[i] ?? id);
  return [
    { title: "Name", cell: (vm) => [el("strong", {}, link(path`/tenants/${vm.tenant}/vms/${vm.id}`, vm.name)), lifeNote(vm)] },
    { title: "State", cell: (vm) => [badge(vm.state, vm.at_flow_limit ? "warn" : tones[vm.state]), vm.stopped && ["running", "unknown", "unreachable"].includes(vm.state) && [" ", badge("told to stop", "warn")], vm.rescue && [" ", badge("in rescue", "warn")], quarantineBadge(vm.quarantines), vm.reason && muted(" ", vm.reason)] },
    { title: "Address", cell: (vm) => chips(code(vm.address), vm.floating_address && el("span", {}, code(vm.floating_address), muted(" floating"), vm.floating_pending && [" ", badge("pending", "warn")])) },
    { title: "Groups", cell: (vm) => chips(vm.groups.map(group(vm))) },
    { title: "Size", cell: (vm) => `${plural(vm.cpus, "CPU")}, ${memory(vm.memory_mib)}` },
    { title: "Labels", cell: (vm) => chips(Object.entries(vm.labels ?? {}).map(([key, value]) => badge(`${key}=${value}`))) },
    { title: "Zone", cell: (vm) => chips(vm.zone, vm.zone_required && badge("required"), vm.spread_group && badge(`${vm.spread_group}: spread over ${vm.spread_over}`)) },
    withHost && { title: "Host", cell: (vm) => link(path`/hosts/${vm.host}`, vm.host_name) },
  ].filter(Boolean);
}

export function vmsView(tenant, query, operator) {
  const route = path`/tenants/${tenant}`;
  const ask = ({ state, label }) => go(`${route}/vms?${new URLSearchParams([["state", state], ...splitLabels(label).map((one) => ["label", one])])}`);
  const filter = form({ class: "fields" }, ask,
    el("select", { name: "state", "aria-label": "State", change: () => filter.requestSubmit() },
      el("option", { value: "" }, "any state"),
      Object.keys(tones).map((name) => el("option", { selected: name === query.state }, name))),
    input("label", "Labels", { placeholder: "Labels, as tier=web, env", value: [query.label ?? []].flat().join(", ") }));
  const none = query.state || query.label ? "No VM matches." : "This tenant has no VMs.";
  const columns = [...vmColumns(operator), rowActions((vm) => [startVM(vm), stopVM(vm)])];
  return card("VMs", buttons(filter, createVM({ tenant }, "primary")), pagedTable(`${route}/vms`, { ...naturally, ...query }, columns, none));
}

const diskFact = { title: "Disk", cell: (vm) => [vm.disk_mib && `${memory(vm.disk_mib)} `, muted(vm.image ? `from the image ${vm.image}` : vm.from_snapshot && "from a snapshot")] };

export function vmView(tenant, name, operator) {
  const route = path`/tenants/${tenant}/vms/${name}`;
  const snapshots = Object.assign(snapshotsCard(tenant, name), { hidden: true });
  const draw = (vm) => {
    snapshots.hidden = !hasDisk(vm);
    const facts = [...vmColumns(operator).slice(1), diskFact, ...safeguardFacts].map(({ title, cell }) => [el("dt", {}, title), el("dd", {}, cell(vm))]);
    return card([`VM ${vm.name} `, muted(vm.id)],
      buttons(mayEditVM(vm) && el("a", { class: "button", href: `#${route}/console` }, "Console"),
        [startVM, recoverVM, blankDisk, stopVM, rebootVM, resizeVM, setVMGroups, takeSnapshot, setBackups, setLife, protectVM, unprotectVM, quarantineVM, deleteVM].map((button) => button(vm))),
      el("dl", { class: "facts" }, facts.filter(([, value]) => value.textContent)),
      quarantines(vm.quarantines));
  };
  return [
    live({ load: () => getOrRecall(tenant, "vm", name), draw }),
    snapshots,
    !identity().allow && whileThere(flowsCard(tenant, name)),
    (identity().allow?.includes("policy") ?? true) && whileThere(card("Dropped packets", muted("since it started"), liveWhileRunning({ load: () => get(`${route}/drops`), draw: drops }))),
    !identity().allow && card("History", null, historyTable(path`/tenants/${tenant}`, { vm: name })),
  ];
}

function drops({ counts, refused_names, flow_limit }) {
  const columns = [{ title: "Reason", cell: (count) => count.description }, numeric("Sent by it", (count) => count.from), numeric("Sent to it", (count) => count.to)];
  return [
    counts.length > 0 ? table(columns, counts) : empty("Its host has dropped none."),
    refused_names.length > 0 && table([{ title: "Refused DNS name", cell: ({ name }) => code(name) }, numeric("Queries", ({ queries }) => queries)], refused_names),
    el("p", { class: "muted more" }, `A call that the rules refuse counts for the VM that was called. This one has room for ${plural(flow_limit, "connection")}.`),
  ];
}
