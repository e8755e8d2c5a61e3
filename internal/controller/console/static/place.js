// A place is one entry of the tab's history. It remembers how the user left it, for a reload or a step back.
// The browser cannot do that by itself, since a page is drawn only as its answers arrive.
import { keep, recall } from "./api.js";

const placesKept = 100;
const controls = ":is(header, main) :is(a, button, input, select, summary)";

let places = new Map(recall("places"));
// here is the place that is drawn, and restoring says that its page is still coming in.
let here, restoring;

history.scrollRestoration = "manual";

// The address after the # says what is shown, so every view can be linked to. A parameter that is repeated gives a list.
export function address() {
  const [route, ...rest] = location.hash.slice(2).split("?");
  const parameters = new URLSearchParams(rest.join("?"));
  const query = Object.fromEntries([...parameters].map(([name, value]) => [name, parameters.getAll(name).length > 1 ? parameters.getAll(name) : value]));
  try {
    return { route: route.split("/").map(decodeURIComponent), query };
  } catch {
    return { route: ["unreadable"], query };
  }
}

export const remembered = () => places.get(here?.id) ?? {};

export function remember(facts) {
  if (!here) return;
  const all = { ...remembered(), ...facts };
  places.delete(here.id);
  places = new Map([...places, [here.id, all]].slice(-placesKept));
  keep("places", [...places]);
}

// namedControls gives each link, button and field a name that it will have again when the page is drawn anew.
function namedControls() {
  const nameOf = (node) => [node.closest("tr")?.dataset.key, node.localName, node.name || node.hash || node.textContent].join(" ");
  return [...Map.groupBy(document.querySelectorAll(controls), nameOf)].flatMap(([name, nodes]) => nodes.map((node, i) => [`${name} ${i}`, node]));
}

function leave() {
  if (restoring) return;
  const all = namedControls();
  // What a form has sent is in the next place's address, and says nothing of this one.
  const unsent = (node) => node.localName === "input" && node.value !== node.defaultValue && !node.form.dataset.sent;
  remember({
    scroll: scrollY,
    focus: all.find(([, node]) => node === document.activeElement)?.[0],
    typed: Object.fromEntries(all.filter(([, node]) => unsent(node)).map(([name, node]) => [name, node.value])),
    opened: all.filter(([, node]) => node.matches("[open] > summary")).map(([name]) => name),
  });
}

function restore() {
  if (!restoring) return;
  const { scroll = 0, focus, opened = [] } = remembered();
  for (const [name, node] of focus || opened.length > 0 ? namedControls() : []) {
    if (opened.includes(name)) node.parentNode.open = true;
    if (name === focus) node.focus({ preventScroll: true });
  }
  scrollTo(0, scroll);
  restoring = Boolean(document.querySelector("main .loading"));
}

// arrive calls draw for the page of the present address, and puts the user back where they were on it.
export function arrive(draw) {
  leave();
  // A tab or the search box keeps the focus on the page that it leads to.
  const focus = document.activeElement.closest("nav, search") ? remembered().focus : undefined;
  here = { id: history.state?.place ?? crypto.randomUUID(), hash: location.hash };
  history.replaceState({ ...history.state, place: here.id }, "");
  if (!places.has(here.id)) remember({ focus });
  draw();
  document.querySelector("main").focus({ preventScroll: true });
  const { typed = {} } = remembered();
  for (const [name, node] of namedControls().filter(([name]) => name in typed)) {
    node.value = typed[name];
    node.dispatchEvent(new Event("input"));
  }
  restoring = true;
  restore();
}

// A list's rows are taller in a narrow window, so a new width keeps the row that was uppermost where it was.
let anchor;

function noteAnchor() {
  if (anchor && anchor.width !== innerWidth) return;
  const row = scrollY > 0 && [...document.querySelectorAll("main tbody tr")].find((row) => row.getBoundingClientRect().top >= 0);
  anchor = { width: innerWidth, row, top: row && row.getBoundingClientRect().top };
}

function keepAnchor() {
  if (!anchor || anchor.width === innerWidth) return;
  if (anchor.row?.isConnected) scrollBy(0, anchor.row.getBoundingClientRect().top - anchor.top);
  anchor.width = innerWidth;
}

addEventListener("scroll", noteAnchor, { passive: true });
addEventListener("resize", keepAnchor);
addEventListener("drawn", restore);
addEventListener("pagehide", leave);
for (const act of ["wheel", "keydown", "pointerdown"]) addEventListener(act, () => (restoring = false), { passive: true });
// A link to the present address wipes the entry's state.
addEventListener("popstate", () => here?.hash === location.hash && !history.state && history.replaceState({ place: here.id }, ""));
addEventListener("signedout", () => ([places, here, restoring] = [new Map()]));
