import { get, identity, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, el, moment } from "./dom.js";
import { text, wrong } from "./fields.js";
import { change } from "./preview.js";
import { isOperator, mayEditTenant } from "./rights.js";

export function quarantineBadge(list) {
  if (!list) return;
  const { suspends, pending } = list.find((one) => one.suspends) ?? list[0];
  return [" ", pending ? badge(`${suspends ? "suspension" : "quarantine"} pending`, "warn") : badge(suspends ? "suspended" : "quarantined", "bad")];
}

export const quarantines = (list) => list && el("ul", { class: "problems" }, list.map(({ by, whole_tenant, suspends, since, reason, pending }) => el("li", {},
  `The ${by} has ${suspends ? "suspended" : "quarantined"} ${whole_tenant ? "the whole tenant" : "this VM"} since ${moment(since)}, `,
  pending ? "but that is not yet enforced on every host, so packets may still pass" : "so no packet passes", reason ? `: ${reason}` : ".")));

export const reason = text("reason", "Reason", { placeholder: "optional", hint: "The tenant sees this." });

// A target is a VM or a tenant, and only a VM has a tenant.
const isVM = (target) => "tenant" in target;
const own = (target) => target.quarantines?.find((one) => one.by === identity().role && !one.whole_tenant === isVM(target) && !one.suspends && !one.by_restore);
const scope = (target) => (isVM(target) ? { vm: target.id } : { whole_tenant: true });
const edit = (target, one) => change(target.tenant ?? target.id, [one]);

// ending has the members of an action that ends the quarantine which find gives, and only as its form has shown it.
export const ending = (find, about, editOf) => ({
  async load(target) {
    const now = await get(isVM(target) ? path`/tenants/${target.tenant}/vms/${target.id}` : path`/tenants/${target.id}`);
    return find(now) ? now : wrong("Someone else has ended that already.");
  },
  about(target) {
    const { since, reason } = find(target);
    return [`It has held since ${moment(since)}`, reason && [" (", el("bdi", {}, reason), ")"], `. ${about}`];
  },
  request(target) {
    const { mark, reason } = find(target);
    return edit(target, { ...editOf(target), if_quarantine: { mark, reason } });
  },
});

function quarantineButtons(noun, suffix) {
  const impose = defineAction(`quarantine-${noun}`, {
    label: `Quarantine${suffix}`,
    verb: "Quarantine",
    slot: "quarantine",
    danger: true,
    previews: true,
    allowed: (target) => mayEditTenant() && !own(target),
    // Two tenants may have a VM of one name and address.
    load: async (target) => (isVM(target) && isOperator() ? { ...target, owner: (await get(path`/tenants/${target.tenant}`)).name } : target),
    title: (target) => `Quarantine ${noun} ${target.name}${target.owner ? ` of tenant ${target.owner}` : ""}`,
    about: (target) => `This closes all traffic of ${isVM(target) ? "the VM" : "all its VMs, new ones too"}, whatever the rules say, and cuts open connections. Nothing is stopped.`,
    fields: () => [reason],
    request: (target, values) => edit(target, { quarantine: { ...scope(target), ...values } }),
  });
  const lift = defineAction(`lift-quarantine-${noun}`, {
    label: "Lift quarantine",
    slot: "quarantine",
    previews: true,
    allowed: (target) => mayEditTenant() && Boolean(own(target)),
    title: (target) => `Lift the quarantine of ${target.name}`,
    ...ending(own, "This opens all that the rules allow, unless another quarantine holds.", (target) => ({ lift_quarantine: scope(target) })),
  });
  return (target) => [impose(target), lift(target)];
}

export const quarantineVM = quarantineButtons("VM", "");
export const quarantineTenant = quarantineButtons("tenant", " all");
