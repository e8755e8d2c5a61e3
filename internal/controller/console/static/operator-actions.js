import { get, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { memory, number, plural } from "./dom.js";
import { choice, nameToConfirm, text, tick, wrong } from "./fields.js";
import { change, committing } from "./preview.js";
import { ending, reason } from "./quarantine.js";
import { mayOperate } from "./rights.js";
import { exactSize, parseCount, parseLabels, parseMiB, splitLabels } from "./units.js";
import { force } from "./vm-actions.js";

const quotas = {
  vms: "VMs", cpus: "CPUs", memory_mib: "Memory", disk_mib: "Disks", snapshots: "Snapshots", snapshot_mib: "Snapshot data",
  floating_addresses: "Floating addresses", blocks: "Blocks", groups: "Groups", rules: "Rules", address_lists: "Address lists", list_entries: "Entries of address lists",
  dns_names: "DNS names in rules", ranges: "Ranges",
  rules_per_group: "Rules of a group, each way", members_per_group: "Members of a group", groups_per_vm: "Groups of a VM", text_mib: "Labels, keys and user data",
};
const usualQuotas = 4;

const quotaFields = ({ quota, usage = {} }) => Object.entries(quotas).map(([name, label], i) => {
  const [parse, exact, rounded] = name.endsWith("_mib") ? [parseMiB, exactSize, memory] : [parseCount, number, number];
  const present = quota ? { value: exact(quota[name]), required: true } : { placeholder: "the default" };
  return text(name, label, { ...present, parse, hint: name in usage && `${rounded(usage[name])} in use`, half: true, extra: i >= usualQuotas });
});

function changedQuotas(quota, values) {
  const changed = Object.entries(values).filter(([name, value]) => value !== quota[name]);
  return changed.length > 0 ? Object.fromEntries(changed) : wrong("It has those quotas already.");
}

export const createTenant = defineAction("create-tenant", {
  label: "New tenant",
  verb: "Create",
  allowed: mayOperate,
  title: () => "New tenant",
  about: () => "Its VMs begin closed to ingress and open to egress. You can change its quotas later.",
  fields: () => [text("name", "Name", { required: true, placeholder: "acme" }), quotaFields({})],
  request: (_, { name, ...quota }) => ({
    method: "POST", route: "/tenants", body: { name, quota }, title: `Create tenant ${name}`, done: `To make its token, run: palisade token create --tenant ${name}`,
  }),
});

export const setQuotas = defineAction("set-quotas", {
  label: "Set quotas",
  verb: "Save",
  allowed: mayOperate,
  load: ({ id }) => get(path`/tenants/${id}`),
  title: (tenant) => `Set the quotas of ${tenant.name}`,
  about: () => "Only the quotas that you change are sent.",
  fields: quotaFields,
  request: (tenant, values) => ({ method: "PATCH", route: path`/tenants/${tenant.id}/quota`, body: changedQuotas(tenant.quota, values), ifMatch: tenant.quota_etag }),
});

export const setDefaultQuotas = defineAction("set-default-quotas", {
  label: "Default quotas",
  verb: "Save",
  allowed: mayOperate,
  load: async () => ({ quota: await get("/default-quota") }),
  title: () => "Quotas of new tenants",
  about: () => "Existing tenants keep theirs.",
  fields: quotaFields,
  request: ({ quota }, values) => ({ method: "PATCH", route: "/default-quota", body: changedQuotas(quota, values) }),
});

export const labelTenant = defineAction("label-tenant", {
  label: "Label",
  verb: "Save",
  allowed: mayOperate,
  title: (tenant) => `Label ${tenant.name}`,
  about: () => "Usage reports its labels, and the tenant can read them. Those that you do not name stay.",
  fields: () => [
    text("set", "Labels to set", { placeholder: "customer=4711, plan=gold", parse: parseLabels }),
    text("remove", "Keys to remove", { parse: splitLabels }),
  ],
  request: (tenant, { set, remove }) => (set || remove ? { method: "PATCH", route: path`/tenants/${tenant.id}`, body: { set_labels: set, remove_labels: remove } } : wrong("Name a label to set or to remove.")),
});

export const suspendTenant = defineAction("suspend-tenant", {
  label: "Suspend",
  slot: "suspension",
  danger: true,
  allowed: (tenant) => mayOperate() && !tenant.suspension,
  title: (tenant) => `Suspend ${tenant.name}`,
  about: (tenant) => `This closes all its traffic, stops its ${plural(tenant.usage.vms, "VM")} and refuses its writes. Nothing is deleted.`,
  fields: (tenant) => [reason, force(), nameToConfirm(tenant.name)],
  request: (tenant, { reason, force }) => change(tenant.id, [{ suspend_tenant: { reason }, force }]),
});

export const resumeTenant = defineAction("resume-tenant", {
  label: "Resume",
  slot: "suspension",
  allowed: (tenant) => mayOperate() && Boolean(tenant.suspension),
  title: (tenant) => `Resume ${tenant.name}`,
  ...ending((tenant) => tenant.quarantines?.find((one) => one.suspends),
    "This opens all that its rules allow, and starts the VMs that the suspension stopped. Any quarantine stays.", () => ({ resume_tenant: true })),
});

const cordoning = (label, cordoned, about) => defineAction(label, {
  label,
  slot: "cordon",
  allowed: (host) => mayOperate() && Boolean(host.cordoned) === cordoned,
  load: ({ id }) => get(path`/hosts/${id}`),
  title: (host) => `${label} ${host.name}`,
  about: (host) => [about, host.maintenance && " This ends its maintenance too, so tenants can start VMs there again."],
  request: (host) => ({ method: "POST", route: path`/hosts/${host.id}/${label.toLowerCase()}` }),
});

export const cordonHost = cordoning("Cordon", false, "It keeps its VMs, and gets no new one.");
export const uncordonHost = cordoning("Uncordon", true, "It takes new VMs again.");

const drains = [
  ["live", "live: guests keep running"],
  ["cold", "cold: each guest is shut down for its move"],
  ["force", "cold, and cut each guest's power"],
  ["from_snapshots", "from their snapshots, since the host is dead: each VM loses its latest writes"],
  ["discard_disks", "without their disks: each VM stays off until its tenant restores or resets it"],
];

export const drainHost = defineAction("drain-host", {
  label: "Drain",
  danger: true,
  allowed: mayOperate,
  title: (host) => `Drain ${host.name}`,
  about: (host) => `This cordons the host, and moves its ${plural(host.vms, "VM")} to other hosts.`,
  fields: (host) => [
    choice("how", "Move them", { options: drains }),
    tick("maintenance", "Also keep tenants from starting a VM there"),
  ],
  destroys: (host) => host.name,
  destroysIf: (_, { how }) => how === "discard_disks" || how === "from_snapshots",
  request: (host, { how, maintenance }) => committing("POST", path`/hosts/${host.id}/drain`, { body: { ...(how !== "live" && { [how]: true }), maintenance } }),
});
