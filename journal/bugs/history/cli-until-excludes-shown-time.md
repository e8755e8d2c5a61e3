# The CLI's `--until` and `--at` left out a change at the time shown for it

**Found by** a model tester of the clients. 0.3.0 has it too.

**How it showed.** `audit` showed a grant at 11:32:55. With that time, `audit --until` did not list it and `explain --at` said "denied".

**Cause.** Times are shown to the second and kept to the millisecond, and the flags took the start of the second. [The same fix](../status/console-forms.md) had gone into the console alone.

**Fix.** `--until` and `--at` take in the whole second, unless the time has a fraction or says how long ago.

**Test.** `TestTheTimeShownForAChangeTakesItIn` in `internal/cli`.

**Cost.** To ask about the start of a second, add `.000`.
