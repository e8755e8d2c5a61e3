// The token is kept for this tab alone, and travels only in a header.
const tokenKey = "palisade-token";
const patienceMS = 10_000;

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);
export const forgetToken = () => sessionStorage.removeItem(tokenKey);

// path is a template tag: what is put into it cannot leave its segment.
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

let clockOffsetMS = 0;

// controllerTime is the present by the controller's clock, to the second.
export const controllerTime = () => Date.now() + clockOffsetMS;

// get reads from the API. A refused token also fires "unauthorized" on the window.
export async function get(route, query = {}) {
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const response = await fetch(`/v1${route}?${search}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(patienceMS),
  }).catch(() => {
    throw new Error("the controller does not answer");
  });
  clockOffsetMS = Date.parse(response.headers.get("Date")) - Date.now() || 0;
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: `the controller answered ${response.status}` }));
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthorized", { detail: message }));
  throw new Error(message);
}

export async function getAll(route) {
  const items = [];
  let cursor;
  do {
    const page = await get(route, { cursor, limit: 1000 });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor);
  return items;
}
