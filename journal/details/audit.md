# Details of the audit

These add to [the manual's page](../../docs/contributing/audit.md), which explains the terms.

## Result

**`make audit` passed its one run on 19 cores, and does not pass on 8 or 10.** Those four runs failed on time, mostly beside the runaway tenant. No run had a packet that was wrongly allowed or dropped, a lost change, a stale read, or a wrong name, flow or bill.

Each seed was new, and ran once, with `TMPDIR` on a tmpfs. The controllers, the hosts and the clients shared some cores of a VM with 32, and other work used the rest. A run took 10 to 11 minutes and had 50 or 51 faults.

| seed | commit | cores | controllers | changes | reads | packets | waits over 250 ms that no fault allows | the longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27993 | 10966d36 | 8 | 3 | 31,944 | 39,892 | 1.25 million | **19** | 402 |
| 32566 | 10966d36 | 8 | 5 | 33,493 | 68,368 | 1.31 million | **59** | 567 |
| 41679 | about 88e8e882 | 8 | 3 | 32,210 | 39,854 | 1.26 million | **39** | 607 |
| 52817 | dc01a7ab | 10 | 3 | 32,681 | 40,669 | 1.28 million | **7** | 385 |
| 63311 | fb0f6cbe | 19 | 3 | 31,099 | 39,058 | 1.22 million | none | |

The runaway's largest requests fill the cores, and other tenants' changes then wait: that is the [known issue](../../docs/known-issues.md) `api-flood`. Beside its small writes alone, the slowest revocation took 57 ms.
Seed 41679 also had about ten late changes within one second in which there was no flood and no fault. Their cause is not known (`untraced-delays`). Seed 27993 failed one more check, which was the audit's own mistake.
[The journal](../measurements/audit-0.5.md) has the evidence.

`make audit-guests` passed whole at fb0f6cbe, with seed 60524 and `--untimed`. It had 53 faults, 68 live moves, 38 snapshots and 24 restores. CI runs [its short form](../../docs/contributing/audit.md#the-short-form).

[A separate checker](../measurements/record-0.5.md), which shares no code with Palisade, found nothing lost, leaked or wrong at that commit. Its page says which promises it did not try.
