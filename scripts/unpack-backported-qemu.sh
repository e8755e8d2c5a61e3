#!/bin/bash
# Unpacks the QEMU of Debian's backports into a folder, and installs nothing. FOLDER/usr/bin then has programs that run from there.
#
#	unpack-backported-qemu.sh FOLDER
set -euo pipefail
folder=$(realpath -m "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# The backports come from the mirror that has this machine's release. Their lists stay apart from the machine's.
release=$(. /etc/os-release && echo "$VERSION_CODENAME")
mirror=$(apt-get indextargets --format '$(REPO_URI)' "Codename: $release" 'Origin: Debian' | sort -u | head -n 1)
for suite in "$release" "$release-backports"; do
	echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] ${mirror:?run apt-get update first} $suite main"
done >"$work/sources.list"
mkdir -p "$work/lists/partial" "$work/archives/partial"
apt=(apt-get -qq -o APT::Sandbox::User=root -o Debug::NoLocking=1 -o Dir::Etc::SourceList="$work/sources.list" -o Dir::Etc::SourceParts=-
	-o Dir::State::Lists="$work/lists" -o Dir::Cache="$work")
"${apt[@]}" update
"${apt[@]}" install -y --download-only --no-install-recommends -t "$release-backports" qemu-system-x86 qemu-utils

rm -rf "$folder" && mkdir -p "$folder"
for package in "$work"/archives/*.deb; do dpkg-deb -x "$package" "$folder"; done
