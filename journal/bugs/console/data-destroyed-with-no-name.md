# The console destroyed data with no name typed

Found by a trial of 0.6.0 with a real guest, and by comparing the console's forms with its manual.

**How it showed.** "Blank disk" was opened for a VM whose disk was lost, and somebody else imported its data. After "Load the latest" the same form erased that. A time to live, and a lower Keep, asked for no name either. The form for a time to live opened empty, so a bare Apply removed it, and it refused the `never` that it suggested.

**Cause.** An action was asked whether it was allowed only when its button was drawn. A form could ask for the name only always or never.

**Fix.** `subjectOf` asks again of every subject that it loads, so each action's subject now has its target's shape. `destroysIf` asks for the name by what is typed. The form for a time to live opens with the time that is left.

**Cost.** A restore reads its snapshot again, and Backups lists the VM's snapshots if no schedule bounds their number.

**Test.** `TestAnActionIsAskedAgainOfTheSubjectThatIsLoaded` and `TestATimeToLiveOrALowerKeepNeedsTheName`.
