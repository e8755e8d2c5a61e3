# One VM's queries by TCP used up its host's ports

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** At 900 queries a second, a neighbour's queries by TCP failed after half a minute.

**Cause.** Each closed connection held one of the host's ports in TIME-WAIT for a minute.

**Fix.** The host resets the connection once it has the answer. Shared connections would have let one tenant's slow query hold up another's.

**Tests.** `TestAQueryByTCPGivesItsPortBackAtOnce`.

**Cost.** The operator's resolver sees resets.
