import { controllerTime, getList, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, moment, muted } from "./dom.js";
import { text, wrong } from "./fields.js";
import { committing } from "./preview.js";
import { mayEditVM } from "./rights.js";
import { hasDisk } from "./snapshots.js";
import { exactTime, parseCount, parseSeconds, positive } from "./units.js";
import { readVM, update, vmRoute } from "./vm-actions.js";

const isNever = (typed) => ["", "never"].includes(typed.trim().toLowerCase());
const timeOrNever = (typed) => (isNever(typed) ? 0 : positive(parseSeconds)(typed));

// mostKept is how many scheduled snapshots the VM may have. Only a schedule that prunes bounds that.
async function mostKept({ tenant, id, snapshot_schedule: schedule }) {
  if (schedule && !schedule.keeps_all) return schedule.keep;
  const { items } = await getList(path`/tenants/${tenant}/snapshots`, { vm: id });
  return Math.max(items.filter((snapshot) => snapshot.scheduled).length, schedule?.keep ?? 0);
}

export const setBackups = defineAction("set-backups", {
  label: "Backups",
  verb: "Apply",
  allowed: (vm) => mayEditVM(vm) && hasDisk(vm),
  async load(target) {
    const vm = await readVM(target);
    return { ...vm, mostKept: await mostKept(vm) };
  },
  title: (vm) => `Backups of ${vm.name}`,
  about: () => "A disk dies with its host. With a schedule, that costs only what was written since the last snapshot.",
  fields: ({ snapshot_schedule: schedule, recover_after_seconds: wait }) => [
    text("every", "Take a snapshot every", { value: schedule ? exactTime(schedule.every_seconds) : "", placeholder: "never, or such as 1h", half: true, parse: timeOrNever }),
    text("keep", "Keep", { value: String(schedule?.keep ?? 24), required: true, half: true, parse: positive(parseCount), hint: "Older scheduled snapshots are deleted." }),
    text("wait", "Recover by itself after", {
      value: wait ? exactTime(wait) : "", placeholder: "never, or such as 10m", parse: timeOrNever,
      hint: "Once its host has been lost for this long, it goes on from its newest snapshot, without its latest writes.",
    }),
  ],
  destroys: (vm) => vm.name,
  destroysIf: (vm, { every, keep }) => !isNever(every) && Number(keep.replaceAll(",", "")) < vm.mostKept,
  request: (vm, { every = 0, keep, wait = 0 }) => update(vm, { snapshot_every_seconds: every, snapshot_keep: every ? keep : undefined, recover_after_seconds: wait }),
});

export const setLife = defineAction("set-ttl", {
  label: "Time to live",
  verb: "Apply",
  allowed: (vm) => mayEditVM(vm) && !vm.protected,
  async load(target) {
    const vm = await readVM(target);
    const minutes = Math.ceil((Date.parse(vm.expires) - controllerTime()) / 60_000);
    return { ...vm, left: vm.expires ? exactTime(60 * Math.max(minutes, 1)) : "never" };
  },
  title: (vm) => `Time to live of ${vm.name}`,
  about: (vm) => ["When the time is up, the VM is deleted with its disk.", vm.expires && ` This replaces its present end, which is at ${moment(vm.expires)}.`],
  fields: ({ left }) => [text("ttl", "Delete it in", {
    value: left, required: true, hint: "A time such as 10m, or never.", parse: (typed) => (typed === left ? wrong("It has that time already.") : timeOrNever(typed)),
  })],
  destroys: (vm) => vm.name,
  destroysIf: ({ left }, { ttl }) => !isNever(ttl) && ttl.trim() !== left,
  request: (vm, { ttl }) => update(vm, { ttl_seconds: ttl }),
});

const protection = (label, protect, about) => defineAction(protect ? "protect-vm" : "unprotect-vm", {
  label,
  slot: "protection",
  allowed: (vm) => mayEditVM(vm) && Boolean(vm.protected) !== protect,
  load: readVM,
  title: (vm) => `${label} ${vm.name}`,
  about: () => about,
  request: (vm) => update(vm, { protect }),
});

export const protectVM = protection("Protect", true, "Nobody can then delete it, or reset or replace its disk, until that is lifted.");
export const unprotectVM = protection("Unprotect", false, "It can then be deleted, and its disk be reset or replaced.");

export const recoverVM = defineAction("recover-vm", {
  label: "Recover",
  danger: true,
  allowed: (vm) => mayEditVM(vm) && hasDisk(vm) && vm.state === "unreachable",
  load: readVM,
  title: (vm) => `Recover ${vm.name}`,
  about: () => "Its host is dead. This brings it back on another from its newest sound snapshot, without what it wrote after that. Its old disk is kept.",
  destroys: (vm) => vm.name,
  request: (vm) => committing("POST", `${vmRoute(vm)}/recover`, { ifMatch: vm.etag }),
});

const scheduleCell = ({ every_seconds, keep, keeps_all, saved, late, failing, problem }) => [
  `every ${exactTime(every_seconds)}, keeping ${keep} `,
  keeps_all && [badge("pruning paused", "warn"), " "],
  (failing || late) && badge(failing ? "failing" : "late", "bad"),
  muted(saved ? ` last saved ${moment(saved)}` : " never saved", problem && `; ${problem}`),
];

const recoveryCell = ({ recover_after_seconds: wait, recovery_due: due, recovery_paused: paused }) => [
  `by itself after ${exactTime(wait)} `,
  paused ? badge("recovery paused", "warn") : due && badge(`due ${moment(due)}`, "warn"),
];

const endText = (vm) => vm.expires && `to be ${vm.expiry_only_stops ? "stopped" : "deleted"} at ${moment(vm.expires)}`;

// lifeNote follows a VM's name in a list. A protected VM has no end.
export const lifeNote = (vm) => (vm.protected || vm.expires) && muted(" ", endText(vm) ?? "protected");

export const safeguardFacts = [
  { title: "Recovers", cell: (vm) => vm.recover_after_seconds && recoveryCell(vm) },
  { title: "Recovered", cell: ({ recovery }) => recovery && [`to ${moment(recovery.to)} `, recovery.pending && badge("under way", "warn")] },
  { title: "Ends", cell: (vm) => vm.expires && badge(endText(vm), "warn") },
  { title: "Protection", cell: (vm) => vm.protected && badge("protected", "good") },
  { title: "Snapshots", cell: (vm) => vm.snapshot_schedule && scheduleCell(vm.snapshot_schedule) },
  { title: "Paused", cell: (vm) => (vm.snapshot_schedule?.keeps_all || vm.recovery_paused) && "A restore of the cluster may have undone later settings. Check them under Backups, and apply them to resume." },
];
