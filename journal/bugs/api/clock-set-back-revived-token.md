# A clock that was set back revived an expired token

Found by a model's review of what 0.4.0 had weakened. The manual gave it as a limit.

**How it showed.** A token expired unused while the only controller was down. With that clock set back, it worked again.

**Cause.** Only a running process counted a token's life on the steady clock, and requests were judged by the time of day alone.

**Fix.** Tokens now use the count that blocks have, which is saved, and which [the hosts' clocks](../log/block-outlasted-its-end.md) carry over a reboot. Each request asks it too, so nothing passes before the deletion is logged.
If the count has a gap, a token that the time of day has shown as expired is deleted when that time goes back. A token survives a clock that was wrongly ahead only where the count proves that.

**Rejected, on paper.** To store the latest time seen. One wrong step ahead would end every token that expires.

**Cost.** A version in the record of each token that expires.

**Links and sessions.** At first they went on ending by the time of day alone. A token's record now has the version that set each one's end, and they are timed as tokens are. `TestAClockThatIsSetBackRevivesNoSignInLink` shows it.

**Left.** If all machines reboot and the clock is set back meanwhile, nothing knows that the time has passed. Every disk and every clock then reads as it would after a short power cut, through which the token must live. So the only fix would end every token that expires at each such reboot, the operator's included.

**Tests.** `TestATokenThatEndedUnusedStaysEnded`, `TestAClockThatIsSetBackRevivesNoToken`, `TestAClockThatIsSetBackEndsNoNewToken` and `TestOneControllersWrongStartEndsNoToken`.
