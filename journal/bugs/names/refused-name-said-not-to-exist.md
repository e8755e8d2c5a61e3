# Names that exist got NXDOMAIN

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** A refused query for `mirror.corp.internal` got an authoritative `NXDOMAIN`. So did `corp.internal`, and `eu.internal` while the VM `db.eu` existed, which by RFC 8020 denies all beneath them.

**Cause.** The forwarder returned a message for every outcome, and its caller guessed from the code. Nothing knew of a name's children.

**Fix.** The forwarder says what it has found, and a fallback's denial does not count. Controllers index dotted names from the root. A host remembers the labels beneath which the operator has shown a tenant a name.

**Still open.** Until then, `corp.internal` gets `NXDOMAIN`, with a TTL of zero. Only the operator's resolver knows better, and to ask it would send every deleted or mistyped VM's name out of the cluster, which `TestNames` forbids.

**Tests.** `TestANameIsAbsentOnlyIfEverySourceSaysSo` and `TestHostsHearOfANewDottedNameWhoseParentsExistWithIt`.

**Cost.** A VM that may not call the resolver gets `REFUSED` for a dotted name that nothing has.
