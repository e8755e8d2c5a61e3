import { path } from "./api.js";
import { badge, chips, duration, el, link, muted, number } from "./dom.js";

const holdersShown = 3;

export const progressBar = ({ done, hosts }) => el("progress", { value: done, max: Math.max(hosts, 1) });

// holders names some of the hosts that a rollout waits for. Only an operator is told which they are.
export function holders({ done, hosts, waiting = [] }) {
  const shown = waiting.slice(0, holdersShown);
  const others = hosts - done - shown.length;
  return shown.length > 0 && chips(shown.map(holder), others > 0 && muted(`and ${number(others)} more`));
}

function holder({ host, name, fenced, loses_lease_in_ms }) {
  const state = loses_lease_in_ms ? ` loses its lease in ${duration(loses_lease_in_ms)}` : fenced ? " is fenced" : "";
  return link(path`/hosts/${host}`, badge(name + state, fenced ? "bad" : ""));
}
