# The product is one static binary. Only the race detector needs a C compiler.
GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0 run --allow-parallel-runners

.PHONY: build bridge check test test-bridge test-race test-alone test-simulations test-excess test-qemu test-new-qemu test-ledgers test-terraform install-terraform check-api audit audit-guests mutants lint dist test-dist test-upgrade test-rolling next-patch old-releases test-known clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...
	@if git cat-file -e $(COMMIT_0.5.0) 2>/dev/null; then $(MAKE) --no-print-directory bridge; else echo "This copy has no history, so the bridges are not built."; fi

# The bridges read the data of earlier releases. See bridge/README.md.
bridge:
	CGO_ENABLED=0 bridge/go.sh 0.5 build -o "$(CURDIR)/bin/" ./cmd/palisade-bridge
	CGO_ENABLED=0 bridge/go.sh 0.6 build -o "$(CURDIR)/bin/palisade-bridge-0.6" ./cmd/palisade-handover

# Their own tests, and those of their releases that replay recorded logs and cover what the patches touch.
test-bridge:
	bridge/go.sh 0.5 test ./internal/controller/home
	bridge/go.sh 0.5 test -run 'Replays|Upgrade|Formats|Trails|040|Segment|EarlierRelease|OldRelease|RecordedMaker' ./internal/controller/state ./internal/controller/consensus ./internal/core/lease
	bridge/go.sh 0.6 test ./internal/controller/closing ./internal/controller/replay
	bridge/go.sh 0.6 test -run 'Recorded|Salvage' ./internal/controller/state ./internal/controller/consensus

# Each seed of these runs on one goroutine, so the race detector would only make them six times dearer.
# They take every core, so they do not run beside the tests of clusters, which keep real time.
SIMULATIONS := ./internal/lab/sim ./internal/controller/clock ./internal/controller/state ./internal/controller/consensus/core ./internal/lab/sim/disks ./internal/lab/model ./internal/lab/work ./internal/controller/importer
# The bench's driver times every change, and under the race detector it would time mostly itself.
BENCH := ./internal/lab/bench

# The quick pass before a commit. Of the slowest packages it runs one test, or none.
SLOW := ./internal/lab/sim ./internal/host/filter/kernel ./cmd/palisade ./internal/cli/daemon/kerneltest ./internal/controller/console $(BENCH)
check: lint
	go test -p $$(($$(nproc) / 4 + 1)) $$(go list ./... | grep -vxF "$$(go list $(SLOW))")
	go test -run '^(TestFixedSeeds|TestConformance|TestDemo)$$' $(SLOW)

test: test-race test-alone test-simulations test-bridge

# Many of these packages run whole clusters in real time, so fewer run at once than there may be cores.
# The state uses several goroutines only to load and to hash itself, which this one of its tests covers.
RACE_TEST ?= go test -p $$(($$(nproc) / 4 + 1))
# These take longest, and so start first.
LONGEST := ./internal/host/filter/kernel ./internal/controller/api ./internal/cli/daemon/kerneltest ./internal/controller/replica ./cmd/palisade ./internal/host/repository
test-race:
	$(RACE_TEST) -race -timeout 20m $(LONGEST) $$(go list ./... | grep -vxF "$$(go list $(SIMULATIONS) $(BENCH))")
	go test -race -run '^TestASaveAndLoadAfterAnyCommandChangesNothing$$' ./internal/controller/state
	@go test -race -run '^$$' -v ./internal/host/vm/netns | grep SKIPPED || true

# The bench allows a bystander's change 250 ms, which other tests' work can use up.
test-alone:
	go test $(BENCH)
	go test -run '^TestLargest' ./internal/controller/api ./internal/cli

test-simulations:
	go test -timeout 20m $(SIMULATIONS)

# Each kind of careless client, beside a controller whose memory is capped. They take many cores, and keep real time.
test-excess:
	go test -count 1 -parallel 4 -run '^(TestACarelessClientStopsNoController|TestKnownAFloodThatFills.*)$$' ./internal/controller/api -excess

# Boots real guests. It needs root, and the packages that build-guest.sh and docs/operators/guests.md name.
# Guests outlive whoever starts them, so a process namespace ends any that a failed test leaves.
# A process holds one cluster at a time, so five share the tests. QEMU_TESTS has the flags of each.
# A dead host's guests mostly wait, for an interval of their schedules and then for their recovery.
LIVE_TESTS = LiveMove|EveryPage
FLEET_TESTS = Recipe|TooBusy|ToACPU
COPY_TESTS = Snapshot|Export|Layer|Rescued
RECOVERY_TESTS = ScheduledSnapshots
QEMU_TESTS = '-run $(LIVE_TESTS)' '-run $(FLEET_TESTS)' '-run $(RECOVERY_TESTS)' '-run $(COPY_TESTS) -skip $(LIVE_TESTS)|$(FLEET_TESTS)|$(RECOVERY_TESTS)' '-skip $(LIVE_TESTS)|$(FLEET_TESTS)|$(COPY_TESTS)'
GUEST_ENV = PALISADE_TEST_GUEST=$(CURDIR)/bin/guest.qcow2 PALISADE_TEST_PROGRAM=$(CURDIR)/bin/palisade PALISADE_REQUIRE_KERNEL_TESTS=1
GUEST_TEST = go test -count 1 -timeout 20m -exec 'unshare --pid --mount-proc --kill-child'
test-qemu: build bin/guest.qcow2
	printf '%s\n' $(QEMU_TESTS) | $(GUEST_ENV) xargs -L 1 -P 5 $(GUEST_TEST) ./internal/host/vm/qemu
	$(GUEST_ENV) $(GUEST_TEST) -run InABrowser ./internal/controller/console

