# A chain with a renewed issuer depended on its order

Found before the release, with chains from openssl.

**How it showed.** An intermediate authority was renewed with the same key, and the bundle had both certificates. With the old one first, `api-certificate set` refused the chain as expired, or served the one that had three days left.

**Cause.** The path took the first certificate that fitted.

**Fix.** Among those from the same issuer it takes the one that lasts longest, as it does for the server's own.

**Test.** `TestAChainIsTakenAsPeopleSaveIt`.
