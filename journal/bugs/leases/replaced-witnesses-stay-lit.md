# Revoked witnesses stay lit if their names are enrolled again first

A hole in the fix of [bug 5](../../bug-numbers.md). Found by a model tester of the fixes of [bugs 3 and 5](../../bug-numbers.md).

**How it showed.** Three witnesses were briefly cut off, revoked, and replaced by spares under their names. The old machines passed revoked traffic 45 s later, and the revocation was not confirmed.

**Cause.** Enrolling forgot the revoked key, so the old machine was never told, and went on vouching.

**Fix.** A host that is enrolled again while it has a seat keeps its former keys. A machine that asks under one is told that it is revoked, and its resignation is logged.
It is told through a witness too, where before it had to reach a controller. It is no sign of the new machine's life.
The lease model now has revocations and resignations, and catches two ways to get them wrong.

**Test.** `TestWitnessesThatAreReplacedBeforeTheyHearOfItResign`.

**Cost.** 32 bytes in the state, and a second try to open each datagram of such a host. The keys are kept only once every controller runs 0.3.1.

**What is left.** Most witnesses, revoked, that reach each other and no one else still vouch for each other. Nothing is confirmed meanwhile, as in any cut that takes most of the panel.
