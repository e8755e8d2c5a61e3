# One reader of typed times

**The problem.** The console had its own parser, in JavaScript. It left out the day given in Until, and refused `7d` and the forms from mails and logs.

| option | result |
| --- | --- |
| Port the command line's parser, and test both on the same texts | It would be 250 lines twice, with Go's layouts rewritten by hand. |
| Compile the parser to WebAssembly | It would add megabytes to the page, for two fields. |
| Let `since`, `until` and `at` take any text | A page's address would hold `7d`, which means something else tomorrow. |
| **`GET /v1/time`, with the browser's zone** | Chosen. It costs one request at each submit, and the page's address still holds an instant. |

**`TZ`.** Go takes a value that it does not know for UTC. It does read POSIX rules, but only as the last line of a zone's file, and it takes nonsense there for UTC too. So a pattern checks the rule, and an empty file carries it.
To refuse every command for a bad `TZ` would stop a revocation for no need. Only typed times are refused, and shown times then end in `Z`.
