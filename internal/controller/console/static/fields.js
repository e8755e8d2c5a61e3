// A field of a dialog has a name, which is the API's for it, and a label. It may also have these:
//   value, hint, placeholder, required
//   parse(text)   gives the value to send, or throws what is wrong with the text
//   when(texts)   whether it applies, given the other fields
//   implies       the choices that a text typed in it makes too, so that it still applies if the subject is read again
//   half          it takes half a row, and with beginsRow the first half
//   extra         it is under "More options"
import { get } from "./api.js";
import { el, put } from "./dom.js";

const idOf = (field) => `field-${field.name}`;
const common = (field) => ({
  id: idOf(field), name: field.name, placeholder: field.placeholder, required: field.required,
  autocomplete: "off", autocapitalize: "none", spellcheck: "false", "aria-describedby": `${idOf(field)}-notes`,
});

// A kind of field reads its text from its node, notes the user's edit of a control, and redoes that edit over a value.
const plain = { value: "", text: (node) => node.querySelector("[name]").value, note: (control) => control.value, redo: (value, edit) => edit ?? value };
const kind = (draw, more) => (name, label, options) => ({ name, label, draw, ...plain, ...more, ...options });

export const text = kind((field, value) => el("input", { ...common(field), value }));

export const lines = kind((field, value) => el("textarea", { ...common(field), rows: 3 }, value));

// A choice has options as [value, label].
export const choice = kind((field, value) =>
  el("select", common(field), field.options.map(([option, label = option]) => el("option", { value: option, selected: option === value }, label))));

// Ticks have options too, and their value is a list. An edit has only the boxes that were clicked, so it undoes nobody's change of another.
export const ticks = kind(
  (field, value) => el("div", { class: "ticks", role: "group", "aria-label": field.label }, field.options.map(([option, label]) =>
    el("label", {}, el("input", { type: "checkbox", name: field.name, value: option, checked: value.includes(option) }), label))),
  {
    value: [],
    text: (node) => [...node.querySelectorAll(":checked")].map((box) => box.value),
    note: (box, edit) => ({ ...edit, [box.value]: box.checked }),
    redo: (value, edit = {}) => [...value, ...Object.keys(edit)].filter((option) => edit[option] !== false),
  });

export const tick = (name, label, options) => ticks(name, "", { options: [["yes", label]], parse: () => true, ...options });

// A lookup suggests the names of a tenant's VMs or groups as they are typed, since there may be too many for a list.
export const lookup = kind((field, value) => {
  const names = el("datalist", { id: `${idOf(field)}-names` });
  const offer = (items) => put(names, items.map(({ name }) => el("option", { value: name })));
  const suggest = async ({ target }) => {
    const typed = target.value.trim();
    const found = typed && (await get("/search", { q: `${field.tenant}/${typed}` }).catch(() => false));
    if (found && typed === target.value.trim()) offer(found.items.filter((hit) => hit.kind === field.kind));
  };
  return [el("input", { ...common(field), value, list: names.id, input: suggest }), offer(field.first ?? [])];
});

export function wrong(message) {
  throw new Error(message);
}

export const nameToConfirm = (name) => text("confirmation", ["To confirm, type ", el("strong", {}, name)], {
  required: true, parse: (typed) => typed === name || wrong(`That is not ${name}.`),
});

function drawField(field, value) {
  return el("div", { class: `field ${field.half ? "half" : ""} ${field.beginsRow ? "begins-row" : ""}` },
    field.label && el("label", { for: idOf(field) }, field.label), field.draw(field, value),
    el("div", { id: `${idOf(field)}-notes` }, el("p", { class: "refusal", role: "alert" }), field.hint && el("p", { class: "hint" }, field.hint)));
}

function valueOf(field, typed) {
  const given = typed.trim?.() ?? typed;
  try {
    if (given.length === 0) return field.required ? wrong("This is needed.") : undefined;
    return field.parse ? field.parse(given, typed) : given;
  } catch (error) {
    throw Object.assign(error, { field: field.name });
  }
}

// fieldSet draws fields. It notes in typed the edits of only those that the user has touched,
// so that the others follow the subject if that is read again.
export function fieldSet(fields, typed, changed) {
  const edits = Object.assign({}, ...fields.map(({ name, implies }) => (implies && typed[name]?.trim() ? implies : {})), typed);
  const nodes = new Map(fields.map((field) => [field, drawField(field, field.redo(field.value, edits[field.name]))]));
  const textOf = (field) => field.text(nodes.get(field));
  const applying = () => fields.filter((field) => !nodes.get(field).hidden);
  const { true: extra = [], false: usual = [] } = Object.groupBy(fields, (field) => Boolean(field.extra));

  function hideWhatDoesNotApply() {
    const texts = Object.fromEntries(fields.map((field) => [field.name, textOf(field)]));
    for (const [field, node] of nodes) node.hidden = field.when?.(texts) === false;
  }

  function mark(field, message) {
    nodes.get(field).querySelector(".refusal").textContent = message;
    nodes.get(field).querySelector("[name]")?.setAttribute("aria-invalid", Boolean(message));
  }

  function input({ target }) {
    const field = fields.find(({ name }) => name === target.name);
    typed[field.name] = field.note(target, typed[field.name]);
    mark(field, "");
    hideWhatDoesNotApply();
    changed();
  }

  // read gives the fields' values. An empty field has none.
  function read() {
    for (const field of fields) mark(field, "");
    return Object.fromEntries(applying().map((field) => [field.name, valueOf(field, textOf(field))]));
  }

  // blame shows a refusal beside the field that the API names, as in edits[1].add_rule.rule.cidr, and reports whether there is one.
  function blame(where = "", message) {
    const field = where.split(/\W+/).reverse().map((part) => applying().find(({ name }) => name === part)).find(Boolean);
    if (!field) return false;
    mark(field, message);
    nodes.get(field).closest("details")?.setAttribute("open", "");
    nodes.get(field).querySelector("[name]")?.focus();
    return true;
  }

  hideWhatDoesNotApply();
  const grid = (some) => el("div", { class: "field-grid" }, some.map((field) => nodes.get(field)));
  const more = extra.length > 0 && el("details", { open: extra.some(({ name }) => name in typed) }, el("summary", {}, "More options"), grid(extra));
  return { node: el("fieldset", { input, hidden: fields.length === 0 }, grid(usual), more), read, blame };
}
