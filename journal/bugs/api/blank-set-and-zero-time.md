# An empty set, and the zero time, passed for absent ones

Found by a model tester of the tools of 0.4.0.

**How it showed.** `PUT /blocks` with `"set": ""` replaced the `own` blocks. `"expires": "0001-01-01T00:00:00Z"` made a rule that never ends.

**Cause.** Both decode to Go's zero value. The check for [such blanks](null-for-absent.md) had a list of fields that was older than blocks and ends.

**Fix.** That check also refuses an empty `set` or `by`, a block's empty `direction` or `protocol`, and any spelling of the zero time in `expires`.

**Cost.** A program that sent the zero time for "never" must leave the field out, as the Go client does.

**Test.** `TestNoBlankPassesForAbsent` in `api`.
