// The token is kept for this tab alone, and travels only in a header.
const tokenKey = "palisade-token";
const patienceMS = 10_000;

// recall and keep hold values for this tab, through reloads.
export const recall = (name) => JSON.parse(sessionStorage.getItem(`palisade-${name}`));
export const keep = (name, value) => sessionStorage.setItem(`palisade-${name}`, JSON.stringify(value));

// A page that Back revives may have its own, older copy of sessionStorage, while localStorage is the same for all.
// So a token counts only while the tab's mark there holds the time of that token's sign-in. A mark is no secret.
const markPrefix = "palisade-signed-in-";
// A closed tab leaves its mark behind.
const marksKept = 1000;
// The tab's first page names the mark, and no sign-out renames it, so that all its pages share one.
const mark = recall("mark") ?? markPrefix + crypto.randomUUID();
keep("mark", mark);

export const isSignedOutElsewhere = () => sessionStorage.getItem(tokenKey) !== null && Number(localStorage.getItem(mark)) !== recall("since");
export const ownToken = () => (isSignedOutElsewhere() ? null : sessionStorage.getItem(tokenKey));
export const hasToken = () => ownToken() !== null;

export function setToken(token) {
  const marks = Object.keys(localStorage).filter((key) => key.startsWith(markPrefix)).sort((a, b) => localStorage[b] - localStorage[a]);
  for (const old of marks.slice(marksKept)) localStorage.removeItem(old);
  keep("since", Date.now());
  localStorage.setItem(mark, recall("since"));
  sessionStorage.setItem(tokenKey, token);
}

export function forgetTab() {
  if (hasToken()) localStorage.removeItem(mark); // Otherwise it may be that of a later sign-in.
  sessionStorage.clear();
  keep("mark", mark);
}

// Whose token it is stays known through a reload, when the API may be unable to say.
export const identity = () => recall("identity");

// path is a template tag: what is put into it cannot leave its segment.
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

let clockOffsetMS = 0;
let version = "0";

// controllerTime is the present by the controller's clock, to the second.
export const controllerTime = () => Date.now() + clockOffsetMS;

// recentVersion dates a new write.
export const recentVersion = () => version;

// The browser's own errors are not passed on, since some have a code, and would be taken for the API's refusals.
const noAnswer = () => Promise.reject(new Error("the controller does not answer"));

// The console repeats a write under its key by itself.
const adviceOnKeys = /: [^:]*Idempotency-Key$/;

// call makes one request. A list in the query repeats its parameter. An error has the fields of the API's refusal,
// so it has no code if the API gave no answer. If the tab's own token is refused, "unauthorized" fires on the window too.
export async function call(method, route, { query = {}, body, headers, token = ownToken() } = {}) {
  const search = new URLSearchParams(Object.entries(query).flatMap(([name, values]) => [values].flat().filter(Boolean).map((value) => [name, value])));
  const response = await fetch(`/v1${route}?${search}`, {
    method,
    headers: { Authorization: `Bearer ${token}`, ...headers },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(patienceMS),
  }).catch(noAnswer);
  clockOffsetMS = Date.parse(response.headers.get("Date")) - Date.now() || 0;
  version = response.headers.get("Palisade-Version") ?? version;
  if (response.ok) return response.status === 204 ? {} : response.json().catch(noAnswer);
  const refusal = await response.json().catch(() => ({ message: `the controller answered ${response.status}` }));
  if (response.status === 401 && token === ownToken()) dispatchEvent(new CustomEvent("unauthorized", { detail: refusal.message }));
  throw Object.assign(new Error(), refusal, { status: response.status, message: refusal.message?.replace(adviceOnKeys, "") });
}

export const get = (route, query) => call("GET", route, { query });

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
