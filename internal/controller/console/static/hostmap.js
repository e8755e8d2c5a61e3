import { get, path } from "./api.js";
import { badge, byName, card, chips, el, empty, link, muted, number, plural } from "./dom.js";
import { marksOf, stateOf, states } from "./hosts.js";
import { live } from "./live.js";

// Up to so many hosts, the map has room for their names, or for a cell each. Past that, a cell is a rack.
const [namedUpTo, cellsUpTo] = [60, 4000];
const troubledShown = 24;
const worstFirst = ["none", "fenced", "quiet", "unknown", "lagging", "off", "held"];

const sizeOf = (sets) => sets.reduce((sum, set) => sum + set.hosts.length, 0);
const setsOf = (racks) => racks.flatMap((rack) => rack.sets);
const rackName = (rack) => rack.name || "no rack";
const inState = (sets, state) => sets.filter((set) => stateOf(set) === state);

function hostCells(rack, named) {
  const cells = rack.sets.flatMap((set) => {
    const [state, marks] = [stateOf(set), marksOf(set)];
    return set.hosts.map((name) => ({ name, look: ["cell", state, ...marks].join(" "), title: [name, states[state][0], ...marks].join(" · ") }));
  });
  return el("div", { class: "rack", "data-key": rack.name },
    el("h3", { title: rackName(rack) }, rackLink(rack, {}, rackName(rack))),
    el("div", { class: "cells" }, cells.sort((a, b) => byName(a.name, b.name)).map(({ name, look, title }) =>
      el("a", { href: path`#/hosts/${name}`, class: look, title, tabindex: !named && "-1", "data-key": name }, named && name))));
}

const rackLink = ({ zone, name }, attributes, text) => el("a", { href: `#/rack?${new URLSearchParams({ zone, name })}`, ...attributes }, text);

// A rack's cell has the colour of its worst host.
function rackCell(rack) {
  const counts = worstFirst.map((state) => [state, sizeOf(inState(rack.sets, state))]).filter(([, n]) => n > 0);
  const title = [rackName(rack), ...counts.map(([state, n]) => `${number(n)} ${states[state][0]}`)].join(" · ");
  return rackLink(rack, { class: `cell ${counts[0][0]}`, title, "data-key": rack.name });
}

function legend(sets) {
  const entry = (look, ...text) => el("span", {}, el("i", { class: `cell ${look}` }), text);
  return el("div", { class: "legend" },
    Object.entries(states).map(([state, [label]]) => entry(state, el("b", {}, number(sizeOf(inState(sets, state)))), label)),
    entry("held witness", "witness"), entry("held cordoned", "cordoned"));
}

function troubled(sets) {
  const hosts = worstFirst.slice(0, -1).flatMap((state) => inState(sets, state).flatMap((set) => set.hosts.map((name) => [name, state])));
  const shown = hosts.slice(0, troubledShown).sort(([a], [b]) => byName(a, b));
  return el("div", { class: "troubled" }, chips(
    shown.map(([name, state]) => link(path`/hosts/${name}`, badge(`${name}: ${states[state][0]}`, states[state][1]))),
    hosts.length > shown.length && muted(`and ${number(hosts.length - shown.length)} more`)));
}

function drawMap(racks, look) {
  const zones = [...Map.groupBy(racks.toSorted((a, b) => byName(a.zone, b.zone) || byName(a.name, b.name)), (rack) => rack.zone)];
  return [
    legend(setsOf(racks)),
    look === "whole" && [troubled(setsOf(racks)), el("p", { class: "muted more" }, "Each square is a rack, in the colour of its worst host.")],
    zones.map(([zone, members]) => [
      racks.some((rack) => rack.zone) && el("h3", { class: "zone" }, zone || "no zone", " ", muted(plural(sizeOf(setsOf(members)), "host"))),
      el("div", { class: `racks ${look}`, "data-key": zone }, members.map((rack) => (look === "whole" ? rackCell(rack) : hostCells(rack, look === "named")))),
    ]),
  ];
}

export function hostMap() {
  const draw = ({ racks }) => {
    const hosts = sizeOf(setsOf(racks));
    return hosts === 0 ? empty("No host is enrolled yet.") : drawMap(racks, hosts > cellsUpTo ? "whole" : hosts > namedUpTo ? "small" : "named");
  };
  return card("Hosts by rack", null, live({ load: () => get("/racks"), draw }));
}

export function rackPage({ zone = "", name = "" }) {
  const load = async () => (await get("/racks")).racks.filter((rack) => rack.zone === zone && rack.name === name);
  const draw = (racks) => (racks.length > 0 ? drawMap(racks, sizeOf(setsOf(racks)) > cellsUpTo ? "small" : "named") : empty("No host is in that rack."));
  return card(`Hosts in ${rackName({ name })}`, null, live({ load, draw }));
}
