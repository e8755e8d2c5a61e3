# Nothing checked most of the manual's examples

Found by a model's review of the checks. CI followed the guides to deployment, operations and upgrades, and Terraform's examples. Any other page could name a command or a flag that was gone.

**Fix.** `TestEveryCommandInTheManualParses` gives each `palisade` command in the README and in `docs/` to the real parser, with the checks of arguments and flags. `TestThePagesOnPolicyWorkAsWritten` runs those of seven pages in order, against the real API and state with hosts that are played.
No example was wrong.

**Left out.** The examples that need guests or real packets are only parsed, and those of `palisade-lab` are not checked.
