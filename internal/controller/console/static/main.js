import { forgetToken, get, hasToken, path, setToken } from "./api.js";
import { el, empty, form, input, link, muted, put } from "./dom.js";
import { fleetPage } from "./fleet.js";
import { hostPage } from "./hosts.js";
import { tenantPage, tenantsPage } from "./tenant.js";

const [main, nav, account] = ["main", "header nav", "#account"].map((selector) => document.querySelector(selector));

// me describes the token, once the API has accepted it.
let me;

function signIn(problem) {
  me = undefined;
  put(nav);
  put(account);
  const submit = ({ token }) => {
    // The browser would refuse to send anything else in a header.
    if (!/^[!-~]+$/.test(token)) return signIn("that is not a token: a token is one word of plain letters and digits");
    setToken(token);
    start();
  };
  put(main, form({ class: "card sign-in" }, submit,
    el("h1", {}, "Sign in"),
    el("p", { class: "muted" }, "Paste an operator's or a tenant's token. It stays in this tab, and the console only reads."),
    input("token", "Token", { type: "password", required: true }),
    problem && el("p", { class: "error", role: "alert" }, problem),
    el("button", { class: "primary" }, "Sign in")));
  main.querySelector("input").focus();
}

function signOut(problem) {
  forgetToken();
  signIn(problem);
}

// Without a quorum a controller answers only for its status, which is what an operator needs then.
async function identify() {
  try {
    return await get("/whoami");
  } catch (error) {
    if (hasToken() && (await get("/status").catch(() => false))) return { role: "operator" };
    throw error;
  }
}

async function start() {
  try {
    me = await identify();
  } catch (error) {
    return signIn(error.message);
  }
  put(account, muted(me.name ? `${me.name} · ${me.role}` : me.role), el("button", { click: () => signOut() }, "Sign out"));
  show();
}

// The address after the # says what is shown, so every view can be linked to.
function show() {
  if (!me) return;
  const [route, search] = location.hash.slice(2).split("?");
  const query = Object.fromEntries(new URLSearchParams(search));
  let section, name, rest;
  try {
    [section, name, ...rest] = route.split("/").map(decodeURIComponent);
  } catch {
    return put(main, empty("There is no such page."));
  }
  const operator = me.role === "operator";
  if (!operator && !(section === "tenants" && name)) return location.replace(path`#/tenants/${me.tenant}`);

  const tab = (route, label, current) => Object.assign(link(route, label), { ariaCurrent: current ? "page" : null });
  put(nav, operator && [tab("/", "Fleet", section !== "tenants"), tab("/tenants", "Tenants", section === "tenants")]);
  if (section === "tenants") put(main, name ? tenantPage(name, rest, query, operator) : tenantsPage());
  else if (section === "hosts" && name) put(main, hostPage(name));
  else put(main, section ? empty("There is no such page.") : fleetPage());
  scrollTo(0, 0);
}

addEventListener("hashchange", show);
addEventListener("unauthorized", (event) => signOut(event.detail));
if (hasToken()) start();
else signIn();
