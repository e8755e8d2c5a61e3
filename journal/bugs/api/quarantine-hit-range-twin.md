# A quarantine by address cut off another VM, and search denied that a range's address exists

Found by reviews of ranges and of the console, on real clusters.

**How it showed.** One VM had 10.0.0.1 in its tenant's range, and another as its floating address. `vm quarantine 10.0.0.1` named the second, was confirmed, and cut off the first.
An operator's search for an address found only the VM that had it from a pool, or nothing.

**Cause.** The command line looked the owner up, kept only its tenant, and sent the address again. The state then silently preferred the VM in the range. Search asked only the pools' index.

**Fix.** The command line sends the id that it has found. The state's lookup returns every VM that an address can mean, so a quarantine, its lifting and an attachment refuse an address that means two, and name both. Search lists them all, in every tenant.

**Cost.** An operator's search for an address makes one lookup for each tenant, a page at a turn.

**What is left.** The fleet's history still finds an address only where it came from a pool, and `explain` takes a twin address for the VM in the range. Both are known issues.

**Test.** `TestAnAddressThatTwoVMsHaveNeverCutsOffTheWrongOne`.
