import { get } from "./api.js";
import { el, input, moment } from "./dom.js";

// timeField is text, since a browser's picker has no place for a zone. A page's address has the time in UTC.
export function timeField(name, label, time) {
  const value = /^\d+-/.test(time) ? moment(time) : undefined;
  return el("label", {}, label, input(name, label, { value, placeholder: "2026-03-01 14:00, or 7d", class: "time", input: ({ target }) => target.setCustomValidity("") }));
}

// withTimes passes a form's values on with each of its times in UTC, or says what is wrong with one.
// The controller reads them, so that the console takes just what the command line does.
export const withTimes = (submit) => async (values, form) => {
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  for (const field of form.querySelectorAll("input.time")) {
    const text = values[field.name];
    try {
      if (text) values[field.name] = (await get("/time", { text, as: field.name, zone })).time;
    } catch ({ code, message }) {
      if (field.value.trim() !== text) return;
      field.setCustomValidity(`${message[0].toUpperCase()}${message.slice(1)}.`);
      field.reportValidity();
      // Only a refusal of the text stands until that is edited.
      if (code !== "invalid") field.addEventListener("blur", () => field.setCustomValidity(""), { once: true });
      return;
    }
  }
  if (form.isConnected) submit(values);
};
