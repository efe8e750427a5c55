version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - funlen
    - gocheckcompilerdirectives
    - intrange
    - misspell
    - nolintlint
    - reassign
    - revive
    - unconvert
    - wastedassign
  settings:
    # Protocol packages must run deterministically in the simulator: see internal/platform/sched/runtime.go.
    # internal/platform/sched/rules_test.go checks the statements that no linter covers.
    depguard:
      rules:
        protocol:
          deny:
            - pkg: math/rand
              desc: use sched.Runtime.Random
            - pkg: crypto/rand
              desc: use sched.Runtime.Random
            - pkg: net$
              desc: use rpc.Transport
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: use sched.Runtime
        - pattern: ^sync\.(WaitGroup|Cond|NewCond)$
          msg: use sched.RunParallel or sched.Condition
        - pattern: ^context\.(WithTimeout|WithDeadline|AfterFunc)$
          msg: a context only signals shutdown
    funlen:
      lines: 70
      statements: -1
    nolintlint:
      require-explanation: true
      require-specific: true
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022] # revive covers these style checks.
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: exported
          arguments: [disable-stuttering-check]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: unreachable-code
        - name: var-naming
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [depguard, forbidigo]
        path-except: ^internal/(backend/(client|coordinator|replication|localstore|backendrpc)/|cluster/|controller/|gateway/[a-z_]+\.go|metadata/|node/role/|storage/)
      - linters: [depguard, forbidigo, funlen]
        path: _test\.go$

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [tenure]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
