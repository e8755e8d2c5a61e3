# Names that exist got NXDOMAIN

**Superseded by [delegated zones](../../decisions/delegated-zones.md)**, which close both of the issues that this page leaves open.

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** A refused query for `mirror.corp.internal` got an authoritative `NXDOMAIN`. So did `corp.internal`, and `eu.internal` while the VM `db.eu` existed, which by RFC 8020 denies all beneath them.

**Cause.** The forwarder returned a message for every outcome, and its caller guessed from the code. Nothing knew of a name's children.

**Fix.** The forwarder says what it has found, and a fallback's denial does not count. Controllers index dotted names from the root. A host remembers the labels beneath which the operator has shown a tenant a name.

**Still open.** Until then, `corp.internal` gets `NXDOMAIN`, with a TTL of zero. Nothing in the cluster tells that name from one of a deleted or mistyped VM, so a host must treat them alike. Each other way of doing so is worse:

| for all such names | result |
| --- | --- |
| Pass the query on | Tenants' private names leave the cluster, which `TestNames` forbids. A deleted `db` gives the operator's `db`, [another machine](vms-name-went-upstream.md). |
| Give an empty answer | It still denies an address of `corp.internal` itself, and says that every mistyped name exists. |
| Give `SERVFAIL` | A deleted VM's name is never said to be gone. |
| Ask the operator's resolver only whether the name exists, and give no address | No other machine is given, but the names still leave the cluster, and each denial then depends on that resolver. |

A second review, on paper, found no further way. Only the operator's resolver has the fact, and DNS can ask for it only by the name. To save the remembered labels would help after a restart, but not a guest that asks for the parent first. An operator could declare its zones, but that is a new option, and leaves the default as it is.

**The attempt.** We then built the first way, so that `NXDOMAIN` needs the word of every source, and ran `TestNames` on the real programs. Its resolver has an address for every name. `corp.internal` was then right at once. But `secret.internal`, which is another tenant's VM, and `eu.internal` both went to that resolver, and neither got the host's own answer. It was undone, since it trades a rare denial that no cache keeps for a leak of every mistyped or deleted VM's name.

**Why no host can do both.** Take two sites that differ only in whether the operator's resolver has `corp.internal`. A host that sends that name nowhere gets the same messages at both, and so gives the same answer. At the first it must be the address. At the second it must be `NXDOMAIN`, as for a VM `corp` that was deleted.

**What was kept.** Once a name beneath it had been found, `corp.internal` got an empty answer, even if the operator had an address for it. The resolver has seen that label by then, so the query is now passed on. A VM of that name still comes first.

**Still open** (`zone-name-fails-in-outage`). A model tester found that this name does not outlast an outage that follows an edit of the tenant's VMs. A host forgets at each edit that no VM has a name, and only a name with a dot has a stem to stand in. No fix has been tried. Release 0.4.0 never resolved the name. `TestKnownAZonesOwnNameFailsInAnOutageThatFollowsAnEdit` shows it.

**Tests.** `TestAZoneThatTheOperatorHasShownGivesItsOwnAddress`, `TestAZoneThatTheOperatorHasShownIsNeverDenied`, `TestANameIsAbsentOnlyIfEverySourceSaysSo` and `TestHostsHearOfANewDottedNameWhoseParentsExistWithIt`.

**Cost.** A VM that may not call the resolver gets `REFUSED` for a dotted name that nothing has.
