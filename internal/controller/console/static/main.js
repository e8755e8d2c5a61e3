import { get, hasToken, identity, isSignedOutElsewhere, keep, path, recall, setToken } from "./api.js";
import { reopenDialog } from "./dialog.js";
import { el, empty, form, input, link, muted, put } from "./dom.js";
import { fleetPage } from "./fleet.js";
import { historyView } from "./history.js";
import { rackPage } from "./hostmap.js";
import { hostPage } from "./hosts.js";
import { live } from "./live.js";
import { beginLogin, finishLogin, isBackFromProvider, lastRule } from "./login.js";
import { address, arrive } from "./place.js";
import { searchBox, searchPage } from "./search.js";
import { forgetSession, hasLink, inSession, takeLink, useLink } from "./session.js";
import { tenantPage, tenantsPage } from "./tenant.js";
import { allWrites, resumeWrites, unanswered } from "./writes.js";

const [main, nav, search, account] = ["main", "header nav", "search", "#account"].map((selector) => document.querySelector(selector));

// The browser would refuse to send anything else in a header.
const isSecret = (text) => /^[!-~]+$/.test(text);
const usedLink = "That link has been used, or has expired. Run palisade console for another.";

const showTitle = () => (document.title = [main.querySelector("h1, h2")?.textContent, "Palisade"].filter(Boolean).join(" · "));

function signOut(problem) {
  const doubts = allWrites().filter((write) => unanswered(write) || write.stage === "unknown").map((write) => el("li", {}, `${write.title}: this may or may not have been done, so look in the history.`));
  forgetSession();
  for (const part of [nav, search, account]) put(part);
  const submit = ({ token }) => {
    if (!isSecret(token)) return signOut("that is not a token: a token is one word of plain letters and digits");
    setToken(token);
    show();
  };
  put(main, el("div", { class: "card sign-in" },
    el("h1", {}, "Sign in"),
    problem && el("p", { class: "error", role: "alert" }, problem),
    doubts.length > 0 && el("ul", { class: "problems" }, doubts),
    form({}, submit,
      el("p", { class: "muted" }, "Run ", el("code", {}, "palisade console"), ", or paste an operator's or a tenant's token. It stays in this tab."),
      input("token", "Token", { type: "password", required: true }),
      el("button", { class: "primary" }, "Sign in")),
    form({}, ({ rule }) => beginLogin(rule).catch((error) => signOut(error.message)),
      el("p", { class: "muted" }, "Or use your organisation's account, under the name that the operator has given you."),
      input("rule", "Sign-in name", { required: true, value: address().query.login ?? lastRule() }),
      el("button", {}, "Continue"))));
  main.querySelector(main.querySelector("[name=rule]").value ? "[name=rule]" : "input").focus();
  showTitle();
}

// refuseLink lets a tab that is signed in go on, once the user knows that it is not by the link.
function refuseLink() {
  if (!hasToken()) return signOut(usedLink);
  put(main, el("div", { class: "card sign-in" }, el("p", { class: "error", role: "alert" }, usedLink), el("button", { click: show }, "Go on as before")));
}

// identify learns whose token this is, and leaves a page that is another tenant's, such as the last user's.
async function identify() {
  if (hasLink() && !(await useLink())) return null;
  let me;
  try {
    me = await get("/whoami");
  } catch (error) {
    // Without a quorum a controller answers only for its status, which is what an operator needs then.
    if (!hasToken() || !(await get("/status").catch(() => false))) throw error;
    return { role: "operator" };
  }
  const [section, tenant] = address().route;
  if (me.role !== "operator" && section === "tenants" && tenant) {
    await get(path`/tenants/${tenant}`).catch((error) => {
      if (error.status !== 404) throw error;
      history.replaceState(null, "", "#/");
    });
  }
  return me;
}

// awaitIdentity returns a panel that says why it waits in an outage, and goes on by itself.
function awaitIdentity(load) {
  const enter = (me) => {
    if (!panel.isConnected) return;
    if (!me) return refuseLink();
    keep("identity", me);
    show();
  };
  const panel = live({ load, draw: enter });
  return panel;
}

function page([section, name, ...rest], query, operator) {
  if (section === "tenants") return name ? tenantPage(name, rest, query, operator) : tenantsPage();
  if (section === "hosts" && name) return hostPage(name);
  if (section === "rack") return rackPage(query);
  if (section === "history") return historyView("", query);
  if (section === "search") return searchPage(query, operator);
  return section ? empty("There is no such page.") : fleetPage();
}

function show() {
  if (!hasToken() && !hasLink()) return;
  const me = hasLink() ? null : identity();
  put(account, me && muted([me.name, me.role, me.read_only && "read-only", me.allow && `only ${me.allow.join(", ")}`].filter(Boolean).join(" · ")), el("button", { click: () => signOut() }, "Sign out"));
  if (!me) return put(main, awaitIdentity(identify));

  const { route, query } = address();
  const [section, name] = route;
  const [operator, ofFleet] = [me.role === "operator", ["", "hosts", "rack"].includes(section)];
  if (!operator && (ofFleet || section === "history" || (section === "tenants" && !name))) return location.replace(path`#/tenants/${me.tenant}`);

  const tab = (to, label, current) => Object.assign(link(to, label), { ariaCurrent: current ? "page" : null });
  arrive(() => {
    put(nav, operator && [tab("/", "Fleet", ofFleet), tab("/tenants", "Tenants", section === "tenants"), tab("/history", "History", section === "history")]);
    put(search, searchBox(query.q));
    // An operator who signed in during an outage gets their buttons once it is over.
    put(main, page(route, query, operator), !me.id && el("div", { hidden: true }, awaitIdentity(() => get("/whoami"))));
  });
  reopenDialog();
}

// follow shows the page of the present address. If that is a sign-in link, its secret first leaves the address.
function follow() {
  const secret = address().query["sign-in"];
  if (secret === undefined) return show();
  history.replaceState(null, "", "#/");
  if (!isSecret(secret)) return refuseLink();
  takeLink(secret);
  show();
}

function whyEnded() {
  if (inSession()) return "The session has ended, or its token has. Run palisade console for another.";
  if (recall("logged-in")) return "Your sign-in has ended. Sign in again.";
}

addEventListener("drawn", showTitle);
addEventListener("hashchange", follow);
addEventListener("unauthorized", (event) => signOut(whyEnded() ?? event.detail));
for (const event of ["pageshow", "storage"]) addEventListener(event, () => isSignedOutElsewhere() && signOut());
if (isSignedOutElsewhere()) forgetSession();
if (isBackFromProvider()) await finishLogin().catch((error) => hasToken() || signOut(error.message));
else if (!hasToken() && !hasLink()) signOut();
follow();
resumeWrites();
