# A list's shape is decided once for its file

**Problem.** The reader told entries from descriptions value by value, so [a slip turned one into the other](../bugs/api/list-reader-skipped-and-allowed.md).

**Decision.**

- In JSON, a place holds addresses if any value there is one. Every other value there fails the file. A place is a depth and a name. The whole path would not do, since providers use regions and cities as names. The name alone would not either, since one file has `web` for addresses and `domains.web` for hosts.
- A place's only value can be mistyped too. So a value fails if it is one slip from an address, or is under a name such as `cidr`. A host's name that is alone under `web` cannot be told from a description.
- One row in the form of RFC 8805 makes a file a geofeed.
- A row that is not picked must parse, and have a cell under each selected key. Only its verdict and its traffic go unjudged.
- For address lists, a column of verdicts passes only words that are known to allow. It is one by its heading, or because one of its cells allows. A nested member near an entry passes only by a name that is known to describe. `--select` overrides both, by naming the word or the member.
- Blocks keep the list of contrary words, now also with a scope such as `allow all`. Logs of abuse have free text under `action` and `status`, and a doubt there denies a packet.

**Not chosen.** More words for denial, of which no list is complete. Demanding `--select` for each document with several places: a firewall's export has its allowed and its denied networks in one.
