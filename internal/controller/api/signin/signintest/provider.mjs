// A real OpenID Connect provider, behind a proxy that has its TLS. It prints its port. Whoever types an account's name is that account.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import Provider from "oidc-provider";

const { issuer, redirectURIs } = JSON.parse(process.argv[1]);
const accounts = {
  alice: { email: "alice@example.com", email_verified: true, groups: ["dev", "ops"] },
  bob: { email: "bob@example.com", email_verified: true, groups: ["dev"] },
  unverified: { email: "alice@example.com", email_verified: false },
  lapsed: {},
  lasting: {},
  delegated: { appid: "wiki" },
  accessing: { token_use: "access" },
  "repo:acme/infra:ref:refs/heads/main": {},
};
const kind = redirectURIs.length > 0 ? { redirect_uris: redirectURIs } : { application_type: "native", redirect_uris: ["http://127.0.0.1/callback"] };
const common = { ...kind, token_endpoint_auth_method: "none" };

const provider = new Provider(issuer, {
  clients: [
    { ...common, client_id: "palisade" },
    { ...common, client_id: "another" },
    { ...common, client_id: "confidential", client_secret: "s3cret/+", token_endpoint_auth_method: "client_secret_basic" },
  ],
  jwks: { keys: [generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" })] },
  cookies: { keys: [randomUUID()] },
  claims: { openid: ["sub", "appid", "token_use"], email: ["email", "email_verified"], groups: ["groups"] },
  conformIdTokenClaims: false,
  ttl: { IdToken: (_, token) => ({ lapsed: -1, lasting: 100_000 })[token.available.sub] ?? 300, AccessToken: 300, Grant: 300, Interaction: 300, Session: 300 },
  // The stock pages load fonts from elsewhere.
  features: { devInteractions: { enabled: false } },
  renderError: (ctx, error) => (ctx.body = JSON.stringify(error)),
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...accounts[sub] }) }),
});
provider.proxy = true;
provider.use(async (ctx, next) => {
  if (!ctx.path.startsWith("/interaction/")) return next();
  const { account } = ctx.query;
  if (!account) return (ctx.body = "<!doctype html><form><input name=account></form>");
  let result = { error: "access_denied", error_description: "there is no such account" };
  if (account in accounts) {
    const { params } = await provider.interactionDetails(ctx.req, ctx.res);
    const grant = new provider.Grant({ accountId: account, clientId: params.client_id });
    grant.addOIDCScope(params.scope);
    result = { login: { accountId: account }, consent: { grantId: await grant.save() } };
  }
  ctx.redirect(await provider.interactionResult(ctx.req, ctx.res, result));
});
const server = provider.listen(0, "127.0.0.1", () => console.log(server.address().port));
process.stdin.on("end", () => process.exit()).resume();
