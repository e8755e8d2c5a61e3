# The Go client missed two ways for a write to be in doubt

Found by a model tester of the clients, by reading. The test then showed it.

**How it showed.** An import that ended in a 500 was not marked `InDoubt`. Nor was a write that the transport had sent again by itself, if that repeat got a 401 or a 429.

**Cause.** The upload marked only `unavailable`, and the transport's repeats counted only if the last of them failed too.

**Fix.** Both are marked. A repeated write also keeps its date, as after any attempt with no answer.

**Test.** `TestAnImportThatEndsInAnInternalErrorIsInDoubt` and `TestARefusalOfTheTransportsRepeatLeavesAWriteInDoubt`.
