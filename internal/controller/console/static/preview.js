import { call, path } from "./api.js";
import { code, el, moment, muted, plural } from "./dom.js";

// committing makes the request of a write that rolls out. It is answered at its commit, and the activity list follows it from there.
export const committing = (method, route, more) => ({ method, route, ...more, query: { ...more?.query, wait: "committed" } });

// change makes the request for some edits of a tenant.
export const change = (tenant, edits, more) => committing("POST", path`/tenants/${tenant}/changes`, { body: { edits }, tenant, edits, ...more });

export async function preview({ tenant, edits }) {
  const found = await call("POST", path`/tenants/${tenant}/changes/preview`, { body: { edits } });
  return { ...found, endsMove: JSON.stringify(edits).includes('"ttl_seconds":') };
}

const times = /\d{4}-\d\d-\d\dT[\d:.]+Z/g;

// An end that counts from the commit is later in each preview, and that is no difference.
const gist = (found) => JSON.stringify({ ...found, etag: undefined }, (name, value) => (name === "members" ? undefined : value)).replace(times, (time) => (found.endsMove ? "" : time));

export const sameEffects = (a, b) => gist(a) === gist(b) && JSON.stringify(a.replaces) === JSON.stringify(b.replaces);

const inLocalTime = (rule) => code(rule.replace(times, moment));

function access({ group, members, rule, from, vm, peer, addresses, more_addresses: more }) {
  const whom = vm ? `for ${vm}, as a member of ${group}` : `for ${group} (${plural(members, "member")})`;
  return [inLocalTime(rule), muted(whom, peer && `, with ${peer} as the peer`, from && `, from ${moment(from)}`,
    addresses && `, by ${addresses.join(", ")}`, more && ` and ${plural(more, "more network")}`)];
}

export function effects({ opens, closes, blocks, unblocks, replaces = [], quarantines = [], lifts = [], attaches = [], detaches = [], address_lists: lists = [], ranges = [], partial }) {
  const part = (title, look, items, line) =>
    items.length > 0 && el("section", { class: look }, el("h3", {}, title), el("ul", {}, items.map((item) => el("li", {}, line(item)))));
  const [opening, closing] = [[opens, unblocks, lifts, attaches], [closes, blocks, quarantines, detaches]].map((lists) => lists.flat().length > 0);
  const notes = partial ? ["It does more than there is room to list."] : ranges.length > 0 ? [] : [
    !opening && "It opens nothing.", closing ? "Open connections that lose their access are cut." : "It closes nothing.",
    opening && "A block, a quarantine or the other end's rules may still deny a flow.",
    closes.length > 0 && quarantines.length === 0 && "Another group may still allow a flow.",
  ];
  return el("div", { class: "effects" },
    part("Replaces the end or description of", "replaces", replaces, inLocalTime),
    part("Address lists", "replaces", lists, String), part("Ranges", "replaces", ranges, String),
    part("Lifts", "opens", lifts, String), part("Begins", "closes", quarantines, String),
    part("Opens", "opens", opens, access), part("Lifts a block of", "opens", unblocks, inLocalTime),
    part("Closes", "closes", closes, access), part("Blocks", "closes", blocks, inLocalTime),
    part("Attaches", "opens", attaches, String), part("Detaches", "closes", detaches, String),
    el("p", { class: "hint" }, notes.filter(Boolean).join(" ")));
}
