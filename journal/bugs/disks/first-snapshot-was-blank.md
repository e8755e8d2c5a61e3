# A new VM's only backup was its blank image, for a whole interval

Found by a model that ran release 0.6.0 as a hoster would.

**How it showed.** A daily schedule took its first snapshot before the guest had booted, and the next 16 hours later.

**Cause.** The first is taken at once, and the next in the VM's slot.

**Fix.** A snapshot of a VM that is under 10 minutes old is followed by another at that age, if its slot comes later. To delay the first instead would leave a new VM with nothing to recover from.

**Tests.** `TestANewVMIsSavedAgainOnceItHasHadTimeToBoot`.

**Cost.** One more snapshot for each new VM.
