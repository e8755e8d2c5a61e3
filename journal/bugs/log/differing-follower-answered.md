# A follower whose state differed answered until it halted

Found by a model's review of the checks between replicas.

**How it showed.** In the test below, a replica misread a tenant's name, and listed the wrong one to a client.

**Cause.** The leader's hash of a command's results is in a later entry than the command. Answers did not wait for it, and if the quorum was lost in between, it never came.

**Fix.** Before its first byte, an answer waits until the log holds a matching hash for the newest state that its controller has shown. After 2 s, or at a halt, it becomes a 503. Refusals, exports and consoles wait too. So does the leader, since its results count as the first only once their hash is logged.

**Rejected, on paper.** To wait in each read and each write. A request looks at the state several times, often without a read, so it would wait several times and still miss some.

**Cost.** Up to one commit for each answer, and nothing for a read of an idle cluster. It has not been timed. Enforcement itself is no later. If the quorum goes just after a write's commit, the client gets 503 and repeats it under its key.

**Left.** Hosts' updates and answers about names do not wait, since they must go on without a quorum. Hosts load their tables again after a halt.

**Test.** `TestAControllerThatDiffersAnswersNoClientBeforeItHalts`.
