# An agent's restart opened an address that its host had just lost

Found by a test of the closing of hosts' further addresses.

**How it showed.** An address passed from one host to another, and the first one's agent restarted in between. A VM got 20 to 29 packets to the second.

**Cause.** Only the agent's memory held the addresses of the last minute.

**Fix.** The filter's memo has the addresses that only the host's reports keep closed. The next agent reports them for a minute from its start.

**Cost.** The memo grows by up to 325 bytes.

**Test.** `TestTheNextAgentStillReportsAnAddressThatWasJustLost`.

**Left.** A reboot loses the memo, so a host that is back within the minute still ends it early.
