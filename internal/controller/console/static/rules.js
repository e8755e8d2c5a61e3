import { path } from "./api.js";
import { code, link } from "./dom.js";

// traffic writes a rule's protocol and ports as explain takes them.
export const traffic = (rule) =>
  code([rule.protocol.replace(/^\d/, "ip/$&"), rule.ports, rule.icmp_type, rule.icmp_code].filter((part) => part !== undefined).join("/"));

export const peer = (tenant, rule) =>
  rule.cidr ? code(rule.cidr) : link(path`/tenants/${tenant}/groups/${rule.peer_group}`, rule.peer_name ?? rule.peer_group);

export const towards = (rule) => (rule.direction === "ingress" ? " from " : " to ");
