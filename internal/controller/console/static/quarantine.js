import { identity } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, el, moment } from "./dom.js";
import { text } from "./fields.js";
import { change } from "./preview.js";
import { mayEditTenant } from "./rights.js";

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
const hasOwn = (target) => Boolean(target.quarantines?.some((one) => one.by === identity().role && !one.whole_tenant === isVM(target) && !one.suspends && !one.by_restore));
const edit = (kind) => (target, values) => change(target.tenant ?? target.id, [{ [kind]: { ...(isVM(target) ? { vm: target.id } : { whole_tenant: true }), ...values } }]);

function quarantineButtons(noun, suffix) {
  const impose = defineAction(`quarantine-${noun}`, {
    label: `Quarantine${suffix}`,
    verb: "Quarantine",
    slot: "quarantine",
    danger: true,
    previews: true,
    allowed: (target) => mayEditTenant() && !hasOwn(target),
    title: (target) => `Quarantine ${noun} ${target.name}`,
    about: (target) => `This closes all traffic of ${isVM(target) ? "the VM" : "all its VMs, new ones too"}, whatever the rules say, and cuts open connections. Nothing is stopped.`,
    fields: () => [reason],
    request: edit("quarantine"),
  });
  const lift = defineAction(`lift-quarantine-${noun}`, {
    label: "Lift quarantine",
    slot: "quarantine",
    previews: true,
    allowed: (target) => mayEditTenant() && hasOwn(target),
    title: (target) => `Lift the quarantine of ${target.name}`,
    about: () => "This opens all that the rules allow, unless another quarantine holds.",
    request: edit("lift_quarantine"),
  });
  return (target) => [impose(target), lift(target)];
}

export const quarantineVM = quarantineButtons("VM", "");
export const quarantineTenant = quarantineButtons("tenant", " all");
