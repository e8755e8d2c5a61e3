# Block lists were read by guessing

Found by a model tester of the tools of 0.4.0, with real packets.

**How it showed.** `10.64.0.0,24` blocked one address, described as "24", so `block replace` lifted the network and exited 0. So did most headings of that column, an empty cell between tabs, and JSON with `"prefix"`. `tcp/22 from A, B` blocked nothing of A and all of B, and `ADDRESS tcp/22` all its traffic. A JSON entry with a description escaped `--only`, and an IPv6 one refused the file.

**Cause.** The reader looked for one cell that was an address, and made a description of everything else. JSON had two paths of its own, and dropped unknown members.

**Fix.** Package `cli/blocklist` turns lines, rows and JSON objects into cells, and one function judges those. A cell that could be part of a block is a description only if a comment sign or its heading says so. Otherwise the line is refused. Quotes are strict, since a lax reader lets an open quote swallow the rest of the file.

**Not chosen.** Reading `ADDRESS,24` as a network: published lists of scanners have a count in that place. Reading a column of ports: in a log it is as often the source's port.

**Cost.** Refused now are numbers under no heading or an unknown one, columns of ports, protocols or ends, and words after an address with no comment sign.

**Test.** `TestEveryAddressLengthAndPortOfAnAcceptedFileIsInItsBlocks`, `TestAFileIsReadWholeOrRefused`, `TestOnlyNarrowsEveryEntryThatGivesNoTraffic` and `FuzzReadFile` in `blocklist`; `TestBlocksThatCouldBeMisreadChangeNothing` in `cli`.
