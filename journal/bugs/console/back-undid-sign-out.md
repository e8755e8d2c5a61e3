# Back undid a sign-out, and a failed sign-out was silent

Found by a trial of the console of 0.6.0 in Chromium.

**How it showed.** Sign in, visit another site, open the console again, sign out, and go back twice: the console worked, with the operator's token. With the network cut, Sign out showed the usual form while the token lived on.

**Cause.** A page in the back/forward cache keeps its own copy of `sessionStorage`, which no later page's `clear` reaches, and a reload reads the same copy. `forgetSession` dropped the answer to its `DELETE`.

**Fix.** A token counts only while a random mark is in `localStorage`, which all pages share. Signing out removes the mark. Every use of the token checks it, and a page that finds it gone clears itself. The request that ends a sign-in leaves a notice until it succeeds or is answered `unauthorized`. `token_suspended` is no such answer, since that token may be resumed.

**A gap in the first fix.** A second trial, before any release, signed in on two cached pages of one tab. Each drew a mark of its own, so after Sign out on one, Forward gave the other's console. The tab's first page now names the mark, and it holds the time of the one sign-in that counts.

**Not chosen.** Dropping the token whenever the page is left would sign out anybody who follows a link and comes back. `Cache-Control: no-store` does not keep a page out of the cache in every browser.

**Cost.** A duplicated tab is signed out with its original, and the two cannot have different sign-ins. Tabs that are open during the upgrade sign in again.

**Test.** `TestBackDoesNotUndoASignOut`, which checks that the page comes from the cache, `TestASignOutEndsTheSignInOfEachPageOfItsTab` and `TestASignOutThatEndsNothingSaysSoAndCanBeTriedAgain`.
