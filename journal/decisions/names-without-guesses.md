# Names without guesses

[The first design](names.md) put every name in doubt at each load and each restart, and gave a doubted name if no controller answered. Testers got [the former VM](../bugs/names/renamed-name-gave-old-vm.md) and [removed members](../bugs/names/group-name-kept-removed-member.md) that way.
To answer `SERVFAIL` instead would have broken the promise that names in use outlast an outage. So doubt had to become rare before it could become an error.
Only the chosen options were built, and the others were judged by reading.

## After a load

| option | verdict |
| --- | --- |
| Doubt all, and ask again at once | A returning zone would ask for every name, just as the controllers are busiest. |
| Send the renames that the host has missed | The state would have to store them, with a bound and a fallback. |
| **Send the version of the tenant's last rename** | Chosen. It is one number, and a host asks again only if it has missed that. |

## After a restart

| option | verdict |
| --- | --- |
| Write a rename to disk before the filter takes it | The loop that keeps the lease would wait for the disk, so one tenant's rename could darken a host. |
| **Count such updates in the filter's memo, and in the file** | Chosen. The next agent trusts the file only if its count has caught up. That also covers a full disk and an old copy. After a reboot, the load settles it. |

## Members

| option | verdict |
| --- | --- |
| Every change of members waits for all of the tenant's hosts | Tenants that use no names would pay, on the product's main path. |
| Log which hosts use which group | It takes a command for each pair, and a way to end them. |
| **Log once that a tenant uses groups' names** | Chosen. It lasts until the tenant has no facts left. Its cost for a tenant on thousands of hosts has not been measured. |

## When a name changes hands

| option | verdict |
| --- | --- |
| The host asks who has it now | Built first. [An outage could come before the answer](../bugs/names/changed-name-failed-in-outage.md). |
| Updates carry a digest of the new name | A short digest could be forged by a limited token, and none shows which names lie above it. |
| Every VM's creation counts as a rename | Every returning host would then have missed one, and ask for all its names. |
| **Updates carry the name, and a new VM's undotted name is not dated** | Chosen. A host that misses that gives no wrong answer. |
