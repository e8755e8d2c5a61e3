// Every write begins in this dialog. An action describes one kind, by these members:
//   label, verb         the text of its button, and of the one that confirms it if that differs
//   allowed(subject)    whether this token may do it, which is asked for the button, and again of each subject that is loaded
//   load(target)        reads the subject afresh, with its etag; without it, the target is the subject
//   rebase(typed, old, latest)  gives what has been typed as it would be over the latest subject, if a field holds many values
//   title(subject)      names the write, here and in the activity list
//   about(subject)      says what it does
//   fields(subject)     see fields.js
//   destroys(subject)   the name that must be typed, if it destroys data
//   destroysIf(subject, texts)  whether it does, if that depends on the fields
//   request(subject, values)  see writes.js; it may be a promise
//   previews            says that the request also has a tenant and edits, whose effects are shown before it is sent
//   leadsTo(subject)    the page to go to, if the write ends the present one
import { doubt, firstAsked } from "./activity.js";
import { identity } from "./api.js";
import { badge, el, empty, go, morph, put } from "./dom.js";
import { fieldSet, nameToConfirm, wrong } from "./fields.js";
import { remember, remembered } from "./place.js";
import { effects, preview, sameEffects } from "./preview.js";
import { dismiss, findWrite, isMade, prepare, send, unanswered } from "./writes.js";

const dialog = document.querySelector("dialog");
const actions = new Map();

// shown is the form in the dialog.
let shown;
// interrupted has the draft that was shown when the tab's token was refused. Only a sign-in for the same tenant, or as an operator again, gets it back.
let interrupted;

// defineAction returns a function that makes the action's button for a target, or nothing if the token may not use it.
// Buttons with the same slot take each other's place, and the focus, as a page refreshes.
export function defineAction(name, action) {
  actions.set(name, action);
  return (target = {}, look = "") => action.allowed(target) && el("button", {
    type: "button", class: `action ${look} ${action.danger ? "danger" : ""}`, "data-key": action.slot ?? name, click: () => open({ name, target, typed: {} }),
  }, action.label);
}

// An ActionForm shows a draft, which is all that must outlast a reload: the subject as it was read, what has been typed,
// the effects that were shown, and the key of the write once there is one.
class ActionForm {
  constructor(draft) {
    const { subject } = draft;
    const action = actions.get(draft.name);
    const confirmation = action.destroys && { ...nameToConfirm(action.destroys(subject)), when: (texts) => action.destroysIf?.(subject, texts) ?? true };
    const fields = [action.fields?.(subject), confirmation].flat(2).filter(Boolean);
    Object.assign(this, { draft, action, title: action.title(subject), asksNothing: fields.length === 0 });
    this.fields = fieldSet(fields, draft.typed, () => this.change({ effects: undefined }));
    this.outcome = el("div", { class: "outcome", "aria-live": "polite" });
    this.buttons = el("div", { class: "buttons" });
    const about = action.about?.(subject);
    const submit = (event) => {
      event.preventDefault();
      if (draft.key) send(findWrite(draft.key));
      else this.work(() => this.submit());
    };
    this.node = el("form", { novalidate: true, submit }, el("h2", { id: "dialog-title" }, this.title),
      el("div", { class: "dialog-body" }, about && el("p", { class: "muted" }, about), this.fields.node, this.outcome), this.buttons);
  }

  start() {
    put(dialog, this.node);
    this.change({});
    this.node.querySelector(this.asksNothing ? ".primary" : "[name]").focus();
    if (this.draft.key) this.hear();
    else if (this.asksNothing && this.action.previews) this.work(async () => this.review(await this.request()));
  }

  // change alters the draft, and replaces the notice under the fields.
  change(facts, notice) {
    if (shown !== this) return;
    const { action, draft } = this;
    remember({ draft: Object.assign(draft, facts) });
    const write = findWrite(draft.key);
    this.notice = notice;
    this.fields.node.disabled = write?.stage === "doubt";
    morph(this.outcome, notice, draft.effects && effects(draft.effects),
      write?.stage === "doubt" && el("p", { class: "notice" }, badge("In doubt", "warn"), " ", doubt(write)));
    const label = action.previews && !draft.effects ? "Review" : (action.verb ?? action.label);
    const waiting = write && (write.insistUntil ? "Sending…" : "Ask again");
    morph(this.buttons,
      el("button", { type: "button", click: close }, write ? "Close" : "Cancel"),
      el("button", { class: `primary ${action.danger ? "danger" : ""}`, "aria-disabled": String(Boolean(this.busy || write?.insistUntil)) }, waiting ?? label));
  }

  // work does one thing at a time, so that a second click or key does nothing.
  async work(task) {
    if (this.busy || this.draft.key) return;
    this.busy = true;
    this.change({});
    await task().catch((problem) => this.refuse(problem));
    this.busy = false;
    this.change({}, this.notice);
    this.outcome.firstChild?.scrollIntoView({ block: "nearest" });
  }

  request() {
    return this.action.request(this.draft.subject, this.fields.read());
  }

