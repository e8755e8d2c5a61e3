# After the upgrade, a VM got answers meant for its host's containers

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

Never released. Found by a model tester of the packet path.

**How it showed.** A host masqueraded a container, and a VM had had 300 UDP flows to the same server since 0.3.0. About 30 of the container's 3,000 answers went to the VM. A connection of the container's on one of the VM's old ports never opened.

**Cause.** A flow that is taken over keeps its port, and tracking no longer knows it. So Linux gives that port to the container, which has no socket of the host's to claim the answer.

**Fix.** The host drops a datagram that it has translated into a listed flow, as it did such a SYN. So no answer comes.

**Test.** `TestAVMGetsNoAnswerOfAContainersAfterTheUpgrade`.

**Left.** The container must try another port, as `TestKnownAContainerCannotCallFromAPortThatAVMHasKept` shows. Two ways were weighed, and neither was built.
A chain that moves the port must run before the operator's, and then replaces that one's choice of address, or of no translation. Tracked entries that only hold the ports would have to be renewed while the agent is away.
