// A sign-in link holds a secret that works once. The tab trades it for a secret of its own making, which then serves as its token.
import { call, forgetTab, hasToken, keep, ownToken, path, recall, setToken } from "./api.js";
import { el, put } from "./dom.js";

export const hex = (bytes) => [...new Uint8Array(bytes)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
export const sha256 = (text) => crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
export const newSecret = () => `pal_${hex(crypto.getRandomValues(new Uint8Array(24)))}`;

export const inSession = () => Boolean(recall("session"));
export const hasLink = () => Boolean(recall("link"));

// takeLink keeps both secrets before anything is sent, so that a reload or a lost answer does not waste the link.
export const takeLink = (link) => keep("link", { link, secret: newSecret() });

// useLink reports whether the link was good, and only then ends any sign-in that the tab has. It throws if the controller cannot say yet.
export async function useLink() {
  const { link, secret } = recall("link");
  const refused = (error) => (error.status === 401 ? false : Promise.reject(error));
  const body = { secret_sha256: hex(await sha256(secret)) };
  // If the link has been used, that may have been by this tab.
  const good = (await call("POST", "/session", { body, token: link }).catch(refused)) || (await call("GET", "/whoami", { token: secret }).catch(refused));
  if (recall("link")?.secret !== secret) return false;
  keep("link", null);
  if (!good) return false;
  forgetSession();
  setToken(secret);
  keep("session", true);
  return true;
}

// endAtController ends a session, or a token that a provider's sign-in has made. Until that is confirmed, a notice stands above every page.
function endAtController(route, token) {
  const notice = el("p", { class: "signing-out", role: "alert" });
  async function attempt() {
    put(notice, "Ending the sign-in at the controller…");
    const failure = await call("DELETE", route, { token }).then(() => undefined, (error) => error);
    // A suspended token is refused with 401 too, and may yet be resumed.
    if (!failure || failure.code === "unauthorized") return notice.remove();
    put(notice, el("span", { class: "error" }, `This tab has forgotten the sign-in, but it has not been ended: ${failure.message}.`), " ",
      el("button", { click: attempt }, "Try again"), " ", el("button", { click: () => notice.remove() }, "Dismiss"));
  }
  document.querySelector("main").before(notice);
  attempt();
}

// forgetSession leaves nothing of the user in the tab.
export function forgetSession() {
  if (inSession() && hasToken()) endAtController("/session", ownToken());
  if (recall("logged-in") && hasToken()) endAtController(path`/tokens/${recall("logged-in")}`, ownToken());
  dispatchEvent(new Event("signedout"));
  forgetTab();
}
