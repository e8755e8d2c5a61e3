# Letting a swap take its allowance in advance

This was built and measured, but is not in the product. `held-swaps` is still [a known issue](../../docs/known-issues.md).

A swap is a change that both revokes and grants. It waits for one swamped host just as a grant does, so what it revokes is late at healthy hosts too.
[The trial](swaps-in-advance.patch), which applies to 08b09054, lets a swap take 4 s of the large changes' allowance in advance. Past that, the swap is refused after 100 ms.

We ran a mix of mostly swaps on the real programs, on three seeds, with one host slowed by 200 ms. The machine was busy.

| | without | with |
| --- | --- | --- |
| Swaps that started after over 100 ms | 40, the latest after 2.1 s | none |
| Runs that broke Revocations never queue | 2 | none, but one was inconclusive |
| Refusals | none | 5 |
| Packets dropped at faulty hosts, in two single pairs of runs | 448 and 674 | 774 and 1,774 |

We left it out for two reasons. We do not know whether it causes those further drops. And three tests in `api/swamp_test.go` fail with it, apparently because they expect a swap to be held. They need replacements that are as strict.
