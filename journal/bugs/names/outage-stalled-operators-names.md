# In an outage, each lookup of an operator's name took seconds

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** `mirror.corp.internal` took 3 s each time, if any VM had changed since its last use.

**Cause.** Any new binding might have been a VM of that name, so the host first tried the controllers.

**Fix.** The creation or rename of a VM with a dotted name tells hosts a digest of it. That a dotted name is no VM's now holds, and is saved, until that digest comes.

**Tests.** `TestADottedNameIsNoVMsUntilAVMTakesIt`.

**Cost.** 13 bytes for each such creation. It counts as a rename for a host that misses it.
