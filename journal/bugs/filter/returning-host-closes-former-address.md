# A returning host closed its former address for a minute

Found by a model tester of the fix for addresses that a reboot loses. No release had it.

**How it showed.** A host was declared off, and its further address passed to an outside service. When the host booted without it, VMs lost that service for 60 s.

**Cause.** The agent took its saved addresses as seen just now. They carry no time, and declaring the host off cannot clear them.

**Fix.** A saved address that the new agent has not seen lingers only to stay closed. The agent forgets it if its profile shows it as open.

**Rejected, on paper.** To save a time with them. A host that dies cannot say when, so the agent would have to write the file all the while.

**Test.** `TestAHostThatWasDeclaredOffClosesOnlyTheAddressesThatItStillHas`.
