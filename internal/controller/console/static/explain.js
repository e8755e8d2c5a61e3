import { get, path } from "./api.js";
import { badge, card, code, el, empty, form, go, input, link, muted, number } from "./dom.js";
import { live } from "./live.js";
import { peer, towards, traffic } from "./rules.js";
import { timeField, withTimes } from "./time.js";

export function explainView(tenant, query) {
  const { from, to, traffic } = query;
  const route = path`/tenants/${tenant}/explain`;
  const field = (name, label, value, placeholder) => el("label", {}, label, input(name, label, { value, placeholder, required: true }));
  // The past is a time or a version, so typing one clears the other.
  const clearOther = ({ target }) => {
    const other = { at: "version", version: "at" }[target.name];
    if (!other) return;
    ask.elements[other].value = "";
    ask.elements[other].setCustomValidity("");
  };
  const submit = withTimes(({ version, at, ...flow }) => go(`${route}?${new URLSearchParams({ ...flow, at: version || at })}`));
  const ask = form({ class: "fields", input: clearOther }, submit,
    field("from", "From", from, "a VM or an address"),
    field("to", "To", to, "a VM or an address"),
    field("traffic", "Traffic", traffic, "tcp/443"),
    timeField("at", "At, if in the past", query.at),
    el("label", {}, "Or at version", input("version", "Or at version", { value: /^\d+$/.test(query.at) && query.at, placeholder: "the newest", pattern: "\\s*\\d*\\s*" })),
    el("button", { class: "primary" }, "Explain"));
  const answer = from && to && traffic
    ? live({ load: () => get(route, query), draw: (explanation) => verdict(tenant, explanation, query.at) })
    : empty("Name two ends to see whether policy allows a flow between them, and why.");
  return card("Explain a flow", null, ask, answer);
}

function verdict(tenant, { allowed, in_force, version, egress, ingress, obstacles, covers }, at) {
  // A VM that is not running says nothing of how far the rules have got.
  const hindrance = obstacles?.every((obstacle) => obstacle.startsWith("VM ")) ? "a VM is in the way" : "not yet in force";
  return [
    el("div", { class: "title verdict" },
      el("strong", { class: allowed ? "allowed" : "denied" }, allowed ? "Allowed" : "Denied"),
      at ? badge("in the past", "warn") : in_force ? badge("in force") : badge(hindrance, "warn"),
      muted(`at version ${number(version)}`)),
    obstacles && el("ul", { class: "problems" }, obstacles.map((obstacle) => el("li", {}, obstacle))),
    covers && el("p", { class: "muted more" }, covers),
    el("div", { class: "sides" }, side(tenant, "Egress from", egress), side(tenant, "Ingress to", ingress)),
  ];
}

function side(tenant, title, { address, allowed, reason, matches }) {
  const match = ({ group, group_name, rule }) =>
    el("li", {}, link(path`/tenants/${tenant}/groups/${group}`, group_name), ": ", traffic(rule), towards(rule), peer(tenant, rule));
  return el("div", {},
    el("div", { class: "spread" }, el("h3", {}, title, " ", code(address)), allowed ? badge("allows", "good") : badge("denies", "bad")),
    el("p", {}, reason),
    matches && el("ul", {}, matches.map(match)));
}
