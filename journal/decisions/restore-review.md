# A restore reopens nothing

## The problem

A restore put a backup's rules, tokens and hosts back in force. Whatever had been revoked since passed again, until the operator remembered to revoke it a second time.
A test showed it in one step: back up, revoke a rule, restore, and pings were answered. No design can tell what was revoked, since a backup is the same whatever happened after it.

## The choice

The restore is followed by one more command, before any log has the state, which suspends every token, tenant, host and opened network. The operator resumes each, or all of a kind.

| part | options | why |
| --- | --- | --- |
| A tenant | The operator's quarantine; a flag beside the quarantines; **a third kind of quarantine** | With the operator's own, resuming would lift a quarantine that was in the backup. A flag would have to be added wherever quarantine is read: rules, `explain`, the history and the console. A third kind needs only a lift that skips it. |
| A host | Treat it as revoked; **refuse its pulls** | A revoked machine is told so, and then stops vouching, which would darken the fleet during the review. A refused host never gets the new epoch's keys, so nothing else needs a check. It keeps the newest policy, which has every revocation. |
| Unchanged tenants | Ask hosts which tenants changed after the backup, and reopen the rest | Rejected. A change wakes only the hosts that it concerns, and those may be dead, so silence shows nothing. |
| Resume all | One command; **the client sends 100 at a time** | One command for 100,000 tenants would send all their rules while the log waits. |
| The answer to a resume | Wait until enforced; **return once committed** | Nothing is enforced until the last host is resumed, so each earlier step would time out. |

The suspension is a command of its own, and not part of the restore, because the restore already opens one change for each tenant at its version.

## The cost

The closure is a version in each tenant's window. A host that rejoins therefore denies the tenant until the hold ends, about 5 s after the last host, even if the tenant was resumed earlier. `--resume-all` has no such pause.
