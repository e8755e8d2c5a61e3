# The test of the upgrade from 0.2.3 timed the tests beside it

Found by CI. Traffic stopped for 10.8 s against a limit of 5, and the host with 30 VMs got its lease 8 s after the others. A second run failed at about the same step. Both were in the first minute of `make test-race`, which ran beside it.

**What is known.** The agents' threads were sampled every 20 ms through the restart, on four cores. About half of the samples were running. Nearly all others waited for the kernel's one lock on networking, or held it in `rcu_barrier`, which Linux calls for each port that changes its namespace. All namespaces of a machine share that lock.

| beside the test | runs | the longest gap |
| --- | --- | --- |
| nothing on its cores | 2 | 2.7 and 2.8 s |
| eight loops that make and delete namespaces | 1 | 3.3 s |
| two copies of itself, at other steps | 6 | 2.4 to 3.4 s |
| a copy of itself at the same step, and one at another | 12 | 3.8 to 5.5 s |

The old agents always stopped within 0.1 s in the run that was read, and no run showed a retry or a timeout of the product. Sixty busy processes on three cores did not slow the moves much: 30 took 1.0 s, against 0.8.
A gap of 10.8 s was not reproduced, so its cause is not proved. The likeliest is that about 40 controllers started in that minute under the race detector, and each spent 4.4 s of CPU on reserving its heap. That is mended too.

**Fix.** CI runs this test by itself. Its limit and its workload are the same.
