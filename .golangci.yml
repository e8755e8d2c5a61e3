version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - nilerr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # Imports point one way: lab, cli, controller or host, node, core. Tests are exempt.
        product-does-not-import-the-lab:
          list-mode: lax
          files: ["$all", "!**/internal/lab/**", "!**/cmd/palisade-lab/**", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/lab, desc: the test bench must stay out of the product's binary}
        controller:
          list-mode: lax
          files: ["**/internal/controller/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/client
            - github.com/palisade-cloud/palisade/internal/controller
            - github.com/palisade-cloud/palisade/internal/core
            - github.com/palisade-cloud/palisade/internal/node
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: the controller's side meets the host's only in core and node
        host:
          list-mode: lax
          files: ["**/internal/host/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/internal/core
            - github.com/palisade-cloud/palisade/internal/host
            - github.com/palisade-cloud/palisade/internal/node
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: the host's side meets the controller's only in core and node
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/client
            - github.com/palisade-cloud/palisade/internal/core
            - github.com/palisade-cloud/palisade/internal/node
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: node is shared by both sides, so it imports neither
        core:
          list-mode: lax
          files: ["**/internal/core/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/internal/core
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: core imports only core
        state:
          list-mode: lax
          files: ["**/internal/controller/state/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/internal/controller/state
            - github.com/palisade-cloud/palisade/internal/core
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: the state machine imports only core
        # The compiler keeps each layer of the state from those after it, which import it. These rules add what it cannot know.
        state-reads:
          list-mode: lax
          files: ["**/internal/controller/state/place/*.go", "**/internal/controller/state/change/*.go", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/receipt, desc: see the layers in package state}
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/save, desc: see the layers in package state}
        state-writes:
          list-mode: lax
          files: ["**/internal/controller/state/apply/*.go", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/save, desc: see the layers in package state}
        state-saves:
          list-mode: lax
          files: ["**/internal/controller/state/save/*.go", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/place, desc: see the layers in package state}
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/change, desc: see the layers in package state}
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/apply, desc: see the layers in package state}
        state-is-private:
          list-mode: lax
          files: ["$all", "!**/internal/controller/state/**", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/receipt, desc: only the state machine knows its receipts}
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state/place, desc: only the state machine places VMs}
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!**/internal/cli/daemon/**", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/controller/state, desc: the CLI knows the state only through the API}
        client:
          list-mode: lax
          files: ["**/client/*.go", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/internal/node/coalesce
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: the public client stands alone
        audit:
          list-mode: lax
          files: ["**/audit/*.go", "!**/internal/**", "!$test"]
          allow:
            - github.com/palisade-cloud/palisade/client
          deny:
            - pkg: github.com/palisade-cloud/palisade/
              desc: the audit judges from outside, through the public client
        vm-drivers:
          list-mode: lax
          files: ["**/internal/host/vm/**", "!$test"]
          deny:
            - {pkg: github.com/palisade-cloud/palisade/internal/host/filter/, desc: a VM driver knows no particular filter}
        no-io:
          list-mode: lax
          files:
            - "**/internal/core/**"
            - "**/internal/controller/state/**"
            - "**/internal/controller/importer/**"
            - "!**/importer/bridgetest/**"
            - "**/internal/controller/clock/**"
            - "**/internal/controller/replica/**"
            - "**/internal/controller/scheduler/**"
            - "**/internal/controller/consensus/core/**"
            - "**/internal/host/agent/core/**"
            - "!$test"
          allow: [net/netip, net/url]
          deny:
            - {pkg: os, desc: &pure pure code is given its input and returns its effects}
            - {pkg: net, desc: *pure }
            - {pkg: syscall, desc: *pure }
            - {pkg: golang.org/x/sys, desc: *pure }
            - {pkg: crypto/tls, desc: *pure }
            - {pkg: crypto/rand, desc: *pure }
            - {pkg: log$, desc: *pure }
            - {pkg: github.com/palisade-cloud/palisade/internal/node, desc: *pure }
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: pure code is given the time
        - pattern: ^rand\.(N|Int\w*|Uint\w*|Float\w*|Perm|Shuffle)$
          msg: pure code is given its source of randomness
        - pattern: ^store\.Txn$
          pkg: /internal/controller/state/store$
          msg: only apply and save write to the state
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # unchecked Close, Flush and printing
    rules:
      - linters: [forbidigo]
        text: only apply and save
        path: internal/controller/state/(store/|apply/|save/|live\.go)
      - linters: [forbidigo]
        text: pure code
        path-except: internal/(core|controller/state|controller/importer|controller/clock|controller/replica|controller/scheduler|controller/consensus/core|host/agent/core)/
      - linters: [forbidigo]
        path: _test\.go$

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
