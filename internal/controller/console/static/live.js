import { getList } from "./api.js";
import { buttons, duration, el, empty, morph, number, put } from "./dom.js";
import { mayWrite } from "./rights.js";

const pageSize = 50;
// A sound controller refreshes a panel well within this of when that is due.
const graceMS = 4000;

// live keeps a panel up to date for as long as it is on the page, with one request
// at a time. What is shown fades when a request fails, or when it is old for any other reason.
// waitsMS is how long a sound controller may wait for hosts before it answers.
export function live({ load, draw, everyMS = 2000, waitsMS = 0 }) {
  const freshMS = everyMS + 2 * waitsMS + graceMS;
  const body = el("div", {}, el("p", { class: "empty loading" }, "Loading…"));
  const alert = el("p", { class: "error", role: "alert", hidden: true });
  const node = el("div", { class: "live" }, alert, body);
  let shown, timer, failure;
  let turn = 0;
  // askedAt is when what is shown was asked for, by a clock that runs while the machine sleeps.
  let askedAt;

  function mark() {
    const age = Date.now() - askedAt;
    const why = failure ?? (age > freshMS ? `this is ${duration(age - (age % 1000))} old: no newer answer has come` : "");
    alert.hidden = !why;
    if (alert.textContent !== why) alert.textContent = why;
    body.classList.toggle("stale", Boolean(why));
  }

  const watch = setInterval(() => (node.isConnected ? mark() : clearInterval(watch)), 250);

  async function refresh() {
    clearTimeout(timer);
    const [mine, began] = [++turn, Date.now()];
    const { data, error } = await load().then((data) => ({ data }), (error) => ({ error }));
    if (mine !== turn || !node.isConnected) return;
    failure = error && (error.status === 422 && error.field ? `${error.field}: ${error.message}` : error.message);
    if (!error) askedAt = began;
    node.toggleAttribute("data-missing", error?.status === 404);
    mark();
    if (error) {
      if (!shown) put(body);
    } else if (shown !== (shown = JSON.stringify(data))) {
      morph(body, draw(data));
    }
    dispatchEvent(new Event("drawn"));
    timer = setTimeout(tick, everyMS);
  }

  function tick() {
    if (!node.isConnected) return;
    if (document.hidden) timer = setTimeout(tick, everyMS);
    else refresh();
  }

  refresh();
  return Object.assign(node, { refresh });
}

// liveWhileRunning is live for what only a running VM has. It is no fault that a stopped one has none.
export const liveWhileRunning = ({ load, draw, ...options }) => live({
  ...options,
  load: () => load().catch((error) => (error.code === "conflict" ? { absent: error.message } : Promise.reject(error))),
  draw: (data) => (data.absent ? empty(`${data.absent}.`) : draw(data)),
});

addEventListener("written", () => document.querySelectorAll(".live").forEach((panel) => panel.refresh()));

// naturally asks the API for a list with web-2 before web-10.
export const naturally = { order: "natural" };

export const rowActions = (cell) => mayWrite() && { title: "", actions: true, cell: (row) => buttons(cell(row)) };

export const numeric = (title, value) => ({ title, numeric: true, cell: (row) => number(value(row)) });

// table takes columns as {title, cell, numeric}, and skips what a failed && leaves. A row's key tells it from the others at a refresh.
export function table(wanted, rows, keyOf = (row) => row.id ?? row.address) {
  const columns = wanted.filter(Boolean);
  const look = (column) => ({ class: (column.numeric && "numeric") || (column.actions && "actions") });
  const cells = (row) => columns.map((column) => el("td", { ...look(column), "data-key": column.title, "data-title": column.title }, el("div", {}, column.cell(row))));
  return el("table", {},
    el("thead", {}, el("tr", {}, columns.map((column) => el("th", look(column), column.title)))),
    el("tbody", {}, rows.map((row) => el("tr", { "data-key": keyOf(row) }, cells(row)))));
}

// pagedTable shows one page of a list, so its cost does not grow with the list.
// The tab's history remembers which, so that a reload or a step back finds it again.
export function pagedTable(route, query, columns, whenEmpty, { atLeast, after, keyOf, complete = (items) => items } = {}) {
  const cursors = [...(history.state?.[route] ?? [""])];
  const load = async () => {
    const pageNumber = cursors.length;
    const page = await getList(route, query, { cursor: cursors.at(-1), count: pageSize, atLeast });
    return { ...page, items: await complete(page.items), version: undefined, pageNumber }; // the version alone is no reason to draw again
  };
  const draw = (page) => {
    const { items, next, pageNumber } = page;
    const turn = (label, enabled, keep, ...more) => el("button", {
      disabled: !enabled,
      click: () => {
        cursors.splice(keep, Infinity, ...more);
        history.replaceState({ ...history.state, [route]: cursors }, "");
        panel.refresh();
      },
    }, label);
    return [
      items.length > 0 ? table(columns, items, keyOf) : empty(pageNumber > 1 ? "There are no more." : whenEmpty),
      after?.(page),
      (pageNumber > 1 || next) && el("div", { class: "pager" },
        turn("Previous", pageNumber > 1, pageNumber - 1), `Page ${pageNumber}`, turn("Next", next, pageNumber, next)),
    ];
  };
  const panel = live({ load, draw });
  return panel;
}
