import { get, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { badge, buttons, card, chips, el, empty, form, go, input, link, muted, plural, prose } from "./dom.js";
import { text } from "./fields.js";
import { live, numeric, pagedTable } from "./live.js";
import { mergeNetworks } from "./merge.js";
import { change } from "./preview.js";
import { mayEditTenant } from "./rights.js";
import { description, listField, listRoute, readListText } from "./rules.js";

const entryFields = (list) => [listField("entries", { value: list.entries?.join("\n") ?? "" }), description(list)];

const entriesIn = (tenant, text = "") => (text.trim() ? readListText(tenant, "entries", "entries", text) : []);

const readList = async ({ tenant, name }) => ({ tenant, ...(await get(listRoute(tenant, name))) });

const createList = defineAction("create-list", {
  label: "New list",
  verb: "Create",
  allowed: mayEditTenant,
  title: () => "New address list",
  about: () => "It opens nothing until a rule names it. It matches only the outside, and never the tenant's VMs.",
  fields: () => [text("name", "Name", { required: true, placeholder: "office" }), entryFields({})],
  request: async ({ tenant }, { entries, ...spec }) =>
    change(tenant, [{ put_address_list: { ...spec, entries: await entriesIn(tenant, entries), if_absent: true } }], { title: `Create address list ${spec.name}` }),
});

const editList = defineAction("edit-list", {
  label: "Edit",
  verb: "Apply",
  previews: true,
  allowed: mayEditTenant,
  load: readList,
  title: ({ name }) => `Edit address list ${name}`,
  about: ({ keeper }) => ["These entries replace all that it has. An address that stays loses no packet.", keeper && ` Its keeper, ${keeper}, may undo your edit.`],
  fields: entryFields,
  async rebase(typed, old, latest) {
    if (!("entries" in typed)) return typed;
    return { ...typed, entries: mergeNetworks(old.entries, await entriesIn(old.tenant, typed.entries), latest.entries).join("\n") };
  },
  request: async ({ tenant, name, etag }, { entries, description = "" }) =>
    change(tenant, [{ put_address_list: { name, entries: await entriesIn(tenant, entries), description, if_match: etag } }]),
});

const deleteList = defineAction("delete-list", {
  label: "Delete",
  danger: true,
  allowed: mayEditTenant,
  load: readList,
  title: ({ name }) => `Delete address list ${name}`,
  about: () => "Only a list that no rule names can be deleted, so this closes nothing.",
  destroys: ({ name }) => name,
  request: ({ tenant, name, etag }) => change(tenant, [{ delete_address_list: { name, if_match: etag } }]),
  leadsTo: ({ tenant }) => path`/tenants/${tenant}/address-lists`,
});

const users = (tenant, list) => chips(list.used_by.map((group) => link(path`/tenants/${tenant}/groups/${group}`, group)));

export function listsView(tenant, query) {
  const route = path`/tenants/${tenant}/address-lists`;
  const columns = [
    { title: "Name", cell: (list) => chips(el("strong", {}, link(listRoute(tenant, list.name), list.name)), list.pending && badge("pending", "warn")) },
    { title: "Description", cell: (list) => list.description && muted(list.description) },
    numeric("Entries", (list) => list.size),
    { title: "Used by", cell: (list) => users(tenant, list) },
  ];
  const filter = form({}, (values) => go(`${route}?${new URLSearchParams(values)}`), input("address", "Find by address", { value: query.address }));
  return card("Address lists", buttons(filter, createList({ tenant }, "primary")),
    pagedTable(route, query, columns, query.address ? "No list holds that address." : "This tenant has no address lists.", { keyOf: (list) => list.name }));
}

export function listView(tenant, name) {
  const target = { tenant, name };
  let known;
  // A list may be long, so its entries are read again only if it has changed.
  async function load() {
    const now = known && (await get(listRoute(tenant, name), { entries: false }));
    return (known = now && now.etag === known.etag ? { ...now, entries: known.entries } : await get(listRoute(tenant, name)));
  }
  const draw = (list) =>
    card([`Address list ${list.name} `, muted(list.description && [prose(list.description), " · "], plural(list.size, "network")), list.pending && [" ", badge("pending", "warn")]],
      buttons(deleteList(target), editList(target, "primary")),
      el("div", {}, list.used_by.length > 0 ? chips(muted("Used by"), users(tenant, list)) : muted("No rule names it.")),
      list.size > 0 ? el("pre", { class: "entries" }, list.entries.join("\n")) : empty("This list has no entries, so its rules allow nothing."));
  return live({ load, draw });
}
