#!/bin/bash
# Writes README.md, the journal's index, from the pages' titles.
set -euo pipefail
cd "$(dirname "$0")"
export LC_ALL=C

list() {
	local page status
	for page in "$1"/*.md; do
		status=
		if grep -qE '^\*?Superseded' "$page"; then
			status=' (superseded)'
		elif grep -qE 'superseded|\) supersedes' "$page"; then
			status=' (partly superseded)'
		fi
		echo "- [$(sed -n '1s/^# //p' "$page")]($page)$status"
	done
}

{
	cat <<'TEXT'
# The journal

The journal records how Palisade came to its design: each problem, the options that were tried, their numbers, and what failed.
A page describes the code as it was when the page was written. [The manual](../docs/README.md) describes it as it is.
A page is marked as superseded if its design has since been replaced, and it then links to its successor.
The testers, reviewers and auditors that these pages mention were language models. Where a page names a bug by a number, [this table](bug-numbers.md) says which it is.


After adding a page, run `journal/index.sh` to update this index.
TEXT
	printf '\n## Decisions\n\n' && list decisions
	printf '\n## Measurements and audits\n\n' && list measurements
	for area in bugs/*; do
		printf '\n## Bugs: %s\n\n' "${area#bugs/}" && list "$area"
	done
} >README.md
