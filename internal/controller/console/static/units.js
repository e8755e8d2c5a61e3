// These read amounts as the command line does, and as the pages show them.
import { wrong } from "./fields.js";

const withoutCommas = (text) => text.replace(/(?<=\d),(?=\d{3}(?!\d))/g, "");

export const parseCount = (text) => (/^\d{1,15}$/.test(withoutCommas(text)) ? Number(withoutCommas(text)) : wrong("Write a whole number."));

// The API takes a size of zero for none at all.
export const positive = (parse) => (text) => parse(text) || wrong("This must be more than zero.");

export function parseMiB(text) {
  const [, amount, unit = "M"] = /^(\d+(?:\.\d+)?)\s*(?:([MGTP])(?:I?B)?)?$/.exec(withoutCommas(text).toUpperCase()) ?? wrong("Write a size such as 512 MiB or 8G.");
  const mib = amount * 1024 ** "MGTP".indexOf(unit);
  return Number.isSafeInteger(mib) ? mib : wrong("That is not a whole number of MiB.");
}

// exactSize writes a size that parseMiB reads back unchanged.
export function exactSize(mib) {
  const steps = [3, 2, 1].find((n) => mib > 0 && mib % 1024 ** n === 0) ?? 0;
  return `${mib / 1024 ** steps} ${"MGTP"[steps]}iB`;
}

const secondsIn = { s: 1, m: 60, h: 3600, d: 86_400 };
const span = /(\d+(?:\.\d+)?)\s*(seconds?|secs?|s|minutes?|mins?|m|hours?|h|days?|d)\s*/g;

export function parseSeconds(text) {
  if (/\d\s*M\b/.test(text)) wrong("A capital M could be minutes or months: write 6m for minutes, or 180d.");
  const lower = text.toLowerCase();
  if (lower.replace(span, "")) wrong("Write a time such as 90m, 12h or 30d.");
  return Math.round([...lower.matchAll(span)].reduce((sum, [, amount, unit]) => sum + amount * secondsIn[unit[0]], 0));
}

// splitLabels reads labels with commas between them, unless a comma is in the value of a lone one.
export const splitLabels = (text) => (/^[^,=]*=[^=]*$/.test(text) ? [text] : text.split(",").map((label) => label.trim()).filter(Boolean));

export function parseLabels(text) {
  const pairs = splitLabels(text).map((label) => /^(.+?)\s*=\s*(.*)$/.exec(label)?.slice(1) ?? wrong(`Write ${label} as key=value.`));
  return new Map(pairs).size === pairs.length ? Object.fromEntries(pairs) : wrong("A key is given twice, and a VM has one value for each.");
}

// exactTime is what parseSeconds reads back as the same time.
export function exactTime(seconds) {
  const [unit, length] = [["d", 86400], ["h", 3600], ["m", 60], ["s", 1]].find(([, length]) => seconds % length === 0);
  return `${seconds / length}${unit}`;
}
