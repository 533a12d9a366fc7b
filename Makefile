GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
FUZZ_TIME ?= 10s
SIMULATE ?=
CORE_COUNT := $(shell nproc)
HALF_CORE_COUNT := $(shell echo $$((($(CORE_COUNT) + 1) / 2)))
# The commit of release v0.3.0.
PREVIOUS_RELEASE := 8ca1e4a
PREVIOUS_BINARY := .tools/$(PREVIOUS_RELEASE)/pathseal
V040_BINARY := .tools/10718ff3/pathseal
# The releases whose stored files no fixture covers. 8d20c4c precedes v0.3.0.
STORED_BINARIES := .tools/8d20c4c/pathseal $(PREVIOUS_BINARY) $(V040_BINARY)

export CGO_ENABLED := 0

.PHONY: build test test-virtual test-real test-units test-labs test-tools real-time simulate blackbox mutants interop upgrade known-issues race lint lint-scripts check-generated cross fuzz dist clean

build: ## Build bin/pathseal
	go build -trimpath -o bin/pathseal ./cmd/pathseal

LIST_TEST_IMPORTS := go list -e -tags simulator -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./...
# 'make lint' runs go vet.
GO_TEST := go test -vet off -timeout 120m
# Lab tests build the program themselves, so a cached result would survive a change of a package that they do not import.
LAB_TEST = $(GO_TEST) -count 1

test: ## Run the tests
	scripts/make-beside.sh test-real test-virtual

# Virtual time has no deadline that a busy machine could miss, so these tests use the CPU while the others wait.
test-virtual:
	PATHSEAL_TEST_SELECTION=virtual $(LAB_TEST) ./simulation \
		$$($(LIST_TEST_IMPORTS) | awk '/ .*\/virtuallab/ { print $$1 }')

# Labs have real-time deadlines, so they run after the packages that saturate the CPU and the disk.
test-real: test-units
	$(MAKE) --no-print-directory test-labs

# The two slowest packages start first. They mostly wait, so they count for no core.
test-units:
	$(GO_TEST) -p $$(($(CORE_COUNT) + 2)) ./internal/ca ./internal/router \
		$$($(LIST_TEST_IMPORTS) | awk '!/ .*\/labtest/ && $$1 !~ /\/(simulation|virtuallab)$$/ { print $$1 }')

test-labs:
	PATHSEAL_TEST_SELECTION=real $(LAB_TEST) -p 1 $$($(LIST_TEST_IMPORTS) | awk '/ .*\/labtest/ { print $$1 }')

real-time: ## Repeat on real processes the lab tests in which races or delays matter
	PATHSEAL_TEST_SELECTION=repeated $(LAB_TEST) ./scenarios

simulate: ## Run 100 new seeds on virtual time; SIMULATE takes the flags in docs/simulation.md
	go test -count 1 -timeout 0 -v ./simulation -run 'NewSeeds|ScenarioFile' -seeds 100 $(SIMULATE)

blackbox: build ## Check the promises from outside, on a new seed (about 220 labs of one to four minutes, one per core)
	go test -tags blackbox -count 1 -timeout 3h -v ./blackbox

mutants: ## Check that the audit fails on builds with known bugs (about 5 minutes)
	go test -count 1 -timeout 60m -parallel 8 -v ./mutants -labs

interop: build ## Test against BIRD, FRR, rpki-client and others (needs Debian 12)
	interop/unpack-tools.sh
	go test -tags interop -count 1 -timeout 30m -v ./interop

upgrade known-issues: export PATHSEAL_PREVIOUS_BINARY := $(CURDIR)/$(PREVIOUS_BINARY)
upgrade known-issues: export PATHSEAL_V040_BINARY := $(CURDIR)/$(V040_BINARY)
upgrade: export PATHSEAL_STORED_BINARIES := $(abspath $(STORED_BINARIES))
upgrade: build $(STORED_BINARIES) ## Upgrade running nodes from v0.3.0 and v0.4.0 (needs the git history and Debian 12)
	interop/unpack-tools.sh
	go test -tags interop -count 1 -timeout 30m -v -run 'RollingUpgrade|TwoReleases|StoppedFederation' ./scenarios/upgrade ./internal/repo ./interop

known-issues: build $(PREVIOUS_BINARY) $(V040_BINARY) ## Check that each known issue still shows (needs root and the programs that .ci/run installs)
	interop/unpack-tools.sh
	go test -tags knownissues -count 1 -timeout 3h -parallel $(HALF_CORE_COUNT) -v ./knownissues

test-tools: build $(STORED_BINARIES)
	interop/unpack-tools.sh

$(STORED_BINARIES):
	source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && git archive $(notdir $(@D)) | tar -x -C "$$source" && \
		go build -C "$$source" -trimpath -o "$(CURDIR)/$@" ./cmd/pathseal

race: ## Run the short tests under the race detector (needs a C compiler)
	$(MAKE) --no-print-directory test-real CGO_ENABLED=1 GO_TEST='$(GO_TEST) -race -short -parallel $(HALF_CORE_COUNT)'

lint: $(GOLANGCI_LINT) ## Run go vet and golangci-lint
	go vet ./...
	$(GOLANGCI_LINT) run ./...

lint-scripts: ## Run ruff and shellcheck on the scripts of the known issues
	scripts/lint-scripts.sh

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

check-generated: ## Fail if generated code or a generated page differs from its generator's output
	scripts/check-generated.sh

cross: ## Build and vet for linux/arm64
	GOOS=linux GOARCH=arm64 go build -o /dev/null ./cmd/pathseal
	GOOS=linux GOARCH=arm64 go vet ./...

fuzz: ## Fuzz every target for FUZZ_TIME
	scripts/fuzz.sh $(FUZZ_TIME)

dist: ## Build release archives and Debian packages into dist/
	packaging/build.sh dist

clean: ## Remove build output
	rm -rf bin dist .tools
