#!/bin/bash
# Writes README.md, the journal's index, and bugs/README.md, from the pages' titles.
set -euo pipefail
cd "$(dirname "$0")"
export LC_ALL=C

status_of() {
	if grep -qE '^\*?Superseded' "$1"; then
		echo superseded
	elif grep -qiE 'superseded|\) supersedes' "$1"; then
		echo partly superseded
	fi
}

entry() { echo "- [$(sed -n '1s/^# //p' "$1")]($1)${2:+ ($2)}"; }

list() {
	local page
	for page in "$1"/*.md; do
		entry "$page" "$(status_of "$page")"
	done
}

decisions_that_are() {
	local page
	for page in decisions/*.md; do
		if [ "$(status_of "$page")" = "$1" ]; then entry "$page"; fi
	done
}

{
	cat <<'TEXT'
# The journal

The journal records how Palisade came to its design: each problem, the options that were tried, their numbers, and what failed.
A page describes the code as it was when the page was written. [The manual](../docs/README.md) describes it as it is.

## Decisions that still hold

Read these first. The rest of the design follows from them.

| decision | the question that it answers |
| --- | --- |
| [How a change reaches the hosts](decisions/update-scheme.md) | Hosts cannot switch at one instant, so how is no packet wrongly allowed or dropped while a change spreads? |
| [The lease](decisions/lease.md) | How can a change be confirmed when a host never answers? |
| [Witnesses](decisions/witnesses.md) | How does traffic go on while the controllers are down? |
| [Renewals have a path of their own](decisions/own-path.md) | Why does a backlog of changes cost no host its lease? |
| [Editions, lanes and tallies](decisions/lanes.md) | How do updates reach thousands of hosts? |
| [The kernel filter in eBPF](decisions/kernel-filter.md) | How does a host judge each packet? |
| [A result counts once most voters have repeated it](decisions/repeated-results.md) | What stops a faulty controller from giving a wrong answer? |
| [The layers of the state](decisions/state-layers.md) | How is the state machine's code divided? |
| [Groups and VMs in pages](decisions/pages.md) | How does a controller hold a region's state in memory? |
| [The log's window follows the applier's line](decisions/line.md) | How many writes does a busy controller let in? |
| [One cluster clock](decisions/cluster-clock.md) | When does a rule or a token expire, if the machines' clocks are wrong? |
| [Disks and stores are records](decisions/disk-records.md) | How does a host know which copy of a disk may boot? |
| [Old data crosses a bridge](decisions/bridge.md) | How does the data of earlier releases open? |
| [The simulation](decisions/simulation.md) | How are faults that last milliseconds tested? |

### Hold in full

TEXT
	decisions_that_are ''
	printf '\n### Hold in part\n\nEach says which part has been replaced, and links to its successor.\n\n' && decisions_that_are 'partly superseded'
	printf '\n## Superseded decisions\n\n' && decisions_that_are superseded
	printf '\n## Details\n\nThese hold corner cases and mechanisms that are too fine for the manual.\n\n' && list details
	printf '\n## Measurements and audits\n\n' && list measurements
	cat <<'TEXT'

## Bugs

[The index of bugs](bugs/README.md) lists them by area. Where a page names a bug by a number, [this table](bug-numbers.md) says which it is.
The testers, reviewers and auditors that the journal mentions were language models.

After adding a page, run `journal/index.sh` to update both indexes.
TEXT
} >README.md

cd bugs
{
	printf '# Bugs\n\nA page is marked as superseded if the design that it describes has since been replaced. [Known issues](../../docs/known-issues.md) lists the bugs that are open.\n'
	for area in */; do
		printf '\n## %s\n\n' "${area%/}" && list "${area%/}"
	done
} >README.md
