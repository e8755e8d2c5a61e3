# A name that had changed hands failed in an outage

Found by reading, when [doubt became an error](../../decisions/names-without-guesses.md).

**How it showed.** A name in use gave `SERVFAIL` through an outage that began just after it passed to another VM. So did one whose VM was deleted and later made anew, if nothing had asked for it since.

**Cause.** Updates said only that a name had left its holder. The host had to ask who had it now.

**Fix.** The op of a rename or a creation carries the new name, and a host that knows the name follows it at once. A name that has lost its holder stays in the saved file for its next.

**Tests.** `TestANameInUseFollowsItsHoldersWithNoQuestion`, and `TestAHostFollowsItsNamesByTheOpsAlone`, which holds a host that may ask nothing to the state through random changes.

After this fix the simulation's 24 seeds no longer caught the mutant `names-stale-file-trusted`, probably since the next rename now mends a stale name. A script catches it instead.

**Cost.** Each creation and rename sends the tenant's hosts 5 bytes and the name. Once a tenant uses groups' names, a group's creation waits for all its hosts.

**Still open.** A host that has missed a rename asks for all that tenant's names again, at once. That is one which loads the tenant anew, or whose agent died between taking a change and saving it. An outage before the answers leaves those names at `SERVFAIL`. To close that, a load would have to carry every name of the tenant, and the loop that keeps the lease would have to wait for the disk. `TestKnownNamesFailInAnOutageJustAfterAMissedRename` shows it.

To send the names with the load was looked at again for 0.6.0, on paper, and not built. A request for a load must fit a packet, so it cannot list the names in use. All of a tenant's names would add to what every returning host is sent, just as the controllers are busiest.
Only those given since the host's last rename would need a version on every VM and group, an index of those, and a bound with today's behaviour behind it. Neither helps the agent that died with a change unsaved.
