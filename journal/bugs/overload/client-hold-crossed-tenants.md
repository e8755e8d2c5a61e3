# One tenant's 429 held back another's writes

Found by a model tester of the Go client. Release 0.4.0 has it too.

**How it showed.** A program served two tenants through `WithToken` and `client.Self`. The quiet one's writes failed unsent, with a copy of the busy one's refusal.

**Cause.** Holds were filed by the request's path, which is the same for every `Self`.

**Fix.** They are filed by the token too.

**Cost.** Each of a tenant's tokens learns of a hold by a refusal of its own.

**Test.** `TestAHoldKeepsBackNoOtherTokensWrites`.
