import { el, input, moment } from "./dom.js";

const pattern = /^(\d{4}-\d\d-\d\d)(?:[T ]+(\d\d?):(\d\d)(?::(\d\d))?)?\s*(Z|UTC|[+-]\d\d:?\d\d)?$/i;
const dayMS = 86_400_000;

// parse reads a time as the pages show it. One with no zone is local, and must then stand for one moment only.
function parse(text) {
  const [, day, hour = "0", minute = "00", second = "00", zone] = pattern.exec(text.trim()) ?? [];
  if (!day) return { problem: `Write a time such as ${moment(Date.now())}.` };
  const clock = `${day}T${hour.padStart(2, "0")}:${minute}:${second}`;
  const asUTC = Date.parse(`${clock}Z`);
  const never = { problem: "There is no such time." };
  if (Number.isNaN(asUTC) || !new Date(asUTC).toISOString().startsWith(clock)) return never;
  if (zone) {
    const ms = Date.parse(clock + zone.replace(/^(z|utc)$/i, "Z").replace(/(\d\d):?(\d\d)/, "$1:$2"));
    return Number.isNaN(ms) ? never : { ms };
  }
  // The zones of the day before and the day after are the only ones that it can be in.
  const inZoneOf = (near) => asUTC + new Date(near).getTimezoneOffset() * 60_000;
  const found = [...new Set([asUTC - dayMS, asUTC + dayMS].map(inZoneOf))].filter((ms) => inZoneOf(ms) === ms);
  if (found.length > 1) return { problem: `The clocks showed that time twice. Add its zone: ${found.map((ms) => moment(ms).slice(-6)).join(" or ")}.` };
  return found.length > 0 ? { ms: found[0] } : never;
}

// timeField is text, since a browser's picker has no place for a zone. A page's address has the time in UTC.
export function timeField(name, label, time) {
  const check = ({ target }) => target.setCustomValidity((target.value.trim() && parse(target.value).problem) || "");
  const value = /^\d+-/.test(time) ? moment(time) : undefined;
  return el("label", {}, label, input(name, label, { value, placeholder: moment(Date.now()), class: "time", input: check }));
}

export const utc = (text, plusMS = 0) => text && new Date(parse(text).ms + plusMS).toISOString();

// Times are shown to the second, so one that ends a range takes in the whole of that second.
export const endOf = (text) => utc(text, 999);
