# Limits for code that is new or changed since the fourth release. .golangci.yml applies to all code.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: none
  enable: [gocyclo, lll]
  settings:
    gocyclo:
      min-complexity: 20
    lll:
      line-length: 160
  exclusions:
    rules:
      # A mutant quotes a line of the source, with its replacement.
      - linters: [lll]
        path: ^test/mutants/

issues:
  new-from-rev: 684e2d1
  max-issues-per-linter: 0
  max-same-issues: 0
