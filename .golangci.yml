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
