# A list of blocks could not be sent at 512 kbit/s

Found by a model tester of the CLI. Release 0.4.0 has it too.

**How it showed.** Each attempt to send 0.7 MB was cut off after 8.7 s, though the API would have waited for 30.

**Cause.** [An earlier fix](slow-uplink.md) gave the 30 s only to a body of 4 MiB, and so assumed about 1 Mbit/s.

**Fix.** A body gets the time that it takes at 128 kbit/s, up to 30 s.

**Cost.** A lone silent controller is waited for longer: 0.6 s more than `AttemptTimeout` for 10 KB, and 30 s more from 480 KB.

**Test.** `TestALargeChangeIsGivenTimeToUpload`.
