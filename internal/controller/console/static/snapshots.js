import { get, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, card, el, link, memory, moment, muted } from "./dom.js";
import { text } from "./fields.js";
import { naturally, pagedTable, rowActions } from "./live.js";
import { committing } from "./preview.js";
import { mayEditVM } from "./rights.js";
import { createVMFromSnapshot, vmRoute } from "./vm-actions.js";

const tones = { creating: "warn", ready: "good", failed: "bad", deleting: "" };

export const hasDisk = (vm) => Boolean(vm.image || vm.from_snapshot || vm.disk_mib);

export const takeSnapshot = defineAction("take-snapshot", {
  label: "Take snapshot",
  allowed: (vm) => mayEditVM(vm) && hasDisk(vm),
  title: (vm) => `Take a snapshot of ${vm.name}`,
  about: () => "A guest that runs goes on. The snapshot is its disk as a power cut would leave it.",
  fields: () => [text("name", "Name", { placeholder: "the VM's name, with the time" })],
  request: (vm, { name }) => ({
    method: "POST", route: path`/tenants/${vm.tenant}/snapshots`, body: { vm: vm.id, name },
    title: `Begin a snapshot of ${vm.name}`, done: "The disk is saved only once the snapshot is listed as ready.",
  }),
});

const restore = defineAction("restore-snapshot", {
  label: "Restore",
  danger: true,
  allowed: (snapshot) => mayEditVM(snapshot) && snapshot.state === "ready" && !snapshot.vm_deleted,
  async load({ tenant, id, vm }) {
    const [snapshot, into] = await Promise.all([get(path`/tenants/${tenant}/snapshots/${id}`), get(vmRoute({ tenant, id: vm }))]);
    return { ...snapshot, into };
  },
  title: ({ name, into }) => `Restore ${into.name} from ${name}`,
  about: (snapshot) => `This replaces the VM's disk, so all that was written to it since ${moment(snapshot.created)} is lost. The VM must be stopped.`,
  destroys: ({ into }) => into.name,
  request: ({ id, into }) => committing("POST", `${vmRoute(into)}/restore`, { body: { snapshot: id }, ifMatch: into.etag }),
});

const deleteSnapshot = defineAction("delete-snapshot", {
  label: "Delete",
  danger: true,
  allowed: (snapshot) => mayEditVM(snapshot) && snapshot.state !== "deleting",
  title: (snapshot) => `Delete snapshot ${snapshot.name}`,
  about: (snapshot) => `This destroys the copy of ${snapshot.vm_name}'s disk from ${moment(snapshot.created)} for good. Other snapshots stay whole.`,
  destroys: (snapshot) => snapshot.name,
  request: ({ tenant, id }) => ({ method: "DELETE", route: path`/tenants/${tenant}/snapshots/${id}` }),
});

// snapshotsCard lists a tenant's snapshots, or those of one VM.
export function snapshotsCard(tenant, vm) {
  const columns = [
    { title: "Name", cell: (snapshot) => el("strong", {}, snapshot.name) },
    { title: "State", cell: (snapshot) => [badge(snapshot.state, tones[snapshot.state]), snapshot.scheduled && muted(" scheduled"), snapshot.problem && muted(" ", snapshot.problem)] },
    !vm && { title: "VM", cell: (snapshot) => [link(vmRoute({ tenant, id: snapshot.vm }), snapshot.vm_name), snapshot.vm_deleted && muted(" deleted")] },
    { title: "Taken", cell: (snapshot) => el("time", {}, moment(snapshot.created)) },
    { title: "Disk", numeric: true, cell: (snapshot) => memory(snapshot.size_mib) },
    { title: "Stored", numeric: true, cell: (snapshot) => memory(snapshot.stored_bytes / 2 ** 20) },
    rowActions((snapshot) => [snapshot.state === "ready" && createVMFromSnapshot({ tenant, snapshot }), restore(snapshot), deleteSnapshot(snapshot)]),
  ];
  const none = vm ? "This VM has no snapshots." : "This tenant has no snapshots. They are taken on the page of a VM that has a disk.";
  return card("Snapshots", null, pagedTable(path`/tenants/${tenant}/snapshots`, { ...naturally, vm }, columns, none));
}
