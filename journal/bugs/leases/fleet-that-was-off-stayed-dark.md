# A fleet that was off while its controllers were replaced stayed dark

**How it showed.** Three hosts were stopped and declared off, and the only controller was replaced by two others. Their agents then ran, and never joined. `status` said "healthy", since every host was still declared off. Release 0.5.0 had called such hosts.

**Cause.** Hosts [ask their peers](../../decisions/finding-controllers.md) for the controllers, and no peer knew them either.

**Fix.** The leader summons the witnesses, and the other hosts ask those. On real processes, a lone host was leased 1.0 s after its start, and eight that had gone off one by one within 1.4 s.
A trial restore whose hold had been ended drew none of four dark hosts in 15 s.

**Rejected, on paper.** To bring back the call to every absent host. It needs an address for each in the state, which a restore must take care to forget. The panel has both properties already.

**Tests.** `TestALeaderSummonsAWitnessThatIsOffUnlessItsClusterIsRestored` and `TestAHostHeedsASummonsOnlyOnceItsControllersAreSilent`.
