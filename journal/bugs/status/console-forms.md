# The console's forms refused what its pages showed

[Bug 73](../../bug-numbers.md). A model tester in a browser found these.

| how it showed | cause | fix |
|---|---|---|
| Explain dropped its link's version when pressed again. | The form had a field only for a time. | It has one for a version too. |
| An enforced rule was "not yet in force" for a stopped VM. | One badge served for every obstacle. | It says that a VM is in the way. |
| History refused a token's name that it showed. | Only the owner's living tokens were searched. | Failing those, the API searches the newest 10,000 entries. Each name also links to its token's id. |
| A change's time, as `Until` or `At`, left it out. | Times are shown to the second, and kept to the millisecond. | Those fields take in the whole second. |
| After a restart, Fleet said that no write had been served for ten minutes. | The series did not say when it began. | `/v1/latency` has `since`. |
| `tier=last, env` found nothing, in the CLI too. | It was read as one label with a comma in its value. | The API's filter takes either reading. |

**Tests.** `TestFormsTakeWhatThePagesShow` and `TestTheChartSpeaksOnlyOfTheTimeSinceItsControllerStarted`, in Chromium, and `TestEveryLabelFilterApplies`.

**Cost.** The filter `note=a,b` now also finds a VM that has `note=a` and a label `b`.
