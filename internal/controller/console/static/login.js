// Signing in through OpenID Connect. The tab makes its own secret, goes to the provider, and comes back with a code that the controller trades.
import { call, keep, path, recall, setToken } from "./api.js";
import { hex, newSecret, sha256 } from "./session.js";

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const redirectURI = () => location.origin + location.pathname;

// This outlasts a reload, which clears all else of a tab that is not signed in.
const refusedKey = "palisade-account-refused";

// lastRule is no secret, and saves typing in the next tab.
export const lastRule = () => localStorage.getItem("palisade-rule") ?? "";

// After a refusal, the provider is asked to forget whom it had signed in, or the user could never choose another account.
export async function beginLogin(rule) {
  const page = new URL((await call("GET", path`/login/${rule}`, { token: "" })).url);
  const login = { rule, secret: newSecret(), state: newSecret(), verifier: newSecret(), place: location.hash };
  const nonce = hex(await sha256(hex(await sha256(login.secret)))); // Others see it, and the secret's own hash finds the token.
  const query = { redirect_uri: redirectURI(), state: login.state, nonce, code_challenge: base64url(await sha256(login.verifier)), code_challenge_method: "S256" };
  for (const [name, value] of Object.entries(query)) page.searchParams.set(name, value);
  if (localStorage.getItem(refusedKey)) page.searchParams.set("prompt", "login");
  keep("login", login);
  location.assign(page);
}

export const isBackFromProvider = () => new URLSearchParams(location.search).has("state");

// finishLogin first takes the code out of the address. It throws unless the tab then has a token.
export async function finishLogin() {
  const [answer, login] = [new URLSearchParams(location.search), recall("login")];
  history.replaceState(null, "", location.pathname + (login?.place ?? ""));
  if (answer.get("state") !== login?.state) throw new Error("that is not the provider's answer to this tab; sign in again");
  keep("login", null);
  if (!answer.has("code")) throw new Error(`the provider has not signed you in: ${answer.get("error_description") ?? answer.get("error")}`);
  const body = { secret_sha256: hex(await sha256(login.secret)), code: answer.get("code"), code_verifier: login.verifier, redirect_uri: redirectURI() };
  const token = await call("POST", path`/login/${login.rule}`, { body, token: "" }).catch((error) => {
    if (error.status === 403) localStorage.setItem(refusedKey, "yes");
    throw error;
  });
  localStorage.removeItem(refusedKey);
  setToken(login.secret);
  keep("logged-in", token.id);
  localStorage.setItem("palisade-rule", login.rule);
}
