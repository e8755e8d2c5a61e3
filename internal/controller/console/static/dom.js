// Pages are built from nodes, never from markup, so text from the API stays text.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node[`on${name}`] = value;
    else if (value !== undefined && value !== false) node.setAttribute(name, value === true ? "" : value);
  }
  return put(node, children);
}

// put replaces a node's children. It flattens arrays, and skips what a failed && leaves.
export function put(node, ...children) {
  node.replaceChildren(...children.flat(Infinity).filter((child) => child || child === 0));
  return node;
}

const likeness = (node) => `${node.nodeName} ${node.dataset?.key}`;

// morph is put for a part that is drawn again. It keeps each node that has a counterpart among the new ones, by its
// tag and its data-key, and so keeps the focus, the selection and opened entries. Of handlers, it renews only a click's.
export function morph(node, ...children) {
  adopt(node, put(document.createDocumentFragment(), children));
}

function adopt(node, model) {
  const spare = Map.groupBy([...node.childNodes].reverse(), likeness);
  const wanted = [...model.childNodes].map((child) => {
    const old = spare.get(likeness(child))?.pop();
    return old ? imitate(old, child) : child;
  });
  for (const unused of [...spare.values()].flat()) unused.remove();
  let next = node.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else node.insertBefore(child, next);
  }
}

function imitate(node, model) {
  if (node instanceof Text) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  for (const name of node.getAttributeNames()) if (name !== "open" && !model.hasAttribute(name)) node.removeAttribute(name);
  for (const name of model.getAttributeNames()) if (node.getAttribute(name) !== model.getAttribute(name)) node.setAttribute(name, model.getAttribute(name));
  node.onclick = model.onclick;
  adopt(node, model);
  return node;
}

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const link = (route, ...children) => el("a", { href: `#${route}` }, children);
export const badge = (text, tone) => el("span", { class: `badge ${tone || ""}` }, text);
export const muted = (...children) => el("span", { class: "muted" }, children);
export const code = (text) => el("code", {}, text);
// prose holds a user's words in a line of other text, which they would reorder if they ran from right to left.
export const prose = (text) => el("bdi", {}, text);
export const empty = (text) => el("p", { class: "empty" }, text);

export const card = (title, aside, ...body) =>
  el("section", { class: "card" }, el("div", { class: "card-head" }, el("h2", {}, title), aside), body);

export const figure = (label, value, note) =>
  el("div", { class: "figure" }, el("dt", {}, label), el("dd", {}, el("strong", {}, value), muted(note)));

// form calls submit with its fields' values, trimmed. It is marked as sent until more is typed.
export function form(attributes, submit, ...children) {
  const send = (event) => {
    event.preventDefault();
    event.target.dataset.sent = true;
    submit(Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, value.trim()])), event.target);
  };
  const node = el("form", { ...attributes, submit: send }, children);
  node.addEventListener("input", () => delete node.dataset.sent);
  return node;
}

export const input = (name, label, attributes = {}) =>
  el("input", { name, "aria-label": label, placeholder: label, autocomplete: "off", spellcheck: "false", ...attributes });

export const chips = (...items) => el("div", { class: "chips" }, items);

export const buttons = (...items) => el("div", { class: "buttons" }, items);

export const byName = new Intl.Collator("en", { numeric: true }).compare;

export const go = (route) => (location.hash = route);

export const number = (n) => n.toLocaleString("en");
export const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export function memory(mib) {
  const steps = Math.min(3, Math.floor(Math.log2(Math.max(mib, 1)) / 10));
  return `${number(+(mib / 1024 ** steps).toFixed(1))} ${"MGTP"[steps]}iB`;
}

// moment writes local time with its zone, as 2026-03-01 14:05:09 +01:00. Without that, one hour of autumn would read as another.
export function moment(time) {
  const date = new Date(time);
  const east = -date.getTimezoneOffset();
  const offset = new Date(Math.abs(east) * 60_000).toISOString().slice(11, 16);
  return `${date.toLocaleString("sv")} ${east < 0 ? "-" : "+"}${offset}`;
}

// duration never takes a figure that is missing for zero.
export function duration(ms) {
  if (ms === undefined) return "unknown";
  if (ms < 1000) return `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`;
  if (ms < 120_000) return `${+(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${number(Math.round(ms / 3_600_000))} h`;
}
