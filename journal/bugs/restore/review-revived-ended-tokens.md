# A restore's review revived tokens that had been ended

Found by reviews of the upgrade and of the clients, on real clusters.

**How it showed.** A token from before 0.3.0 was suspended when its possible maker was revoked. After a restore, `review resume tokens --all` made it work again. The same happened if the maker was revoked during the review, as the manual advises.
And `logout` during a review said "signed out" and erased the secret, though the token worked again once it was resumed.

**Cause.** `Token.Suspended` stood for two reasons, and the code `unauthorized` for both "ended" and "suspended".

**Fix.** A revocation sets `Token.ShutOut` whether or not the token is suspended already, and `--all` leaves such a token. The upgrade sets it on suspended tokens: during a review, only on those with no known maker and their descendants.
A suspended token gets the code `token_suspended`, so `logout` fails and keeps the secret. Letting such a token revoke itself was rejected, since a thief could then cut its children loose first.

**Cost.** A new field of a token, and a new code for a 401.

**Test.** `TestARestoreDoesNotHideWhichTokensARevocationShutsOut`, `TestOnlyItsNameResumesATokenThatIsShutOut`, `TestTheUpgradeShutsOutTheTokensThatARevocationMayHaveSuspended` and `TestARestoreReopensNothingUntilItIsReviewed`.
