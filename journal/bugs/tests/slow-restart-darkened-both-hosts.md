# A slow restart in an outage darkened both of a test's hosts

**How it showed.** CI once failed `TestNames/OutlastAnOutageAndARestart`. Two queries got no reply in 60 tries each, after the agent's restart.

**Cause.** The cluster had two hosts, so each needed both witnesses. A new agent resumes as a witness only while its host's lease still runs, since its seat may otherwise have been declared off.
So a restart of over about 4.5 s left both hosts dark until a controller returned, as the manual says it will. The promise is for 2 s.
Under the race detector the restart took 2.55 s on four free cores: the detector's sleep of 1 s at exit, 1 s to assemble the eBPF programs, and 0.4 s to verify them.
In the failed run, the steps before it had taken over three times as long as usual. On a quarter of one core, the restart took 7.2 s, and the same query went unanswered until the test's time was over.

**A wrong guess** was the kernel's lock on networking. Beside the kernel filter's own tests, the work on devices still took only 12 to 50 ms.

**Fix.** The agent starts sooner, and the tests' processes no longer sleep as they exit. The test has three hosts, so no outcome rests on the machine's speed, and it now also keeps the agent away for a whole lease.
`TestWitnessesVouchThroughTheirAgentsRestarts` covers a witness's restart on a virtual clock.

| change | ordinary build | with the race detector |
| --- | --- | --- |
| The assembler finds an operand's variable with no reflection in its loop, and tries the newest first. The main program is the same, and takes: | 46 to 30 ms | 600 to 190 ms |
| With that, the programs are assembled and verified side by side. From the old agent's SIGTERM to the new one's first request takes: | 0.43 to about 0.3 s | 2.55 to 0.8 s, of which 1 s is the sleep |

These are single runs on a busy machine.

**Not done.** The new agent could renew before it has loaded its programs, since the old ones use the same maps. But it must first end the flows that are in doubt, which needs the sweeper.

**The margin.** The package passes on one core. On half of one, `TestCluster/AgentRestart` loses an echo, and the controllers of `TestALargeChangeCostsAnotherTenantNoPacket` refuse its revocations.
A bound of 32 open revocations ended those refusals, but the test then ran out of time, and on one core it took as long as before. So the test stays as it was.
