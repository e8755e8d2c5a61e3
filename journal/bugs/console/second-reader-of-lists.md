# The console misread lists with a parser of its own

Found by a trial of the console of 0.6.0.

**How it showed.** `192.0.2.0 255.255.255.0` became two single addresses, and showed as enforced. Comments alone emptied a list. Tables and ranges were refused, with no line number.

**Cause.** `parseNetworks` took every word for an address.

**Fix.** It is gone. The console posts the text to `read-list`, which runs the command line's reader. That package has moved to `controller/api/blocklist`, since a controller may not import the command line. The route takes 1 MiB, is charged for memory first, and runs in the turns of policy files. The reader counts its effort, since a range, a long heading or a shared member costs far more than its size.

**Cost.** Several addresses on one line are refused, since they may be a range or a netmask. Each review and each confirmation takes one more request. In `BenchmarkReadFile`, on a busy machine, one line took 0.07 ms, 50,000 took 0.25 s, and the dearest text was refused after 0.9 s.

**Test.** `TestTheConsoleReadsAListAsTheCommandLineDoes`, `TestABoundedListReadsTheLongestAndRefusesWhatIsDearer` and `TestAListsTextIsReadWithinLimits`.
