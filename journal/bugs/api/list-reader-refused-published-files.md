# The stricter reader of lists refused published files, and panicked on a row

Found before any release had it, by giving some 650 public files of providers' networks to the programs of 0.6.0 and of today, and by a review of [the stricter reader](list-reader-skipped-and-allowed.md).

**How it showed.** A cloud's geofeed failed with `--select country=US`, at a row whose country is `None`. A collection of providers' networks failed for its nested member `source_http`, which says where each was fetched. And the command line panicked on a row that was not selected and had only a port.

**Cause.** Only two letters or nothing counted as a country. No name for a source was known to describe. A row that is passed over loses its qualifiers before it is read, which could leave it no cell.

**Fix.** The usual words for nothing count as a country. A member whose name begins with `source` describes, unless that name or a value within it denies. A row with no cell left is refused at its line. The other files that 0.6.0 read give the same entries, but for three: two with a malformed network in a row that is not selected, and one with an unknown nested member.

**Test.** `TestAFilesShapeDecidesHowEachRowIsRead` has a file of each kind. The fix costs nothing.
