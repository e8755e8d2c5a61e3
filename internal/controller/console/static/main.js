import { forgetToken, get, hasToken, identity, path, setIdentity, setToken } from "./api.js";
import { el, empty, form, input, link, muted, put } from "./dom.js";
import { fleetPage } from "./fleet.js";
import { historyView } from "./history.js";
import { hostPage } from "./hosts.js";
import { live } from "./live.js";
import { searchBox, searchPage } from "./search.js";
import { tenantPage, tenantsPage } from "./tenant.js";

const [main, nav, search, account] = ["main", "header nav", "search", "#account"].map((selector) => document.querySelector(selector));

function signOut(problem) {
  forgetToken();
  for (const part of [nav, search, account]) put(part);
  const submit = ({ token }) => {
    // The browser would refuse to send anything else in a header.
    if (!/^[!-~]+$/.test(token)) return signOut("that is not a token: a token is one word of plain letters and digits");
    setToken(token);
    show();
  };
  put(main, form({ class: "card sign-in" }, submit,
    el("h1", {}, "Sign in"),
    el("p", { class: "muted" }, "Paste an operator's or a tenant's token. It stays in this tab, and the console only reads."),
    input("token", "Token", { type: "password", required: true }),
    problem && el("p", { class: "error", role: "alert" }, problem),
    el("button", { class: "primary" }, "Sign in")));
  main.querySelector("input").focus();
}

// The address after the # says what is shown, so every view can be linked to. A parameter that is repeated gives a list.
function place() {
  const [route, ...rest] = location.hash.slice(2).split("?");
  const parameters = new URLSearchParams(rest.join("?"));
  const query = Object.fromEntries([...parameters].map(([name, value]) => [name, parameters.getAll(name).length > 1 ? parameters.getAll(name) : value]));
  try {
    return { route: route.split("/").map(decodeURIComponent), query };
  } catch {
    return { route: ["unreadable"], query };
  }
}

// identify learns whose token this is, and leaves a page that is another tenant's, such as the last user's.
async function identify() {
  let me;
  try {
    me = await get("/whoami");
  } catch (error) {
    // Without a quorum a controller answers only for its status, which is what an operator needs then.
    if (!hasToken() || !(await get("/status").catch(() => false))) throw error;
    return { role: "operator" };
  }
  const [section, tenant] = place().route;
  if (me.role !== "operator" && section === "tenants" && tenant) {
    await get(path`/tenants/${tenant}`).catch((error) => {
      if (error.status !== 404) throw error;
      history.replaceState(null, "", "#/");
    });
  }
  return me;
}

function show() {
  if (!hasToken()) return;
  const me = identity();
  put(account, me && muted(me.name ? `${me.name} · ${me.role}` : me.role), el("button", { click: () => signOut() }, "Sign out"));
  if (!me) {
    // In an outage this says why it waits, and goes on by itself.
    const enter = (found) => {
      if (!panel.isConnected) return;
      setIdentity(found);
      show();
    };
    const panel = live({ load: identify, draw: enter });
    return put(main, panel);
  }

  const { route: [section, name, ...rest], query } = place();
  const operator = me.role === "operator";
  if (!operator && (["", "hosts", "history"].includes(section) || (section === "tenants" && !name))) return location.replace(path`#/tenants/${me.tenant}`);

  const tab = (route, label, current) => Object.assign(link(route, label), { ariaCurrent: current ? "page" : null });
  put(nav, operator && [
    tab("/", "Fleet", ["", "hosts"].includes(section)), tab("/tenants", "Tenants", section === "tenants"), tab("/history", "History", section === "history"),
  ]);
  put(search, searchBox(query.q));
  if (section === "tenants") put(main, name ? tenantPage(name, rest, query, operator) : tenantsPage());
  else if (section === "hosts" && name) put(main, hostPage(name));
  else if (section === "history") put(main, historyView("", query));
  else if (section === "search") put(main, searchPage(query, operator));
  else put(main, section ? empty("There is no such page.") : fleetPage());
  scrollTo(0, 0);
}

addEventListener("hashchange", show);
addEventListener("unauthorized", (event) => signOut(event.detail));
if (hasToken()) show();
else signOut();
