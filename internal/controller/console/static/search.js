import { get, path } from "./api.js";
import { byName, card, code, el, empty, form, go, input, link, muted } from "./dom.js";
import { live, table } from "./live.js";

const kinds = {
  vm: ["VM", (hit) => path`/tenants/${hit.tenant}/vms/${hit.id}`],
  group: ["group", (hit) => path`/tenants/${hit.tenant}/groups/${hit.id}`],
  floating_address: ["floating address, detached", (hit) => path`/tenants/${hit.tenant}/floating`],
  host: ["host", (hit) => path`/hosts/${hit.id}`],
  tenant: ["tenant", (hit) => path`/tenants/${hit.id}`],
};

export const searchBox = (text) =>
  form({}, ({ q }) => go(`/search?${new URLSearchParams({ q })}`), input("q", "Search by name or address", { type: "search", required: true, value: text }));

export function searchPage(query, operator) {
  if (!query.q?.trim()) return card("Search", null, empty("Type a name, an address or an id."));
  const columns = [
    { title: "Name", cell: (hit) => el("strong", {}, link(kinds[hit.kind][1](hit), hit.name)) },
    { title: "Kind", cell: (hit) => kinds[hit.kind][0] },
    operator && { title: "Tenant", cell: (hit) => hit.tenant && link(path`/tenants/${hit.tenant}`, hit.tenant_name) },
    { title: "Address", cell: (hit) => hit.address && code(hit.address) },
    { title: "Id", cell: (hit) => muted(hit.id) },
  ].filter(Boolean);
  const draw = ({ items, more }) => [
    items.length > 0 ? table(columns, items.toSorted((a, b) => byName(a.name, b.name))) : empty("Nothing has that address or id, and no name starts that way."),
    more && el("p", { class: "muted more" }, `More match. Type more of the name${operator ? ", or TENANT/NAME" : ""}.`),
  ];
  return card("Search", null, live({ load: () => get("/search", query), draw }));
}
