# What a token may do

In 0.2.3 a token had a role and an expiry, and nothing else. Whoever stole one could make another, which outlived the revocation of
the first. A token lent for an hour could revoke its lender's. The trail named an actor by a name that the actor's maker chose.
The changes are in 70a5b12; the options below were weighed, and only the chosen ones built.

## Revoking takes the children

| option | why not, or what it costs |
| --- | --- |
| Only operators make tokens | Tenants could not rotate a token or give one to their CI. |
| List the children, and leave them | The thief makes another between the list and the revocation. |
| Check a token's ancestors on each use | A revoked ancestor must be kept for ever, and no token could be replaced. |
| **Record the maker, and revoke all descendants in one command** | Replacing a token that has not leaked needs `--keep-children`. |

The safe case is the default, so three guards stop it from locking people out or being dodged:

- Children that are kept pass to the revoked token's maker. Otherwise a thief would make B, have B make C, revoke B with `--keep-children`, and leave C with no line to the stolen token.
- A token cannot revoke its own ancestor and so vanish with it; the refusal says what to do.
- One unlimited operator token that never expires must remain.

Tokens from 0.2.3 have no recorded maker, and cannot be given one. That release's logged revocations carry the zero `Children`, which takes none and skips
the check of expiry, so an old log replays to the same state.

## Rank

A token cannot revoke one that lasts longer, and what it makes ends no later than it does. Limited tokens make none and revoke only themselves,
which avoids having to order two sets of groups. Two unlimited tokens of one tenant that last as long can still revoke each other; the operator settles that.

## Limits are judged by effect

A token limited to groups is checked in the state machine, against a change's net effect. A check by route would have to be repeated
for single edits, `changes` and `apply`, and would refuse a policy file that names other groups and leaves them as they are.

It may handle only VMs that are in its groups *alone*. With "in one of its groups" it could add any VM to its own group, and then open it.
It still reads the whole tenant, since its rules name other groups. A read-only operator cannot take a backup, which holds the cluster's keys.

## The trail

Each record stores the actor's id and role as they were. Reserving names was the alternative, and fails on look-alikes.
A restore writes a record in every tenant's trail, because it brings back revoked rules and tokens.
