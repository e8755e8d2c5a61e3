# Another application's access token signed in

Found by a review of sign-in against providers' own token formats, with a mock provider.

**How it showed.** A wiki's access token, in Keycloak's form or that of RFC 9068, gave an operator's token. So did a token whose `aud` was another client's and which had a later claim `AUD`.

**Cause.** Only logout tokens were told from ID tokens, and `azp` was read only beside several audiences. go-oidc decodes the standard claims with `encoding/json`, which ignores case.

**Fix.** A token that declares a type, in its header's `typ` or the claims `typ` and `token_use`, must declare one that is known to mean an ID token. A holder (`azp`, `client_id`, `cid`, `appid`) must be the rule's client or the token's own subject, unless the rule names that claim. A claim that differs from a standard one only in case is refused.
A list of the types to refuse was rejected, since it cannot be complete.

**Cost.** A rule that admitted tokens held by another client needs a `--claim azp=...`.

**Test.** `TestExpiredForeignAndReplayedIDTokensSignNobodyIn`, `TestNotAllThatTheIssuerSignsForTheClientIsItsIDToken` and `TestAnIDTokensTimesMustBePlausibleAndUnambiguous`.
