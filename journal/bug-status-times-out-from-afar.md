# With no quorum, `status` times out for a distant operator

Open, and no fix has been tried. Found by a model tester of the clients. 0.3.0 has it too.

**How it shows.** Two of three controllers hang. An operator who is 200 ms away gets only "no answer in 2.5s", and never the third's answer, which names the fault.

**Cause.** That answer takes 2 s, and a new connection three round trips more, against an attempt of 2.5 s. The two silent ones then use up the CLI's 5 s.

**Test.** `known-issues/clients/status-without-quorum-from-afar.py`, which is expected to fail.
