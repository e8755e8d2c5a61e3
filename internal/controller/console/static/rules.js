// Rules and blocks name traffic in the same way, in tables and in forms.
import { call, path } from "./api.js";
import { code, el, link, moment, muted } from "./dom.js";
import { choice, lines, text } from "./fields.js";
import { parseCount, parseSeconds } from "./units.js";

// trafficText writes a rule's protocol and ports as explain takes them.
const trafficText = ({ protocol = "any", ports, icmp_type, icmp_code }) =>
  [protocol.replace(/^\d/, "ip/$&"), ports, icmp_type, icmp_code].filter((part) => part !== undefined).join("/");

export const traffic = (rule) => code(trafficText(rule));

export const listRoute = (tenant, name) => path`/tenants/${tenant}/address-lists/${name}`;

const outsideName = (rule) => (rule.peer_service ? `service:${rule.peer_service}` : rule.peer_dns && `dns:${rule.peer_dns}`);
const peerText = (rule) => outsideName(rule) ?? (rule.peer_list ? `@${rule.peer_list}` : (rule.cidr ?? rule.peer_name ?? rule.peer_group));

export const peer = (tenant, rule) =>
  rule.cidr || outsideName(rule) ? code(peerText(rule)) : link(rule.peer_list ? listRoute(tenant, rule.peer_list) : path`/tenants/${tenant}/groups/${rule.peer_group}`, peerText(rule));

export const towards = (rule) => (rule.direction === "ingress" ? " from " : " to ");

export const ruleText = (rule) => `${rule.direction} ${trafficText(rule)}${towards(rule)}${peerText(rule)}`;

export const setsWith = (rule, sets = []) => sets.filter((set) => set.rules.includes(rule.id)).map((set) => set.id);
export const otherSetsWith = (rule, sets) => setsWith(rule, sets).filter((set) => set !== "own");

export const endColumn = { title: "Ends", cell: ({ expires }) => (expires ? el("time", {}, moment(expires)) : muted("never")) };

// A list's text is read by the controller, as the command line reads a file. Its field keeps blank lines, so that a refusal names the right one.
export const listField = (name, options) => lines(name, "Addresses or networks", {
  placeholder: "198.51.100.7\n203.0.113.0/24", parse: (_, whole) => whole,
  hint: "Give one on each line, or paste a table or JSON. IPv6 entries are passed over, since VMs have only IPv4.", ...options,
});

// readListText gives the entries or the blocks in the text of a field.
export const readListText = (tenant, as, field, text) => call("POST", path`/tenants/${tenant}/read-list`, { body: { as, text } })
  .then((found) => found[as], (error) => Promise.reject(Object.assign(error, error.field === "text" && { field })));

const namedProtocols = ["tcp", "udp", "icmp", "any"];

export function trafficFields({ protocol, ports = "", icmp_type = "", icmp_code = "" }) {
  const named = namedProtocols.includes(protocol);
  const under = (...protocols) => ({ half: true, when: (texts) => protocols.includes(texts.kind) });
  return [
    choice("kind", "Protocol", { options: [...namedProtocols.map((name) => [name]), ["other", "another, by number"]], value: named ? protocol : "other", half: true, beginsRow: true }),
    text("ports", "Ports", { value: String(ports), placeholder: "all, or 443, or 8000-8999", parse: (typed) => (typed.toLowerCase() === "all" ? undefined : typed), ...under("tcp", "udp") }),
    text("protocol", "IP protocol number", { value: named ? "" : protocol, required: true, ...under("other") }),
    text("icmp_type", "ICMP type", { value: String(icmp_type), placeholder: "all", parse: parseCount, beginsRow: true, ...under("icmp") }),
    text("icmp_code", "ICMP code", { value: String(icmp_code), placeholder: "all", parse: parseCount, ...under("icmp") }),
  ];
}

// withProtocol turns the values of trafficFields into the API's.
export const withProtocol = ({ kind, protocol = kind, ...rest }) => ({ protocol, ...rest });

export const description = (described) => text("description", "Description", { value: described.description ?? "", placeholder: "optional" });

export const lifetime = text("ttl_seconds", "Lasts for", { placeholder: "until it is removed", hint: "With a time such as 90m or 30d, it ends by itself.", parse: parseSeconds });
