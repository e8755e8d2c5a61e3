# Several reads did far more than they paid for

Found by `TestNoReadDoesFarMoreWorkThanItIsCharged`, when it was written. It takes every read from the API's own description, for a tenant near its quotas, and counts statements and allocated bytes.
It sends each read four times: freely, with the plain reads' turns taken, with all turns taken, and with almost no memory left to charge.

**How it showed.** The longest page of VMs runs 1.6 million statements. A tenant may hold two of the four turns of plain reads, so two tenants could keep everyone's reads behind these:

| read | before | cause | fix |
| --- | --- | --- | --- |
| A check of 700 edits of sets | 65 million in a plain turn | A dry run counted as a plain read. | It takes a long read's turn. |
| A check that empties 49 groups | 23 MB, with 0.07 charged | Only the body was charged. | It is charged for the rules that it goes through. |
| A preview of one rule in each of 49 groups | 154 million, and 40 MB | Each rule's end was looked up twice for each set. | It is looked up once: 45 million. |
| `explain` during a rollout | 25 million in a plain turn | It builds the tenant's table for each new version. | It takes a long read's turn, and pays for the table. |
| `explain --at` | 64 MB, with none charged | It read a group once for each end, unpaid. | It reads it once, and pays first. |
| A page of groups | 32 million, and 31 MB before its charge | The page's end counted rules, and not their sets. | It counts both: 2.5 million. |
| A huge entry of the trail | 23 MB before its charge | A record's size was known only once it was decoded. | Every scan of the history pays by the frame's length, before it reads the frame. |

**What failed on the way.** To choose a dry run's turn by its `Impact` ran 28 million statements in no turn at all. Writes did the same before they queued, even those that were then refused. The weighing of a set's edit no longer searches for each rule.
The first fix also charged memory while a request stood in line. Eleven `explain`s of that tenant would then have used up their token's share, so the charge comes in the turn.

**Cost.** Pages of groups with rule sets are shorter. A large tenant's checks and `explain`s share two turns with other long reads, and can get 429 when its share of memory is used up.

**Not covered.** The test's tenant has no real guests, so its lists of disks, snapshots and usage are empty, and no host gives flows. The backup and the digest read the whole state by design, and are left out.
