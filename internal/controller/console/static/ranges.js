import { get, path } from "./api.js";
import { defineAction } from "./dialog.js";
import { buttons, card, code, empty } from "./dom.js";
import { text } from "./fields.js";
import { live, table } from "./live.js";
import { change } from "./preview.js";
import { mayEditTenant } from "./rights.js";

const addRange = defineAction("add-range", {
  label: "Add range",
  verb: "Apply",
  previews: true,
  allowed: mayEditTenant,
  title: () => "Add a range",
  about: () => "New VMs get their addresses from the tenant's ranges. No rule reaches the outside at an address in one.",
  fields: () => [text("cidr", "Private network", { required: true, placeholder: "10.0.0.0/16" })],
  request: ({ tenant }, { cidr }) => change(tenant, [{ add_range: cidr }]),
});

const removeRange = defineAction("remove-range", {
  label: "Remove",
  verb: "Apply",
  previews: true,
  allowed: mayEditTenant,
  title: ({ cidr }) => `Remove range ${cidr}`,
  about: () => "Only a range that has no VM can be removed.",
  request: ({ tenant, cidr }) => change(tenant, [{ remove_range: cidr }]),
});

export function rangesView(tenant) {
  const columns = [{ title: "Range", cell: (cidr) => code(cidr) }, { title: "", cell: (cidr) => removeRange({ tenant, cidr }) }];
  const draw = ({ ranges = [] }) =>
    card("Ranges", buttons(addRange({ tenant }, "primary")),
      ranges.length > 0 ? table(columns, ranges, (cidr) => cidr) : empty("This tenant has no ranges, so its VMs get their addresses from the pools."));
  return live({ load: () => get(path`/tenants/${tenant}`), draw });
}
