# A request destroys nothing that is newer than its date

No controller can know that a client has given up: the request may wait in a socket's buffer, or on its way to the leader. A deadline would need clocks that agree.

Each keyed write already carries a version that its client has seen. The log refuses one that would destroy data if its target has changed since, with `outdated` and a `field`. That is no answer to the key.
A client that still waits sends the request again with the new date, and its user sees nothing. One that has gone sends nothing. The new date is safe even after an attempt that got no answer, since every attempt with the old date meets the same refusal.

Other edits are left alone, since many clients that label one VM would keep outdating each other. A request with no `Palisade-Version` has no date, and needs `If-Match`.

At first every later edit counted, so a target that was edited within every round trip could not be deleted. Now edits of a VM or a tenant count only against a date that is over 5 s old by the log's clock, and its creation counts against any. A late request can thus destroy at most what was done within 5 s of its date.
To count only the creation would have let a deletion land hours late on a VM that had been put back to work. To let a key's second attempt pass would have left that attempt unguarded.
