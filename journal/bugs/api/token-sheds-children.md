# A leaked token's child outlived its revocation

[Bug 10](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** The child revoked its maker with `keep_children`, and made a token of the same name and secret. The rightful user noticed nothing, and revoking that token later left the child.

**Cause.** A caller may choose a secret, and nothing remembered those of revoked tokens.

**Fix.** The state keeps 8 bytes of the hash of each token that is revoked with its children kept, and refuses that secret for good. So whoever cuts a child loose ends the rightful user's access at once, and the trail now says that the children were kept.

**Test.** `TestAChildCannotTakeItsMakersPlace`.

**Cost.** 8 bytes for each such revocation. A tenant can make 10,000, after which only an operator can.

Still open: tokens from before 0.3.0 have no recorded maker, and nothing in the state can tell it. Revoking all older tokens of the tenant along with one would end access that nobody asked to end. Forbidding a child to revoke its maker was rejected too: that is how a token is replaced.
