# With no quorum, `status` timed out for a distant operator

Found by a model tester of the clients. 0.3.0 has it too. It probably also failed `TestAVoterGoneForGood` once, on a busy machine.

**How it showed.** Two of three controllers hang. An operator who is 200 ms away gets only "no answer in 2.5s", and never the third's answer, which names the fault.

**Cause.** That answer takes 2 s, and a new connection three round trips more, against an attempt of 2.5 s. The two silent ones then use up the CLI's 5 s.

**Fix.** The client gives `status` 2 s more for each attempt.

**Test.** `TestStatusOutlastsAControllersWaitForAQuorum`.

**Cost.** If no controller answers at all, `status` can take longer to say so.
