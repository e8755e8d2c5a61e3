import { get, getList, identity, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { byName } from "./dom.js";
import { choice, lines, text, tick, ticks, wrong } from "./fields.js";
import { firstGroups } from "./group-actions.js";
import { change, committing } from "./preview.js";
import { mayEditVM, mayWrite } from "./rights.js";
import { exactSize, parseCount, parseLabels, parseMiB, positive } from "./units.js";

export const vmRoute = (vm) => path`/tenants/${vm.tenant}/vms/${vm.id}`;
export const readVM = (vm) => get(vmRoute(vm));
const namedGroups = ({ groups = [], group_names }) => groups.map((id, i) => [id, group_names[i]]);

// groupChoices offers the groups that a token can put a VM in. Those past the first page must be typed.
async function groupChoices(tenant, vm = {}) {
  if (identity().groups) return { options: namedGroups(identity()) };
  const { items, more } = await firstGroups(tenant);
  return { options: [...new Map([...items.map(({ id, name }) => [id, name]), ...namedGroups(vm)])], more };
}

const groupFields = ({ options, more }, value) => [
  ticks("ticked", "Groups", { options, value, hint: "A VM in no group sends and receives nothing." }),
  more && text("groups", "Other groups", { placeholder: "names, with commas between them", parse: (names) => names.split(/[\s,]+/).filter(Boolean) }),
];

const sizeFields = ({ cpus, memory_mib }) => [
  text("cpus", "CPUs", { value: String(cpus), required: true, half: true, parse: positive(parseCount) }),
  text("memory_mib", "Memory", { value: exactSize(memory_mib), required: true, half: true, parse: positive(parseMiB) }),
];

const newVM = {
  verb: "Create",
  previews: true,
  allowed: mayWrite,
  async load({ tenant, snapshot }) {
    const [images, zones, usual] = await Promise.all([getList("/images"), getList("/zones"), get(path`/tenants/${tenant}/groups/default`)]);
    const choices = await groupChoices(tenant, { groups: [usual.id], group_names: [usual.name] });
    const options = (items) => items.map(({ name }) => name).sort(byName).map((name) => [name]);
    return { tenant, snapshot, choices, usual: identity().groups?.[0] ?? usual.id, images: options(images.items), zones: options(zones.items.filter((zone) => zone.open)) };
  },
  title: ({ snapshot }) => (snapshot ? `New VM from ${snapshot.name}` : "New VM"),
  fields({ snapshot, choices, usual, images, zones }) {
    const hasDisk = ({ image }) => Boolean(snapshot || image);
    return [
      text("name", "Name", { required: true, placeholder: "web-1" }),
      !snapshot && images.length > 0 && choice("image", "Image", { options: [...images, ["", "none"]], value: images[0][0], half: true }),
      text("disk_mib", "Disk", { placeholder: `as in the ${snapshot ? "snapshot" : "image"}`, half: !snapshot, parse: positive(parseMiB), when: hasDisk }),
      sizeFields({ cpus: 1, memory_mib: 1024 }),
      groupFields(choices, [usual]),
      lines("ssh_keys", "SSH public keys", { placeholder: "ssh-ed25519 AAAA…", parse: (keys) => [keys], when: hasDisk }),
      zones.length > 0 && choice("zone", "Zone", { options: [["", "any"], ...zones], half: true, extra: true }),
      text("spread_group", "Spread group", { hint: "Its VMs never share a host.", half: zones.length > 0, extra: true }),
      text("address", "Address", { placeholder: "any", hint: "In one of the tenant's ranges.", extra: true }),
      text("labels", "Labels", { placeholder: "tier=web, env=prod", parse: parseLabels, extra: true }),
      lines("user_data", "User data", { placeholder: "#cloud-config", parse: (_, whole) => whole, when: hasDisk, extra: true }),
    ];
  },
  request: ({ tenant, snapshot }, { ticked = [], groups = [], ...spec }) =>
    change(tenant, [{ create_vm: { ...spec, groups: [...ticked, ...groups], from_snapshot: snapshot?.id } }], { title: `Create VM ${spec.name}` }),
};

export const createVM = defineAction("create-vm", { ...newVM, label: "New VM" });
export const createVMFromSnapshot = defineAction("create-vm-from-snapshot", {
  ...newVM, label: "New VM", allowed: ({ snapshot }) => mayEditVM(snapshot), leadsTo: ({ tenant }) => path`/tenants/${tenant}/vms`,
});

function power(label, { offered, ...more }) {
  const verb = label.toLowerCase();
  return defineAction(`${verb}_vm`, {
    label,
    allowed: (vm) => mayEditVM(vm) && offered(vm),
    title: (vm) => `${label} ${vm.name}`,
    load: readVM,
    request: (vm, { force }) => committing("POST", `${vmRoute(vm)}/${verb}`, { query: { force }, ifMatch: vm.etag }),
    ...more,
  });
}

export const force = () => [tick("force", "Cut the power without asking", { hint: "A guest then loses what it has not yet written." })];

// A guest that has ignored its power button still needs a way to be stopped.
const isOff = (vm) => ["stopped", "crashed"].includes(vm.state) || (vm.state === "failed" && Boolean(vm.stopped));

export const startVM = power("Start", { slot: "power", offered: (vm) => isOff(vm) && !vm.disk_lost && !vm.quarantines?.some((one) => one.suspends), about: () => "It starts with the address and the disk that it had." });
export const stopVM = power("Stop", { slot: "power", offered: (vm) => !isOff(vm), about: () => "It keeps its address and its disk.", fields: force });
export const rebootVM = power("Reboot", { offered: (vm) => !vm.stopped, about: () => "It shuts down, and starts again.", fields: force });

export const update = (vm, patch) =>
  committing("PATCH", vmRoute(vm), { body: patch, ifMatch: vm.etag, tenant: vm.tenant, edits: [{ update_vm: { vm: vm.id, if_match: vm.etag, ...patch } }] });

export const resizeVM = defineAction("resize-vm", {
  label: "Resize",
  allowed: mayEditVM,
  load: readVM,
  title: (vm) => `Resize ${vm.name}`,
  about: (vm) => (vm.stopped ? "It has the new size when it next starts." : "A change of CPUs or memory restarts the VM."),
  fields: (vm) => [sizeFields(vm), vm.disk_mib && text("disk_mib", "Disk", { value: exactSize(vm.disk_mib), required: true, parse: positive(parseMiB), hint: "A disk only grows. That needs no restart." })],
  request(vm, size) {
    const changed = Object.entries(size).filter(([name, value]) => value !== vm[name]);
    return changed.length > 0 ? update(vm, Object.fromEntries(changed)) : wrong("It has that size already.");
  },
});

export const setVMGroups = defineAction("set-vm-groups", {
  label: "Edit groups",
  verb: "Apply",
  previews: true,
  allowed: mayEditVM,
  async load(target) {
    const vm = await readVM(target);
    return { ...vm, choices: await groupChoices(vm.tenant, vm) };
  },
  title: (vm) => `Edit the groups of ${vm.name}`,
  fields: (vm) => groupFields(vm.choices, vm.groups),
  request: (vm, { ticked = [], groups = [] }) => update(vm, { groups: [...ticked, ...groups] }),
});

export const blankDisk = defineAction("reset-disk", {
  label: "Blank disk",
  danger: true,
  allowed: (vm) => mayEditVM(vm) && Boolean(vm.disk_lost),
  load: readVM,
  title: (vm) => `Give ${vm.name} a blank disk`,
  about: () => "It can then be started from its image, with none of its data. To get that back, restore a snapshot instead.",
  request: (vm) => committing("POST", `${vmRoute(vm)}/reset-disk`, { ifMatch: vm.etag }),
});

export const deleteVM = defineAction("delete-vm", {
  label: "Delete",
  danger: true,
  allowed: (vm) => mayEditVM(vm) && !vm.protected,
  load: readVM,
  title: (vm) => `Delete VM ${vm.name}`,
  about: (vm) => `This destroys the VM and its disk for good, and gives up the address ${vm.address}. Its snapshots are kept.`,
  destroys: (vm) => vm.name,
  request: (vm) => committing("DELETE", vmRoute(vm), { ifMatch: vm.etag }),
  leadsTo: (vm) => path`/tenants/${vm.tenant}/vms`,
});
