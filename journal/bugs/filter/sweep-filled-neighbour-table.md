# One VM's sweep of its host's network cost other tenants their packets

A bug found after the list was made, by a model tester of the core.

**How it showed.** On a /20, one VM sent datagrams to 2,000 unused addresses. Another tenant's VM on that host lost about half of its first packets to live servers there.

**Cause.** The host makes an entry for each next hop that it asks for, in a table of 1,024 for the whole machine, and VMs had no shares of that.

**Fix.** The gate charges a VM for each next hop that the host does not know: 512 in 5 s, after which Linux may free an entry. More packets to one that it has just paid for are free. The agent raises the table's limit by what each VM can hold.

**Test.** `TestAVMHasAShareOfItsHostsNeighbours`. The limit is the machine's, so only the finder's script, in an emulated machine, reaches the code that raises it.

**Cost.** A VM that calls over 512 addresses of its host's networks at once, which the host does not know yet, has the rest refused as `flow_limit` until it tries again.
