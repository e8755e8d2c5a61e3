import { get, path } from "./api.js";
import { badge, card, duration, el, form, go, input, link, moment, muted, number, plural } from "./dom.js";
import { pagedTable } from "./live.js";
import { tenantColumn, withTenantNames } from "./tenant-names.js";
import { timeField, withTimes } from "./time.js";

const detailsShown = 5;

const columns = (route) => [
  { title: "When", cell: (entry) => [el("time", {}, moment(entry.at)), el("br"), muted(`version ${number(entry.version)}`)] },
  { title: "Who", cell: (entry) => actor(route, entry) },
  { title: "What", cell: effects },
  { title: "Enforced after", cell: enforced },
];

// A token's name is whatever its maker chose, so its role stands beside it, and its link goes by id.
function actor(route, { actor, actor_name, actor_role }) {
  if (!actor) return muted("the controllers");
  return [Object.assign(link(`${route}/history?${new URLSearchParams({ token: actor })}`, actor_name || actor), { title: actor }), " ", badge(actor_role ?? "role unknown", actor_role === "operator" && "warn")];
}

function effects({ summary, note, details = [] }) {
  const lines = details.length > 0 ? [note, ...details.map((detail) => detail.text)].filter(Boolean) : [summary];
  const rest = lines.slice(detailsShown);
  return el("div", { class: "lines" }, lines.slice(0, detailsShown).join("\n"),
    rest.length > 0 && el("details", {}, el("summary", {}, `and ${plural(rest.length, "more line")}`), rest.join("\n")));
}

function enforced({ at, pending, failure, enforced_at }) {
  if (failure) return [badge(pending ? "not yet" : "failed", "bad"), muted(" ", failure)];
  // The two times may be of two controllers' clocks.
  return pending ? badge("not yet", "warn") : duration(enforced_at && Math.max(0, Date.parse(enforced_at) - Date.parse(at)));
}

function gaps({ items = [], missing = [], undone = [], namesakes }) {
  const gap = ({ after, through, until, summaries_only }) => el("li", {},
    `From version ${number(after + 1)} to ${number(through)}${until ? `, no later than ${moment(until)}` : ""}, `,
    summaries_only ? "there are only the latest entries, with no details." : "this controller's history is missing.");
  const notes = missing.map(gap);
  for (const { after, through } of undone) notes.push(el("li", {}, `A restore from a backup undid any change between versions ${number(after)} and ${number(through + 1)}.`));
  for (const [i, older] of items.slice(1).entries()) {
    if (Date.parse(older.at) > Date.parse(items[i].at)) notes.push(el("li", {}, `The clock steps back between versions ${number(older.version)} and ${number(items[i].version)}. The versions give the true order.`));
  }
  if (namesakes) notes.push(el("li", {}, `The name once stood for ${namesakes.join(", ")} too. To see those changes, give an id.`));
  return notes.length > 0 ? el("ul", { class: "problems" }, notes) : undefined;
}

// historyTable lists the changes under the API's route of a tenant, or for "" those of the fleet.
// One change can have thousands of details, so a page that the API ends early is left short.
export const historyTable = (route, query) =>
  pagedTable(`${route}/audit`, { order: "newest", ...query }, route ? columns(route) : columns(route).toSpliced(2, 0, tenantColumn), "No change matches.",
    { atLeast: 1, after: gaps, keyOf: (entry) => `${entry.version} ${entry.tenant}`, complete: route ? undefined : withTenantNames });

// getOrRecall reads a tenant's "group" or "vm". If that is gone, the error says what it was called, and when it was deleted.
export const getOrRecall = (tenant, kind, ref) => get(path`/tenants/${tenant}/${kind}s/${ref}`).catch(async (error) => {
  if (error.status !== 404) throw error;
  const { items: [last] } = await get(path`/tenants/${tenant}/audit`, { [kind]: ref, order: "newest", limit: 1 }).catch(() => Promise.reject(error));
  const end = last?.details?.find((detail) => detail.action === `delete_${kind}` && [detail[kind], detail[`${kind}_name`]].includes(ref));
  throw end ? Object.assign(error, { message: `${end[`${kind}_name`]} (${end[kind]}) was deleted at ${moment(last.at)}` }) : error;
});

// whileThere marks a card that is hidden once the subject of its page is gone.
export const whileThere = (card) => Object.assign(card, { className: `${card.className} while-there` });

export function historyView(route, query) {
  const names = route ? { group: "Group", vm: "VM", token: "Token", address: "Address" } : { token: "Token", address: "Address" };
  const ask = withTimes((values) => go(`${route}/history?${new URLSearchParams(values)}`));
  return card("History", muted(route ? "newest first" : "hosts, pools, tenants and tokens; by token or address, every tenant too"),
    form({ class: "fields narrow" }, ask,
      Object.entries(names).map(([name, label]) => el("label", {}, label, input(name, label, { value: query[name], placeholder: "any" }))),
      timeField("since", "Since", query.since), timeField("until", "Until", query.until),
      el("button", { class: "primary" }, "Filter")),
    historyTable(route, query));
}
