# A returning host closes its former address for a minute

Found by a model tester of the fix for addresses that a reboot loses. It is open, and no release has it.

**How it showed.** A host was declared off, and its further address passed to an outside service. When the host booted without it, VMs lost that service for 60 s.

**Cause.** The agent takes its saved addresses as seen just now. They carry no time, and declaring the host off does not clear them.

**Fix.** None is built.

**Test.** There is none yet.
