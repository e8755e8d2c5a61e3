# A large tenant's deletion held up every revocation

**How it showed.** `BenchmarkDeleteTheLargestTenant` took 1.3 to 2 s for one command, with 100,000 VMs on 4,000 hosts. The applier does nothing else meanwhile.

**Options.** To make the command cheaper could not help enough: 42% of it was the indexes and 27% the trail, and it had to be a hundred times shorter.
To let the API send many changes would leave a tenant half deleted when a controller fails. To drop the tenant's record at once and its VMs later would break every reader that looks up a VM's tenant.

**Fix.** The first command suspends the tenant, drops its tokens and deletes 500 VMs. The leader logs the rest as the steps of [a suspension's sweep](../../decisions/suspension.md), and the last step removes the tenant.
The write's operation stays open until that step is enforced. Old logs replay as before, by `revision.TenantsDeletedInSteps`.

**What failed.** At first every deleted VM had a condition of its own. With no acknowledgement until the end, as behind a dead host, the command that raised the floor then ended them all, in 485 ms.
Now only the first and the last step have conditions, and the last follows all the others.

**The rest of its kind.** These are single runs on a busy machine, for a tenant of 100,000 VMs, 9,900 groups and 19,800 rules.

| command | time |
| --- | --- |
| a deletion's first step, a middle one and its last | 21, 8 and 48 ms |
| a floor that passes all the steps at once | about 80 ms |
| a quarantine of the tenant, and its end | 38 and 35 ms |
| new default limits, for 4,000 hosts | 30 ms |
| a drain of a host | 4 ms |
| deleting a group, which must be empty, or revoking a host | under 1 ms |

The longer ones grow with the tenant's rules, which its quota bounds.

**Test.** `TestALargeTenantIsDeletedInSteps`.