# The same guests under the QEMU of Debian's backports. Each runs as a user of its own, who may not reach the checkout, so they get a copy.
test-new-qemu: build bin/guest.qcow2 bin/new-qemu
	programs=$$(mktemp -d -p /var/tmp) && trap 'rm -rf $$programs' EXIT && cp -a bin/new-qemu/. $$programs && chmod 755 $$programs && \
		printf '%s\n' $(QEMU_TESTS) | PATH="$$programs/usr/bin:$$PATH" $(GUEST_ENV) xargs -L 1 -P 5 $(GUEST_TEST) ./internal/host/vm/qemu

bin/new-qemu: scripts/unpack-backported-qemu.sh
	$< $@

bin/guest.qcow2: $(wildcard internal/host/vm/qemu/testdata/*.sh)
	internal/host/vm/qemu/testdata/build-guest.sh $@

# The provider is a module of its own. After a change to go.mod, run `go mod tidy` there too.
test-terraform:
	go test -C terraform -count 1 -timeout 20m ./...

PLUGINS := $(HOME)/.terraform.d/plugins/palisade.internal/palisade/palisade
install-terraform:
	CGO_ENABLED=0 go build -C terraform -trimpath -o \
		"$(PLUGINS)/$$(go run ./cmd/palisade --version | cut -d' ' -f3)/$$(go env GOOS)_$$(go env GOARCH)/terraform-provider-palisade" .

# Passes only if the checks catch each deliberately broken variant of the product. ONLY=NAME picks some.
mutants:
	go test -count 1 -timeout 30m -v -run '^TestCaught/$(ONLY)' ./internal/lab/mutants -mutants

# Each checks the promises from outside while machines fail, as docs/contributing/audit.md describes. They need root, and a quiet machine.
audit: build
	go run ./audit $(AUDIT_FLAGS)
audit-guests: build bin/guest.qcow2
	go run ./audit --guests bin/guest.qcow2 $(AUDIT_FLAGS)

# The short form of audit-guests, which needs no quiet machine.
test-ledgers: AUDIT_FLAGS = --untimed --seed 1 --faults 'store-|patched|none.host-shut-down'
test-ledgers: audit-guests

# Outside tools judge the alert rules and the OpenAPI document. promtool comes with Prometheus.
check-api:
	promtool check rules packaging/alerts.yml
	promtool test rules packaging/test/alerts.yml
	scripts/openapi-client/check.sh

lint:
	go vet ./...
	$(GOLANGCI_LINT)
	cd terraform && go vet ./... && $(GOLANGCI_LINT)
	bridge/go.sh 0.5 $(GOLANGCI_LINT:go=) ./cmd/... $(addprefix ./internal/controller/,consensus history home state) ./internal/core/rollout ./internal/node
	bridge/go.sh 0.6 $(GOLANGCI_LINT:go=) ./cmd/... $(addprefix ./internal/controller/,consensus history home replay state state/store) ./internal/node

dist:
	packaging/dist.sh

# Needs root, for the namespaces that stand in for machines.
test-dist: dist
	packaging/test/guides.sh
	packaging/test/settings.sh

# It also needs all that test-qemu does, tofu, and the repository's history.
OLD_RELEASES := 0.2.3 0.3.0 0.3.1 0.4.0 0.5.0 0.6.0
test-upgrade: $(OLD_RELEASES:%=test-upgrade-%)
test-upgrade-%: dist bin/guest.qcow2 bin/palisade_%.deb
	OLD=$* packaging/test/upgrade.sh

test-rolling: dist bin/guest.qcow2 next-patch
	packaging/test/rolling.sh

next-patch:
	mkdir -p bin/$@
	perl -pe 's/(\d+)"$$/($$1 + 1) . "\""/e' internal/core/release/release.go >bin/$@/release.txt
	echo '{"Replace": {"internal/core/release/release.go": "bin/$@/release.txt"}}' >bin/$@/overlay.json
	CGO_ENABLED=0 go build -trimpath -overlay bin/$@/overlay.json -o bin/$@/ ./cmd/palisade

old-releases: $(OLD_RELEASES:%=bin/palisade_%.deb)

# Needs root. Only this script shows its known issue in every run and on any machine, since it starves its controllers itself.
test-known: build
	ruff check --no-cache --select E9,F --ignore F401,F403,F405 known-issues known-issues/run
	known-issues/run starved-controllers

COMMIT_0.2.3 := 2efc5a8
COMMIT_0.3.0 := 4abb9fc
COMMIT_0.3.1 := c68e61d
COMMIT_0.4.0 := 33c3772b
COMMIT_0.5.0 := c38107fe
COMMIT_0.6.0 := 9538fb6a
# From 0.6.0 on, a release builds its own bridge from the history.
bin/palisade_%.deb:
	rm -rf bin/.$* && mkdir -p bin/.$*
	git archive $(COMMIT_$*) | tar -x -C bin/.$*
	cd bin/.$* && sed -i 's/in amd64 arm64/in amd64/' packaging/dist.sh && GIT_DIR=$$(git rev-parse --absolute-git-dir) packaging/dist.sh
	[ $* \< 0.4 ] || CGO_ENABLED=0 go build -C bin/.$*/terraform -trimpath -buildvcs=false -o $(CURDIR)/bin/provider_$*/terraform-provider-palisade .
	mv bin/.$*/dist/*.deb $@ && rm -r bin/.$*

clean:
	rm -rf bin dist
