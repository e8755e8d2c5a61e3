import { get, getList, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { moment } from "./dom.js";
import { choice, lookup, text, wrong } from "./fields.js";
import { change, committing } from "./preview.js";
import { mayEditGroup, mayEditTenant, mayEditVM } from "./rights.js";
import { description, lifetime, otherSetsWith, ruleText, trafficFields, withProtocol } from "./rules.js";

const namesOffered = 30;
const mostLists = 1000;

async function firstNames(route) {
  const { items, next } = await getList(route, { order: "natural" }, { count: namesOffered });
  return { items: items.map(({ id, name }) => ({ id, name })), more: Boolean(next) };
}

export const firstGroups = (tenant) => firstNames(path`/tenants/${tenant}/groups`);

const groupRoute = ({ tenant, id }) => path`/tenants/${tenant}/groups/${id}`;

// readGroup takes a target that has a tenant and a group's id, and perhaps one of the group's rules or members.
// The rule is marked as gone if the group no longer has it.
async function readGroup(target) {
  const { id, name, description, etag, rules, rule_sets } = await get(groupRoute(target));
  const rule = target.rule && (rules.find((one) => one.id === target.rule.id) ?? { ...target.rule, gone: true });
  return { ...target, id, name, description, etag, rule, otherSets: rule && otherSetsWith(rule, rule_sets) };
}

// unchanged is an edit that does nothing but refuse its change if the group is no longer as it was read.
const unchanged = ({ id, etag }) => ({ update_group: { group: id, if_match: etag } });

// editGroup sends one edit by its own route, where a revocation is served before other writes.
const editGroup = (group, method, route, edit, body) =>
  committing(method, groupRoute(group) + route, { body, ifMatch: group.etag, tenant: group.tenant, edits: [unchanged(group), edit] });

const groupAction = (name, action) => defineAction(name, { previews: true, allowed: ({ id }) => mayEditGroup(id), load: readGroup, ...action });

const naming = (group) => [text("name", "Name", { value: group.name ?? "", required: true, placeholder: "web" }), description(group)];

export const createGroup = defineAction("create-group", {
  label: "New group",
  verb: "Create",
  allowed: mayEditTenant,
  title: () => "New group",
  about: () => "It begins with no rules and no members, so it opens and closes nothing.",
  fields: naming,
  request: ({ tenant }, spec) => change(tenant, [{ create_group: spec }], { title: `Create group ${spec.name}` }),
});

const describing = {
  verb: "Save",
  previews: false,
  request: (group, { name, description = "" }) =>
    committing("PATCH", groupRoute(group), { body: { name: name === group.name ? undefined : name, description }, ifMatch: group.etag }),
  leadsTo: groupRoute,
};

export const renameGroup = groupAction("rename-group", {
  ...describing,
  label: "Rename",
  allowed: mayEditTenant,
  title: (group) => `Rename or describe ${group.name}`,
  about: () => "Rules that name the group follow it, so this opens and closes nothing.",
  fields: naming,
});

// A token that is limited to groups cannot rename them.
export const describeGroup = groupAction("describe-group", {
  ...describing,
  label: "Describe",
  allowed: ({ id }) => !mayEditTenant() && mayEditGroup(id),
  title: (group) => `Describe ${group.name}`,
  fields: (group) => [description(group)],
});

export const deleteGroup = groupAction("delete-group", {
  label: "Delete",
  danger: true,
  allowed: (group) => mayEditTenant() && group.name !== "default",
  title: (group) => `Delete group ${group.name}`,
  about: () => "This deletes the group with all its rules.",
  destroys: (group) => group.name,
  request: (group) => editGroup(group, "DELETE", "", { delete_group: group.id }),
  leadsTo: ({ tenant }) => path`/tenants/${tenant}/groups`,
});

const ruleForm = {
  verb: "Apply",
  async load(target) {
    const [group, peers, lists] = await Promise.all([readGroup(target), firstGroups(target.tenant), getList(path`/tenants/${target.tenant}/address-lists`, {}, { count: mostLists })]);
    return { ...group, peers: peers.items, lists: lists.items.map(({ name }) => name) };
  },
  fields: ({ tenant, peers, lists, rule = { protocol: "tcp" } }) => [
    choice("direction", "Direction", { options: [["ingress", "ingress: the peer calls the members"], ["egress", "egress: the members call the peer"]], value: rule.direction }),
    trafficFields(rule),
    choice("peer_kind", "Peer", {
      options: [["cidr", "addresses"], ["group", "a group"], lists.length > 0 && ["list", "an address list"], ["dns", "a DNS name, for egress"], ["service", "a service, for egress"]].filter(Boolean),
      value: rule.peer_service ? "service" : rule.peer_dns ? "dns" : rule.peer_list ? "list" : rule.peer_group ? "group" : "cidr", half: true, beginsRow: true,
    }),
    text("cidr", "Address or network", { value: rule.cidr ?? "", placeholder: "192.0.2.0/24", required: true, half: true, when: ({ peer_kind }) => peer_kind === "cidr" }),
    lookup("peer_group", "Group", { tenant, kind: "group", first: peers, value: rule.peer_name ?? "", required: true, half: true, when: ({ peer_kind }) => peer_kind === "group" }),
    choice("peer_list", "Address list", { options: lists.map((name) => [name]), value: rule.peer_list, half: true, when: ({ peer_kind }) => peer_kind === "list" }),
    text("peer_dns", "DNS name", { value: rule.peer_dns ?? "", placeholder: "api.github.com, or *.pypi.org", required: true, half: true, when: ({ peer_kind }) => peer_kind === "dns" }),
    choice("peer_service", "Service", { options: [["api", "this API, on tcp/443"]], half: true, when: ({ peer_kind }) => peer_kind === "service" }),
    description(rule),
    rule.expires && choice("end", "End", { options: [["kept", `${moment(rule.expires)}, as now`], ["other", "another, or none"]] }),
    { ...lifetime, when: ({ end }) => end !== "kept", implies: { end: "other" } },
  ],
};

const ruleOf = ({ peer_kind, end, ...values }) => withProtocol(values);

function addingRule(group, values) {
  const rule = ruleOf(values);
  return editGroup(group, "POST", "/rules", { add_rule: { group: group.id, rule } }, rule);
}

export const addRule = groupAction("add-rule", {
  ...ruleForm,
  label: "Add rule",
  title: (group) => `Add a rule to ${group.name}`,
  request: addingRule,
});

export const editRule = groupAction("edit-rule", {
  ...ruleForm,
  label: "Edit",
  // An edit would move the rule to the group's own set, where it would stay open after the set's keeper had revoked it.
  allowed: ({ id, otherSets }) => mayEditGroup(id) && otherSets.length === 0,
  async load(target) {
    const group = await ruleForm.load(target);
    return group.otherSets.length === 0 ? group : wrong(`That rule now belongs to the rule set ${group.otherSets[0]}, so it cannot be edited here.`);
  },
  title: (group) => (group.rule.gone ? `Add a rule to ${group.name}` : `Edit a rule of ${group.name}`),
  about: ({ rule }) => rule.gone && "Someone has changed or removed the rule that you were editing. This adds yours, and leaves theirs as it is.",
  // What is left as it was is kept by the controller, which then spares a rule that the group has already.
  request(group, values) {
    if (group.rule.gone) return addingRule(group, { ...values, expires: values.end === "kept" ? group.rule.expires : undefined });
    const kept = { keep_expiry: values.end === "kept", keep_description: values.description === group.rule.description };
    const rule = ruleOf({ ...values, description: kept.keep_description ? undefined : values.description });
    return change(group.tenant, [unchanged(group), { remove_rule: { group: group.id, id: group.rule.id } }, { add_rule: { group: group.id, rule, ...kept } }]);
  },
});

export const removeRule = groupAction("remove-rule", {
  label: "Remove",
  danger: true,
  async load(target) {
    const group = await readGroup(target);
    return group.rule.gone ? wrong("Someone has changed or removed that rule.") : group;
  },
  title: (group) => `Remove a rule from ${group.name}`,
  about: ({ rule, otherSets }) => [`The rule is ${ruleText(rule)}.`, otherSets.map((set) => ` Whatever keeps the rule set ${set} may put it back.`)],
  request: (group) => editGroup(group, "DELETE", path`/rules/${group.rule.id}`, { remove_rule: { group: group.id, id: group.rule.id } }),
});

export const addMember = groupAction("add-member", {
  label: "Add member",
  verb: "Apply",
  load: async (target) => ({ ...(await readGroup(target)), vms: (await firstNames(path`/tenants/${target.tenant}/vms`)).items }),
  title: (group) => `Add a VM to ${group.name}`,
  fields: ({ tenant, vms }) => [lookup("vm", "VM", { tenant, kind: "vm", first: vms, required: true, placeholder: "its name" })],
  request: (group, { vm }) => change(group.tenant, [unchanged(group), { add_member: { group: group.id, vm } }], { title: `Add ${vm} to ${group.name}` }),
});

export const removeMember = groupAction("remove-member", {
  label: "Remove",
  danger: true,
  allowed: ({ vm }) => mayEditVM(vm),
  title: ({ name, vm }) => `Take ${vm.name} out of ${name}`,
  request: (group) => editGroup(group, "DELETE", path`/members/${group.vm.id}`, { remove_member: { group: group.id, vm: group.vm.id } }),
});
