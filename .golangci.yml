version: "2"

run:
  timeout: 20m
  allow-parallel-runners: true
  build-tags: [blackbox, interop, knownissues, simulator]

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - durationcheck
    - forbidigo
    - gocheckcompilerdirectives
    - lll
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # The simulator replaces package host, so a node must not bypass it.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(net|tls)\.(Dial|DialTCP|DialTimeout|DialWithDialer|Listen|ListenTCP|TCPConn|TCPListener|Dialer\.Dial.*|ListenConfig\.Listen)$
          msg: use host.Dial, host.Listen and host.Conn
        - pattern: ^http\.(DefaultClient|DefaultTransport|Get|Head|Post|ListenAndServe.*|Server\.ListenAndServe.*)$
          msg: use package httpapi
        - pattern: ^(os\.File\.Sync|(unix|syscall)\.(Fsync|Fdatasync))$
          msg: use package durable or host.SyncFile
        - pattern: ^unix\.CLOCK_(BOOTTIME|MONOTONIC|REALTIME)
          msg: use clock.Now or time.Now
    lll:
      line-length: 140
      tab-width: 1
  exclusions:
    rules:
      - linters: [forbidigo]
        path: _test\.go$|^(blackbox|interop|knownissues|simulation)/|^internal/(lab|base/host|base/testutil|bgp/bfd|rpki/rtr/rtrtest)/

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
