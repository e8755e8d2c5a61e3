# A large change could not be sent over a slow link

A bug of 0.3.0 with no number. Found by a model tester of the clients.

**How it showed.** At 2 Mbit/s, a change of 3 MB failed with "no answer in 2.5s", though the API would have taken it.

**Cause.** The client's wait for an answer began before the upload.

**Fix.** An attempt gets time in proportion to its body: 30 s for 4 MiB, as the API allows.

**Test.** `TestALargeChangeIsGivenTimeToUpload`.

**Cost.** A lone silent controller is waited for that much longer. With others to compare it with, a first attempt still moves on at once.
