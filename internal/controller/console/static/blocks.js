import { path } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, buttons, card, chips, code, form, go, input, muted } from "./dom.js";
import { choice, tick } from "./fields.js";
import { pagedTable, rowActions } from "./live.js";
import { change } from "./preview.js";
import { isOperator, mayEditTenant } from "./rights.js";
import { description, endColumn, lifetime, listField, readListText, traffic, trafficFields, withProtocol } from "./rules.js";

const isBare = ({ direction = "both", protocol = "any" }) => direction === "both" && protocol === "any";

const addBlocks = defineAction("add-blocks", {
  label: "Add block",
  verb: "Block",
  previews: true,
  allowed: mayEditTenant,
  title: () => "Block addresses",
  about: () => `A block denies flows of all the tenant's VMs, whatever the rules allow.${isOperator() ? " The tenant sees yours, and cannot lift it." : ""}`,
  fields: () => [
    listField("cidr", { required: true }),
    choice("direction", "Direction", { options: [["both", "both ways"], ["ingress", "ingress: they call the VMs"], ["egress", "egress: the VMs call them"]] }),
    trafficFields({ protocol: "any" }),
    description({}),
    lifetime,
    tick("cover_own_vms", "Cover own VMs: also block networks in which the tenant's VMs get their addresses"),
  ],
  async request({ tenant }, { cidr: text, cover_own_vms, description, ttl_seconds, ...flows }) {
    const listed = await readListText(tenant, "blocks", "cidr", text);
    // A line that names its own traffic keeps that, as it does on the command line.
    const blocks = listed.map((block) => ({ ...block, ...(isBare(block) && withProtocol(flows)), ttl_seconds: ttl_seconds ?? block.ttl_seconds, description: description ?? block.description }));
    return change(tenant, [{ add_blocks: { cover_own_vms, blocks } }], { ifPolicyUnchanged: true });
  },
});

const flowsOf = ({ cidr, direction, protocol, ports, icmp_type, icmp_code }) => ({ cidr, direction, protocol, ports, icmp_type, icmp_code });

const liftBlock = defineAction("lift-block", {
  label: "Lift",
  previews: true,
  allowed: ({ block }) => mayEditTenant() && (isOperator() || block.by === "tenant"),
  title: ({ block }) => `Lift the block of ${block.cidr}`,
  // A block has no etag of its own.
  request: ({ tenant, block }) => change(tenant, [{ remove_blocks: { blocks: [flowsOf(block)], by: block.by, set: block.set } }], { ifPolicyUnchanged: true }),
});

export function blocksView(tenant, query) {
  const route = path`/tenants/${tenant}/blocks`;
  const columns = [
    { title: "Network", cell: (block) => chips(code(block.cidr), block.pending && badge("pending", "warn")) },
    { title: "Direction", cell: (block) => block.direction ?? "both" },
    { title: "Traffic", cell: traffic },
    { title: "Description", cell: (block) => block.description && muted(block.description) },
    { title: "By", cell: (block) => chips(badge(block.by, block.by === "operator" && "warn"), block.set && block.set !== "own" && badge(block.set)) },
    endColumn,
    rowActions((block) => liftBlock({ tenant, block })),
  ];
  const filter = form({}, (values) => go(`${route}?${new URLSearchParams(values)}`), input("address", "Find by address", { value: query.address }));
  const keyOf = (block) => JSON.stringify([flowsOf(block), block.by, block.set]);
  return card("Blocks", buttons(filter, addBlocks({ tenant }, "primary")),
    pagedTable(route, query, columns, query.address ? "No block covers that address." : "Nothing is blocked.", { keyOf }));
}
