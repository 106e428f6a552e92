version: "2"

run:
  tests: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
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
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use virtualtime.RunTest, which does not crash under the race detector
    funlen:
      lines: 80
      statements: 50
    gocognit:
      min-complexity: 25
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
