# CI ran none of the known issues' scripts

Found by a model's review of the checks.

**How it showed.** `make test-known` passed at once. Its runner left out the scripts that take a whole machine, and only those were left.

**Fix.** The target runs `starved-controllers`, which keeps its controllers to one core itself, and so shows its bug on any machine. It takes about a minute. With no names, the runner now runs every script.

**Not chosen.** Four of the other five show their bug only sometimes, so they could not fail. `bulk-members` depends on the machine's speed, and would fail the build on a fast one.
