// A write is stored with its idempotency key and its date before it is first sent. Every later attempt, after
// a lost answer or a reload, repeats exactly that, so the controllers act on it at most once.
//
// Its stage is one of these:
//   sending  its first answer is awaited
//   doubt    an attempt got no answer, so it may or may not have been made
//   unknown  it was in doubt for so long that the controllers can no longer say
//   refused  it changed nothing
//   rolling  it is committed, and is not yet enforced on every host
//   failed   it is committed, but has not had all its effect, or that cannot be confirmed
//   done     it is enforced
import { call, get, keep, path, recall, recentVersion } from "./api.js";

// A write in doubt is repeated for this long. After that the user decides, since it might take effect when they no longer expect it.
const insistMS = 60_000;
const pause = () => new Promise((resolve) => setTimeout(resolve, 1000));

let writes = recall("writes") ?? [];

export const allWrites = () => writes;
export const findWrite = (key) => writes.find((write) => write.key === key);
export const unanswered = (write) => ["sending", "doubt"].includes(write.stage);
export const isMade = (write) => ["rolling", "failed", "done"].includes(write.stage);

function save() {
  keep("writes", writes);
  dispatchEvent(new Event("writes"));
}

function update(write, facts) {
  const was = write.stage;
  Object.assign(write, facts, { updatedAt: Date.now() });
  if (!writes.includes(write)) return;
  save();
  if (write.stage !== was) dispatchEvent(new Event("written"));
}

export function dismiss(write) {
  writes = writes.filter((other) => other !== write);
  save();
}

// prepare stores a request as {method, route, query, body, ifMatch, done}, and sends nothing.
// One that repeats a write in doubt becomes another attempt of that write, which is marked as repeated.
// Its answer may then be an old one, about a change that has since been undone.
export function prepare(title, request) {
  const gist = ({ method, route, query, body }) => JSON.stringify([method, route, query, body]);
  const same = writes.find((write) => unanswered(write) && gist(write.request) === gist(request));
  if (same) return Object.assign(same, { repeated: true });
  writes.push({ key: crypto.randomUUID(), title, request, date: recentVersion(), askedAt: Date.now(), stage: "sending" });
  return writes.at(-1);
}

// send makes sure that a write is being attempted.
export function send(write) {
  const underWay = Boolean(write.insistUntil);
  update(write, { insistUntil: Date.now() + insistMS });
  if (!underWay) carry(write);
}

async function carry(write) {
  while (writes.includes(write) && unanswered(write) && Date.now() < write.insistUntil) {
    update(write, await attempt(write));
    if (unanswered(write)) await pause();
  }
  update(write, { insistUntil: undefined });
  while (writes.includes(write) && write.stage === "rolling") update(write, await follow(write.change));
}

async function attempt(write) {
  const { method, route, query, body, ifMatch } = write.request;
  const inDoubt = write.stage === "doubt";
  const headers = { "Idempotency-Key": write.key, "Palisade-Version": write.date, ...(ifMatch && { "If-Match": ifMatch }), ...(inDoubt && { "Palisade-In-Doubt": "true" }) };
  try {
    const answer = await call(method, route, { query, body, headers });
    return answer.epoch ? { stage: "rolling", change: answer, problem: undefined } : { stage: "done" };
  } catch ({ code, status, field, message, change }) {
    const problem = { code, field, message };
    if (change) return { stage: "rolling", change, problem: undefined };
    // With a field, it says that no attempt with this date has been applied.
    if (code === "outdated" && inDoubt && !field) return { stage: "unknown" };
    if (code === "outdated") return { date: recentVersion() };
    // An overloaded controller, or one that refuses the token, says nothing of an earlier attempt.
    const noAnswer = !code || status >= 500 || (inDoubt && ["overloaded", "unauthorized", "token_suspended"].includes(code));
    return { stage: noAnswer ? "doubt" : "refused", problem };
  }
}

async function follow({ tenant, version, epoch }) {
  try {
    await get(`${tenant ? path`/tenants/${tenant}` : ""}/changes/${version}`, { epoch, timeout: "1s" });
    return { stage: "done" };
  } catch ({ code, status, message, change }) {
    if (code === "wait_timeout") return { change, problem: undefined };
    if (code && status < 500 && status !== 429) return { stage: "failed", problem: { message } };
    await pause();
    return { problem: { message } };
  }
}

// resumeWrites goes on with what a reload has cut short. An attempt that was under way may have arrived.
export function resumeWrites() {
  for (const write of writes) {
    if (write.stage === "sending") Object.assign(write, { stage: "doubt", problem: { message: "the page was reloaded before the answer came" } });
    carry(write);
  }
}

addEventListener("signedout", () => {
  writes = [];
  save();
});
