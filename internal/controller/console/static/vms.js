import { path } from "./api.js";
import { badge, code, el, link, memory, muted, plural } from "./dom.js";

export const vmTones = { running: "good", starting: "warn", stopping: "warn", stopped: "", failed: "bad", crashed: "bad", unreachable: "bad" };

const chips = (items) => el("div", { class: "chips" }, items);

export function vmColumns(withHost) {
  const group = (vm) => (id, i) => link(path`/tenants/${vm.tenant}/groups/${id}`, vm.group_names?.[i] ?? id);
  return [
    { title: "Name", cell: (vm) => el("strong", { title: vm.id }, vm.name) },
    { title: "State", cell: (vm) => [badge(vm.state, vmTones[vm.state]), vm.reason && muted(" ", vm.reason)] },
    { title: "Address", cell: (vm) => code(vm.address) },
    { title: "Groups", cell: (vm) => chips(vm.groups.map(group(vm))) },
    { title: "Size", cell: (vm) => `${plural(vm.cpus, "CPU")}, ${memory(vm.memory_mib)}` },
    { title: "Labels", cell: (vm) => chips(Object.entries(vm.labels ?? {}).map(([key, value]) => badge(`${key}=${value}`))) },
    withHost && { title: "Host", cell: (vm) => link(path`/hosts/${vm.host}`, vm.host_name) },
  ].filter(Boolean);
}