  // untilTyping gives a task's result, or nothing if the user has typed meanwhile, since it is then of another text.
  async untilTyping(task) {
    const typed = JSON.stringify(this.draft.typed);
    const result = await task();
    if (typed === JSON.stringify(this.draft.typed)) return result;
  }

  // review returns the effects of a request if the user has seen just those. Otherwise it shows them.
  async review(request) {
    const seen = this.draft.effects;
    const found = await this.untilTyping(() => preview(request));
    if (!found) return;
    if (seen && sameEffects(seen, found)) return found;
    this.change({ effects: found }, seen && el("p", { class: "notice" }, "The policy has changed since your review, so nothing was sent. This is what it would do now."));
  }

  async submit() {
    const request = await this.untilTyping(() => this.request());
    if (!request) return;
    const reviewed = !this.action.previews || (await this.review(request));
    if (!reviewed || shown !== this) return;
    const write = prepare(request.title ?? this.title, request.ifPolicyUnchanged ? { ...request, ifMatch: reviewed.etag } : request);
    this.change({ key: write.key });
    send(write);
  }

  // hear follows the draft's write. Once that is committed, the activity list takes over.
  hear() {
    const write = findWrite(this.draft.key);
    if (!write) return;
    if (unanswered(write)) return this.change({});
    if (write.stage === "refused") {
      this.refuse(write.problem);
      return dismiss(write);
    }
    if (write.repeated && isMade(write)) return this.offerAnew(write);
    close();
    if (this.action.leadsTo) go(this.action.leadsTo(this.draft.subject));
  }

  // offerAnew leaves the choice to the user, since only they know whether they meant the write in doubt or a second one.
  offerAnew(write) {
    this.change({ key: undefined, effects: undefined }, el("p", { class: "notice", role: "alert" },
      "The same request was in doubt, so it has been done only once. ", firstAsked(write), " Send this form again only to do it a second time."));
    this.buttons.firstChild.focus();
    this.notice.scrollIntoView({ block: "nearest" });
  }

  refuse({ code, field, message }) {
    this.change({ key: undefined, effects: undefined });
    if (code === "precondition_failed") {
      this.offerLatest("Someone else has changed this since you opened it, so nothing was done.");
    } else if (!this.fields.blame(field, message)) {
      this.change({}, el("p", { class: "error", role: "alert" }, message));
    }
    this.outcome.firstChild?.scrollIntoView({ block: "nearest" });
  }

  offerLatest(why) {
    this.change({}, el("div", { class: "error", role: "alert" }, why, " ", el("button", { type: "button", click: () => this.work(() => this.loadLatest()) }, "Load the latest")));
    this.outcome.querySelector("button")?.focus();
  }

  // loadLatest gives up this form, and what is typed in it, only for one that is ready.
  async loadLatest() {
    try {
      const subject = await subjectOf(this.draft);
      const typed = await this.untilTyping(() => this.action.rebase?.(this.draft.typed, this.draft.subject, subject) ?? this.draft.typed);
      if (typed && shown === this) show({ ...this.draft, subject, typed });
    } catch ({ message }) {
      this.offerLatest(message);
    }
  }
}

async function subjectOf({ name, target }) {
  const action = actions.get(name);
  const subject = (await action.load?.(target)) ?? target;
  return action.allowed(subject) ? subject : wrong(`This has changed meanwhile, and “${action.label}” no longer applies to it. Nothing was done.`);
}

function show(draft) {
  shown = new ActionForm(draft);
  shown.start();
}

async function open(draft) {
  const action = actions.get(draft.name);
  const waiting = el("div", { class: "dialog-body" }, empty("Loading…"));
  shown = undefined;
  put(dialog, el("form", {}, el("h2", { id: "dialog-title" }, action.label), waiting, el("div", { class: "buttons" }, el("button", { type: "button", click: close }, "Cancel"))));
  dialog.showModal();
  try {
    draft.subject ??= await subjectOf(draft);
  } catch ({ message }) {
    return put(waiting, el("p", { class: "error", role: "alert" }, message));
  }
  if (waiting.isConnected) show(draft);
}

function hide() {
  shown = undefined;
  dialog.close();
  put(dialog);
}

function close() {
  remember({ draft: undefined });
  hide();
}

// reopenDialog shows the draft that this place was left with, unless its write has been made since.
export function reopenDialog() {
  const { role, tenant } = identity();
  if (interrupted?.role === role && interrupted.tenant === tenant) remember({ draft: interrupted.draft });
  interrupted = undefined;
  const { draft } = remembered();
  const write = findWrite(draft?.key);
  if (draft && (!draft.key || (write && (unanswered(write) || write.stage === "refused")))) open(draft);
  else close();
}

dialog.addEventListener("cancel", close);
// The second half of a double click, or a key that is held down, must not confirm what the first has only just shown.
dialog.addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });
dialog.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.target.localName !== "textarea" && event.preventDefault());
addEventListener("writes", () => shown?.hear());
addEventListener("unauthorized", () => {
  if (shown) interrupted = { ...identity(), draft: { ...shown.draft, key: undefined, effects: undefined } };
});
addEventListener("signedout", hide);
