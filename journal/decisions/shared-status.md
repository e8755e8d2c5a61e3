# Callers of `status` share a check

Each call had every controller dial every other. A crowd filled the listener for peers, which then closed the oldest connections of the busiest address. Those were Raft's own.

| option | verdict |
| --- | --- |
| Keep the last answer for a second | A fault that came just before the call would be missed. |
| Join the check that is running | The same, for up to 2 s. |
| Wait for that one to end, and share the next | A sick cluster's check takes 2 s, so two would outlast the client's patience. |
| **Share the next, which begins within 200 ms** | Chosen. Each answer is from after its call, and at most about ten checks overlap. |

A connection also leaves the listener's count once it has proved to be a controller's, so no flood can close it.

With 400 callers in a loop for 12 s, on five controllers that shared four cores of a busy machine, 0.3.1 answered 1,205 calls and changed its leader.
This answered 28,354, all healthy, under one leader. Each was run once.
