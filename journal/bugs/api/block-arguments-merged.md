# Two blocks given as arguments became one

Found by a model tester of the tools of 0.4.0, with real packets.

**How it showed.** `block add 'egress tcp/25' ADDRESS` blocked only mail to that address. `block add ADDRESS ingress tcp/22` blocked the address, and SSH from everywhere. `--ttl` was ignored beside `until`.

**Cause.** The command joined its arguments, dropped the commas, and cut the words after each address.

**Fix.** A quote or a comma ends a block. Where there is neither, and one block could be meant to narrow its neighbour or to share its traffic or end, the command refuses and says how to write each meaning. It also refuses `--ttl` for a block that has an end.

**Cost.** Some unquoted lists of mixed blocks now need quotes.

**Test.** `TestArgumentsAreNeitherMergedNorSplitOnAGuess` and `FuzzReadArguments` in `blocklist`; `TestBlocksThatCouldBeMisreadChangeNothing` in `cli`.
