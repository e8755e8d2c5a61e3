// The token is kept for this tab alone, and travels only in a header.
const tokenKey = "palisade-token";
const identityKey = "palisade-identity";
const patienceMS = 10_000;

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);
export const forgetToken = () => sessionStorage.clear();

// Whose token it is stays known through a reload, when the API may be unable to say.
export const identity = () => JSON.parse(sessionStorage.getItem(identityKey));
export const setIdentity = (me) => sessionStorage.setItem(identityKey, JSON.stringify(me));

// path is a template tag: what is put into it cannot leave its segment.
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

let clockOffsetMS = 0;

// controllerTime is the present by the controller's clock, to the second.
export const controllerTime = () => Date.now() + clockOffsetMS;

// get reads from the API. A list in the query repeats its parameter. A refused token also fires "unauthorized" on the window.
export async function get(route, query = {}) {
  const search = new URLSearchParams(Object.entries(query).flatMap(([name, values]) => [values].flat().filter(Boolean).map((value) => [name, value])));
  const token = sessionStorage.getItem(tokenKey);
  const response = await fetch(`/v1${route}?${search}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(patienceMS),
  }).catch(() => {
    throw new Error("the controller does not answer");
  });
  clockOffsetMS = Date.parse(response.headers.get("Date")) - Date.now() || 0;
  if (response.ok) return response.json();
  const { message, field } = await response.json().catch(() => ({ message: `the controller answered ${response.status}` }));
  if (response.status === 401 && token === sessionStorage.getItem(tokenKey)) dispatchEvent(new CustomEvent("unauthorized", { detail: message }));
  throw Object.assign(new Error(response.status === 422 && field ? `${field}: ${message}` : message), { status: response.status });
}

// getList reads a list until it has so many items, or the list ends. A page may be short or empty, and still have a next.
export async function getList(route, query = {}, { cursor, count = Infinity, atLeast = count } = {}) {
  const items = [];
  let page;
  do {
    page = await get(route, { ...query, cursor, limit: Math.min(count - items.length, 1000) });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor && items.length < atLeast);
  return { ...page, items };
}
