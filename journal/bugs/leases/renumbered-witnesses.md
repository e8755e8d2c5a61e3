# Witnesses that came back at new addresses hung every change

Found by a model tester of the core, after 0.3.0.

**How it showed.** Three hosts were revoked, erased and enrolled again at new addresses, one after another. All held leases, and no change was ever confirmed again.

**Cause.** A seat is a host at one address, and only that machine can acknowledge a fence for it. A revoked witness's word that it vouches no more was kept only in the leader's memory,
and covered no later fence. `host revoke` also returned before the witness had heard of it.

**Fix.** That word is logged as a resignation, which turns the seat off until the host joins from that address again. One from before the host's latest join is void.
`host revoke` answers once a witness has resigned, or after 1 s of silence. The revocation itself waits for nothing.
At first that was 3 s, which outlasted a client's attempt: a model tester saw a sound lone controller reported as unreachable.

**Tests.** `TestWitnessesThatAreRevokedAndThenGoHoldNothingUp`, `TestAResignationIsOfOneSeatAndVoidAfterAJoin`.

**Cost.** One kind of logged command. Revoking a witness takes about a quarter second, or 1 s if it is down or runs 0.3.0.

**Not taken.** Letting the new machine answer for the old seat. The old one may be cut off and vouching still, and looks just like one that was erased.
So a witness that is dead before it is revoked, or changes its address without a revocation, still counts as down. If most do, stop them and declare them off. `TestKnownWitnessesThatMoveUnrevokedHoldChangesUp` shows that, as a known issue.

No rule of the leader's can close that for a machine that has rebooted. Take two runs. In one, three witnesses reboot at new addresses. In the other, they are cut off together and keep running, and copies of their disks boot at new addresses.
The controllers hear the same in both, and nothing from the old addresses. In the second the old machines vouch for each other for ever, so to confirm a revocation would be wrong. Only the operator can tell which it is.
An agent that moves with no reboot keeps its token, and could in principle resign its old seat. That is not built: it could return to that address and resume from its roster.
