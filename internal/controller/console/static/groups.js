import { path } from "./api.js";
import { badge, buttons, card, chips, el, empty, link, morph, muted, plural, prose } from "./dom.js";
import { addMember, addRule, createGroup, deleteGroup, describeGroup, editRule, removeMember, removeRule, renameGroup } from "./group-actions.js";
import { getOrRecall, historyTable, whileThere } from "./history.js";
import { live, naturally, numeric, pagedTable, rowActions, table } from "./live.js";
import { endColumn, otherSetsWith, peer, setsWith, towards, traffic } from "./rules.js";
import { vmColumns } from "./vms.js";

export function groupsView(tenant) {
  const route = path`/tenants/${tenant}/groups`;
  const rules = (direction) => (group) => group.rules.filter((rule) => rule.direction === direction).length;
  const columns = [
    { title: "Name", cell: (group) => el("strong", {}, link(route + path`/${group.id}`, group.name)) },
    { title: "Description", cell: (group) => group.description && muted(group.description) },
    numeric("Members", (group) => group.members),
    numeric("Ingress rules", rules("ingress")),
    numeric("Egress rules", rules("egress")),
  ];
  return card("Groups", createGroup({ tenant }, "primary"), pagedTable(route, naturally, columns, "This tenant has no groups."));
}

function rulesCard(tenant, { id, name, description, members, rules, rule_sets: sets }) {
  const target = { tenant, id, name };
  const columns = [
    { title: "Direction", cell: (rule) => rule.direction },
    { title: "Traffic", cell: traffic },
    { title: "Peer", cell: (rule) => [muted(towards(rule)), peer(tenant, rule)] },
    { title: "Description", cell: (rule) => rule.description && muted(rule.description) },
    rules.some((rule) => rule.expires) && endColumn,
    { title: "Id", cell: (rule) => muted(rule.id) },
    sets && { title: "Rule sets", cell: (rule) => chips(setsWith(rule, sets).map((set) => badge(set))) },
    rowActions((rule) => [editRule, removeRule].map((button) => button({ ...target, rule, otherSets: otherSetsWith(rule, sets) }))),
  ];
  return card([`Group ${name} `, muted(description && [prose(description), " · "], plural(members, "member"))],
    buttons(renameGroup(target), describeGroup(target), deleteGroup(target), addRule(target, "primary")),
    rules.length > 0 ? table(columns, rules) : empty("This group has no rules, so it allows nothing."));
}

export function groupView(tenant, id, operator) {
  const route = path`/tenants/${tenant}/groups/${id}`;
  // The address may have the group's name, and whether a token may add members goes by its id.
  const adding = buttons();
  const draw = (group) => {
    morph(adding, addMember({ tenant, id: group.id }));
    return rulesCard(tenant, group);
  };
  const columns = [...vmColumns(operator), rowActions((vm) => removeMember({ tenant, id, vm }))];
  return [
    live({ load: () => getOrRecall(tenant, "group", id), draw }),
    whileThere(card("Members", adding, pagedTable(`${route}/members`, naturally, columns, "This group has no members."))),
    card("History", null, historyTable(path`/tenants/${tenant}`, { group: id })),
  ];
}
