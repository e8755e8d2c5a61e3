import { getList } from "./api.js";
import { el, empty, number, put } from "./dom.js";

const pageSize = 50;

// live keeps a panel up to date for as long as it is on the page, with one request
// at a time. When a request fails, what is shown is marked as old.
export function live({ load, draw, everyMS = 2000 }) {
  const body = el("div", {}, el("p", { class: "empty loading" }, "Loading…"));
  const alert = el("p", { class: "error", role: "alert", hidden: true });
  const node = el("div", { class: "live" }, alert, body);
  let shown, timer;
  let turn = 0;

  async function refresh() {
    clearTimeout(timer);
    const [mine, began] = [++turn, performance.now()];
    const { data, error } = await load().then((data) => ({ data }), (error) => ({ error }));
    if (mine !== turn) return;
    alert.hidden = !error;
    body.classList.toggle("stale", Boolean(error));
    if (error) {
      alert.textContent = error.message;
      if (!shown) put(body);
    } else if (shown !== (shown = JSON.stringify(data))) {
      // Drawing only what has changed leaves the user's selection and focus alone.
      const drawn = draw(data);
      if (drawn !== body.firstChild) put(body, drawn);
    }
    // A panel that is dear to load, such as a filter over a large tenant, rests for longer.
    timer = setTimeout(tick, error ? everyMS : Math.max(everyMS, 10 * (performance.now() - began)));
  }

  function tick() {
    if (!node.isConnected) return;
    if (document.hidden) timer = setTimeout(tick, everyMS);
    else refresh();
  }

  refresh();
  return Object.assign(node, { refresh });
}

export const numeric = (title, value) => ({ title, numeric: true, cell: (row) => number(value(row)) });

// table takes columns as {title, cell, numeric}.
export function table(columns, rows) {
  const align = (column) => ({ class: column.numeric && "numeric" });
  return el("table", {},
    el("thead", {}, el("tr", {}, columns.map((column) => el("th", align(column), column.title)))),
    el("tbody", {}, rows.map((row) => el("tr", {}, columns.map((column) => el("td", { ...align(column), "data-title": column.title }, el("div", {}, column.cell(row))))))));
}

// pagedTable shows one page of a list, so its cost does not grow with the list.
// The tab's history remembers which, so that a reload or a step back finds it again.
export function pagedTable(route, query, columns, whenEmpty, { atLeast, after } = {}) {
  const cursors = [...(history.state?.[route] ?? [""])];
  const load = async () => {
    const pageNumber = cursors.length;
    const page = await getList(route, query, { cursor: cursors.at(-1), count: pageSize, atLeast });
    return { ...page, version: undefined, pageNumber }; // the version alone is no reason to draw again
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
      items.length > 0 ? table(columns, items) : empty(pageNumber > 1 ? "There are no more." : whenEmpty),
      after?.(page),
      (pageNumber > 1 || next) && el("div", { class: "pager" },
        turn("Previous", pageNumber > 1, pageNumber - 1), `Page ${pageNumber}`, turn("Next", next, pageNumber, next)),
    ];
  };
  const panel = live({ load, draw });
  return panel;
}
