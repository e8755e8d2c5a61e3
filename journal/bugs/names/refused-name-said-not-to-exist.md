# Names that exist got NXDOMAIN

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

**Tests.** `TestANameIsAbsentOnlyIfEverySourceSaysSo` and `TestHostsHearOfANewDottedNameWhoseParentsExistWithIt`.

**Cost.** A VM that may not call the resolver gets `REFUSED` for a dotted name that nothing has.
