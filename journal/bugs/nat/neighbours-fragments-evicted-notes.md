# One tenant's fragmented sends cost another its fragmented answers

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Never released. Found by a model tester of the packet path.

**How it showed.** While a neighbour sent 60,000 fragmented datagrams a second, answers whose pieces were 100 ms apart were lost.

**Cause.** The gate's 8,192 notes are for all tenants and both directions, and the note of a datagram that had left stayed until it was evicted.

**Fix.** The last piece deletes it. The switch sends only whole datagrams, in order, so no VM can leave one behind.

**Test.** `TestADatagramThatHasLeftKeepsNoNote`.

**Cost.** One deletion for each fragmented datagram. Answers that never become whole still share the notes.
