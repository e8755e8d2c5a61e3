// Some lists give a tenant only by its id. A tenant is never renamed, so each name is asked for once.
import { get, path } from "./api.js";
import { link, muted } from "./dom.js";

const names = new Map();

async function learn(id) {
  const { name } = await get(path`/tenants/${id}`).catch((error) => (error.status === 404 ? {} : Promise.reject(error)));
  names.set(id, name);
}

export async function withTenantNames(items) {
  await Promise.all([...new Set(items.map((item) => item.tenant))].filter((id) => id && !names.has(id)).map(learn));
  return items.map((item) => ({ ...item, tenant_name: names.get(item.tenant) }));
}

export const tenantColumn = {
  title: "Tenant",
  cell: ({ tenant, tenant_name }) => tenant && (tenant_name ? link(path`/tenants/${tenant}`, tenant_name) : [link(path`/tenants/${tenant}/history`, tenant), muted(" deleted")]),
};
