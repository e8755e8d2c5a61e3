# After an old backup was restored, every host's own address rested

Found by `make test-upgrade`, from 0.2.3, 0.3.0 and 0.3.1. No release had it.

**How it showed.** No host masqueraded for 190 s, and `status` said that each one's own address had been another host's.

**Cause.** The [fix for forgotten NAT addresses](restore-forgot-nat-addresses.md) took any host with no NAT address for a new one. A backup from before 0.4.0 has none for any host.

**Fix.** That rest spares the tunnel address at which the backup shows the same host as having joined.

**Rejected.** To spare any host's present tunnel address: a host that is new, or has moved, may stand where a forgotten one stood.

**Cost.** None.

**Test.** `TestAnAddressThatABackupShowsAsTheHostsOwnDoesNotRest`.
