import { defineAction } from "./dialog.js";
import { badge, moment, muted } from "./dom.js";
import { text } from "./fields.js";
import { committing } from "./preview.js";
import { mayEditVM } from "./rights.js";
import { hasDisk } from "./snapshots.js";
import { exactTime, parseCount, parseSeconds, positive } from "./units.js";
import { readVM, update, vmRoute } from "./vm-actions.js";

export const setBackups = defineAction("set-backups", {
  label: "Backups",
  verb: "Apply",
  allowed: (vm) => mayEditVM(vm) && hasDisk(vm),
  load: readVM,
  title: (vm) => `Backups of ${vm.name}`,
  about: () => "A disk dies with its host. With a schedule, that costs only what was written since the last snapshot.",
  fields: ({ snapshot_schedule: schedule, recover_after_seconds: wait }) => [
    text("every", "Take a snapshot every", { value: schedule ? exactTime(schedule.every_seconds) : "", placeholder: "never, or such as 1h", half: true, parse: positive(parseSeconds) }),
    text("keep", "Keep", { value: String(schedule?.keep ?? 24), required: true, half: true, parse: positive(parseCount), hint: "Older scheduled snapshots are deleted." }),
    text("wait", "Recover by itself after", {
      value: wait ? exactTime(wait) : "", placeholder: "never, or such as 10m", parse: positive(parseSeconds),
      hint: "Once its host has been lost for this long, it goes on from its newest snapshot, without its latest writes.",
    }),
  ],
  request: (vm, { every = 0, keep, wait = 0 }) => update(vm, { snapshot_every_seconds: every, snapshot_keep: every ? keep : undefined, recover_after_seconds: wait }),
});

export const setLife = defineAction("set-ttl", {
  label: "Time to live",
  verb: "Apply",
  allowed: (vm) => mayEditVM(vm) && !vm.protected,
  load: readVM,
  title: (vm) => `Time to live of ${vm.name}`,
  about: () => "When the time is up, the VM is deleted with its disk. This replaces any time that it has.",
  fields: () => [text("ttl", "Delete it in", { placeholder: "never, or such as 10m", parse: positive(parseSeconds) })],
  request: (vm, { ttl = 0 }) => update(vm, { ttl_seconds: ttl }),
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

export const safeguardFacts = [
  { title: "Recovers", cell: (vm) => vm.recover_after_seconds && recoveryCell(vm) },
  { title: "Recovered", cell: ({ recovery }) => recovery && [`to ${moment(recovery.to)} `, recovery.pending && badge("under way", "warn")] },
  { title: "Ends", cell: (vm) => vm.expires && badge(`${vm.expiry_only_stops ? "stopped" : "deleted"} at ${moment(vm.expires)}`, "warn") },
  { title: "Protection", cell: (vm) => vm.protected && badge("protected", "good") },
  { title: "Snapshots", cell: (vm) => vm.snapshot_schedule && scheduleCell(vm.snapshot_schedule) },
  { title: "Paused", cell: (vm) => (vm.snapshot_schedule?.keeps_all || vm.recovery_paused) && "A restore of the cluster may have undone later settings. Check them under Backups, and apply them to resume." },
];
