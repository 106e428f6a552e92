version: "2"

run:
  tests: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - lll
    - makezero
    - misspell
    - modernize
    - nakedret
    - nilnesserr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - thelper
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        core-has-no-io:
          # The exception maps anonymous memory.
          files: ["**/internal/core/**", "**/internal/clientcore/**", "!**/core/state/slab/table_memory_linux.go", "!$test"]
          deny:
            - {pkg: os, desc: the driver performs all I/O}
            - {pkg: net, desc: the driver performs all I/O}
            - {pkg: syscall, desc: the driver performs all I/O}
            - {pkg: crypto/rand, desc: the driver performs all I/O}
            - {pkg: crypto/tls, desc: the driver performs all I/O}
            - {pkg: golang.org/x/sys, desc: the driver performs all I/O}
            - {pkg: github.com/cockroachdb/pebble, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/network, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/storage/backup, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/storage/datadir, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/storage/disk, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/storage/filestore, desc: the driver performs all I/O}
            - {pkg: github.com/rookline/lockcell/internal/storage/pebblestore, desc: the driver performs all I/O}
        core-has-one-goroutine:
          files: ["**/internal/core/**", "**/internal/clientcore/**", "!**/core/state/**", "!**/core/replica/recorded_log.go", "!$test"]
          deny:
            - {pkg: sync, desc: one loop owns the node}
            - {pkg: context, desc: one loop owns the node}
            - {pkg: golang.org/x/sync, desc: one loop owns the node}
        below-the-server:
          files: ["**/internal/base/**", "**/internal/protocol/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/core/**", "**/internal/clientcore/**", "!$test"]
          deny:
            - {pkg: github.com/rookline/lockcell/client, desc: dependencies point downward}
            - {pkg: github.com/rookline/lockcell/internal/server, desc: dependencies point downward}
        below-the-commands:
          files: ["**/internal/base/**", "**/internal/protocol/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/core/**", "**/internal/clientcore/**", "**/internal/server/**", "!$test"]
          deny:
            - {pkg: github.com/rookline/lockcell/internal/cli, desc: dependencies point downward}
            - {pkg: github.com/rookline/lockcell/internal/drill, desc: dependencies point downward}
            - {pkg: github.com/rookline/lockcell/internal/testing, desc: dependencies point downward}
        below-the-core:
          files: ["**/internal/base/**", "**/internal/protocol/**", "**/internal/network/**", "**/internal/storage/**", "!**/storage/backup/*", "!$test"]
          deny:
            - {pkg: github.com/rookline/lockcell/internal/core, desc: dependencies point downward}
        leaves:
          files: ["**/internal/base/**", "**/internal/protocol/**", "!$test"]
          deny:
            - {pkg: github.com/rookline/lockcell/internal/network, desc: dependencies point downward}
            - {pkg: github.com/rookline/lockcell/internal/storage, desc: dependencies point downward}
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use virtualtime.RunTest, which does not crash under the race detector
        - pattern: ^(time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker)|clock\.(Now|Sleep))$
          msg: time is an input of the core
    funlen:
      lines: 80
      statements: 50
    gocognit:
      min-complexity: 25
    gocritic:
      enabled-checks: [initClause, ruleguard]
      settings:
        ruleguard:
          rules: ${base-path}/internal/testing/lintrules/rules.go
          failOn: all
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
    thelper:
      test:
        name: false
      tb:
        name: false
  exclusions:
    generated: strict
    rules:
      - linters: [forbidigo]
        path-except: internal/(client)?core/
        text: time is an input
      - linters: [forbidigo]
        path: _test\.go
        text: time is an input
      # A deferred Close releases a resource after the result is known. Writers check Close explicitly.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)'
      # A test reads better if it passes the path that it checks, even if all tests pass the same one.
      - linters: [unparam]
        path: _test\.go
        text: always receives
      # That function is the body of a test, like the argument of t.Run.
      - linters: [thelper]
        source: 'virtualtime\.RunTest\('
      # Table-driven tests are long because of their data.
      - linters: [funlen]
        path: _test\.go
      # These packages are older than the rules on line length and on effects in conditions. Their subpackages are not
      # exempt. Remove a package from the list when it obeys the rules, and never add one.
      - &exempt-package
        linters: [lll, gocritic]
        text: '^(The line is|initClause:|ruleguard: effect in a condition)'
        path: '^(client|client/internal/driver|deploy)/[^/]+$'
      - {<<: *exempt-package, path: '^internal/(cli|server)/[^/]+$'}
      - <<: *exempt-package
        path: '^internal/clientcore/((call|connection|leases|observer|open_read|queues|silence|timing)|.+_test)\.go$'
      - {<<: *exempt-package, path: '^internal/cli/(filetree|mirrordirectory|supervisor)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/core/(consensus|gateway|node|planner|raftadapter)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/core/(replica|router)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/drill/(agent|checker|command|history|lockcellsystem)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/drill/(network|report|runner|script)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/drill/workload(/drivertest|/lockcelldriver)?/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/network/(http2server|pki|poller|transport)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/protocol/(apijson|health|wire)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/server/(frontend|httpapi|latency|localcell)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/storage/(backup|continuity|datadir|filestore|kv)/[^/]+$'}
      - {<<: *exempt-package, path: '^internal/testing/sim/[^/]+$'}
      - {<<: *exempt-package, path: '^test/(audit|compatibility)/[^/]+$'}

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/rookline/lockcell
