// The activity list follows each write until it is enforced, on whichever page the user goes to.
import { badge, el, link, moment, morph, number, plural } from "./dom.js";
import { holders, progressBar } from "./rollout.js";
import { allWrites, dismiss, isMade, send } from "./writes.js";

const doneShownMS = 3000;
const list = document.querySelector("#activity");

export const doubt = ({ problem, insistUntil }) =>
  `This may or may not have been done: ${problem.message}. ${insistUntil ? "The console is asking again" : "You can ask again"}, which cannot do it twice.`;

function rollout({ change: { version, stage, progress, pending_vms }, problem }) {
  const waitsForVMs = stage === "enforced" && pending_vms;
  const far = waitsForVMs ? `Waiting for ${plural(pending_vms.length, "VM")} to start, stop or move.` : progress && `${number(progress.done)} of ${plural(progress.hosts, "host")} have it.`;
  return [
    el("p", {}, `Version ${number(version)} is committed. `, problem ? `Its progress is unknown: ${problem.message}.` : far),
    progress && !problem && !waitsForVMs && [progressBar(progress), holders(progress)],
  ];
}

const history = ({ request }) => link(`${/^\/tenants\/[^/]+/.exec(request.route) ?? ""}/history`, "the history");

const stages = {
  sending: () => [badge("Sending")],
  doubt: (write) => [badge("In doubt", "warn"), el("p", {}, doubt(write)), !write.insistUntil && el("button", { click: () => send(write) }, "Ask again")],
  unknown: (write) => [badge("In doubt", "warn"), el("p", {}, "The controllers can no longer say whether this was done. Look in ", history(write), " before you do it again.")],
  refused: ({ problem }) => [badge("Refused", "bad"), el("p", {}, `Nothing was changed: ${problem.message}.`)],
  rolling: (write) => [badge("Rolling out", "warn"), rollout(write)],
  failed: ({ change, problem }) => [badge("Not confirmed", "bad"), el("p", {}, `Version ${number(change.version)} was committed. ${problem.message}`)],
  done: ({ change, request }) => [badge(change ? "Enforced" : "Done", "good"), request.done && el("p", {}, request.done)],
};

export const firstAsked = ({ askedAt }) => `This answers your request of ${moment(askedAt)}, and a later change may have undone it.`;

function entry(write) {
  const [mark, ...details] = stages[write.stage](write);
  return el("li", { "data-key": write.key },
    el("div", { class: "entry-head" }, el("strong", {}, write.title), mark,
      !write.insistUntil && el("button", { class: "plain", "aria-label": `Dismiss ${write.title}`, click: () => dismiss(write) }, "×")),
    details, write.repeated && isMade(write) && el("p", {}, firstAsked(write)));
}

addEventListener("writes", () => morph(list, allWrites().map(entry)));

// A write that is done stays until the user goes on to something else, so that one who has looked away still sees it.
const clearDone = () => allWrites().filter((write) => write.stage === "done" && Date.now() - write.updatedAt > doneShownMS).forEach(dismiss);
addEventListener("click", clearDone);
