# Run `make help` for the list of targets.
GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)
FUZZ_TIME ?= 10s
FIRST_SEED ?= 0
SEED_COUNT ?= 500
WORKERS ?= $(shell nproc)
# A test cluster preallocates about 500 MiB of disk. Go's defaults start up to one cluster per core in each package, which
# fills the disk of a machine with many cores.
TEST_PARALLELISM ?= -p $(shell echo $$(($(WORKERS) < 6 ? $(WORKERS) : 6))) -parallel $(shell echo $$(($(WORKERS) < 4 ? $(WORKERS) : 4)))
# Gateways refuse part of this test's burst if other packages' clusters take their CPU time (bug 53), so it runs after those.
EXCLUSIVE_TESTS := ^TestOverwritesOfOneKeyDuringHandoff$$
SMOKE_TESTS := ^Test(Contract|Seed.*|UpKeepsDataAndLeavesNoProcess)$$
# The tests of these packages run in the simulator, and compute for minutes. Their last path components must differ.
SIMULATED_PACKAGES := $(addprefix internal/,simulation gateway controller cluster/mapstore backend)
UNIT_TEST_PACKAGES = $(filter-out $(addprefix tenure/,$(SIMULATED_PACKAGES)),$(shell go list ./internal/... ./clients/...))
# These packages under test/ start no cluster.
STATIC_TEST_PACKAGES := ./test/architecture ./test/formats ./test/mutants
CLUSTER_TEST_PACKAGES := $(filter-out $(STATIC_TEST_PACKAGES) ./test/faults,$(wildcard ./test/*))
RACE_SCENARIOS ?= ^(kill: controller.s host|pause: owner|drain and join|wipe)
# The seed of the property tests. With 0, each run draws a new one.
export RAPID_SEED ?= 1

CLIENT_TOOLS ?= $(CURDIR)/.tools/clients
HTTP_CLIENT_TOOLS ?= $(CURDIR)/.tools/clients-http
BUILD_TOOLS ?= $(CURDIR)/.tools/clients-build
HELM_TOOLS ?= $(CURDIR)/.tools/helm
ARCHIVE_TOOLS ?= $(CURDIR)/.tools/clients-archive
# The commit of the release whose cluster version is clusterversion.Previous. test/upgrade rolls from it.
PREVIOUS_RELEASE := c647f681
PREVIOUS_BINARY := $(CURDIR)/.tools/tenure-$(PREVIOUS_RELEASE)
CLIENT_TOOL_MARKERS = $(addsuffix /installed,$(CLIENT_TOOLS) $(HTTP_CLIENT_TOOLS) $(BUILD_TOOLS) $(BUILD_TOOLS)/bazel9 $(BUILD_TOOLS)/turbo $(ARCHIVE_TOOLS))
BUILD_TOOL_PATH = $(BUILD_TOOLS)/npm/bin:$(BUILD_TOOLS)/bazel/bin:$(BUILD_TOOLS)/nix/bin:$(BUILD_TOOLS)/turbo/bin

.PHONY: install-tools test-units test-bazel-remote test-integration test-simulation test-clusters test-scenarios test-race-units test-race-simulation test-race-clusters
.PHONY: test-chart test-known-issues test-clients test-faults simulate test-mutants release test-release test-models bench build build-previous build-race test test-race lint format generate check-generated fuzz clean help

build: ## Build bin/tenure
	CGO_ENABLED=0 go build -trimpath -o bin/tenure ./cmd/tenure

build-previous: $(PREVIOUS_BINARY) ## Build the previous release, and print its path
	@echo $<

test: ## Run the unit tests, a slice of the simulation, and one real cluster
	go test -short -p $$(($(WORKERS) + 2)) $$(go list ./internal/... ./clients/... | grep -Evx 'tenure/internal/(backend|simulation)') $(STATIC_TEST_PACKAGES)
	go test -short -run '$(SMOKE_TESTS)' ./internal/backend ./internal/simulation ./test/operations

test-integration: test-units test-simulation test-clusters test-scenarios ## Run the whole simulation, and every test of real clusters

test-units: ## Run the unit tests in full, apart from those of test-simulation
	go test -timeout 30m $(UNIT_TEST_PACKAGES) $(STATIC_TEST_PACKAGES)

test-simulation: ## Run the long simulated tests with all of their seeds
	go test -timeout 30m $(addprefix ./,$(SIMULATED_PACKAGES))

test-clusters: $(PREVIOUS_BINARY) ## Run the tests of real clusters, apart from the fault suite
	TENURE_PREVIOUS_BINARY=$< go test $(TEST_PARALLELISM) -timeout 30m -skip '$(EXCLUSIVE_TESTS)' $(CLUSTER_TEST_PACKAGES)
	go test -run '$(EXCLUSIVE_TESTS)' ./test/s3

test-scenarios: ## Run each scenario of the fault suite once on each backend
	go test -parallel $$(($(WORKERS) < 6 ? $(WORKERS) : 6)) -timeout 30m ./test/faults

test-race: test-race-units test-race-simulation test-race-clusters ## Run the short unit tests, and clusters under faults, with the race detector

test-race-units:
	CGO_ENABLED=1 go test -race -short -timeout 30m $(UNIT_TEST_PACKAGES)

# Each test has its own process: with many coroutines, the race detector often stops all threads to clear its state.
test-race-simulation:
	CGO_ENABLED=1 go test -race -c -o bin/race/ $(addprefix ./,$(SIMULATED_PACKAGES))
	set -e; for package in $(SIMULATED_PACKAGES); do \
		names=$$(bin/race/$${package##*/}.test -test.list '^(Test|Fuzz|Example)'); printf "$$package %s\n" $$names; \
	done >bin/race/tests.txt
	GOMAXPROCS=2 xargs -a bin/race/tests.txt -P $(WORKERS) -L 1 \
		sh -c 'cd $$0 && exec "$(CURDIR)/bin/race/$${0##*/}.test" -test.short -test.timeout 30m -test.run "^$$1\$$"'

test-race-clusters: build-race
	GORACE=halt_on_error=1 TENURE_TEST_BINARY=$(CURDIR)/bin/race/tenure go test ./test/faults -count=1 -run TestFaults -seed-count 2 -scenarios '$(RACE_SCENARIOS)'

build-race:
	CGO_ENABLED=1 go build -race -buildvcs=false -o bin/race/tenure ./cmd/tenure

install-tools: $(CLIENT_TOOL_MARKERS) $(HELM_TOOLS)/installed $(PREVIOUS_BINARY) ## Install the tests' tools ahead of the targets that need them

test-clients: $(CLIENT_TOOL_MARKERS) ## Run the tools of docs/clients.md (needs micromamba, cc, curl, jq, docker-registry and haproxy)
	$(CLIENT_TOOLS)/tools/bin/mypy --strict --ignore-missing-imports --cache-dir=/dev/null test/clients/testdata scripts/*.py scripts/deploy/*.py
	PATH="$(CLIENT_TOOLS)/tools/bin:$(CLIENT_TOOLS)/aws/bin:$(HTTP_CLIENT_TOOLS)/tools/bin:$(HTTP_CLIENT_TOOLS)/gradle/bin:$(BUILD_TOOL_PATH):$(ARCHIVE_TOOLS)/bin:$$PATH:/usr/sbin" \
		go test $(TEST_PARALLELISM) ./test/clients -count=1 -clients -bazel9-directory $(BUILD_TOOLS)/bazel9/bin

test-chart: $(HELM_TOOLS)/installed ## Render the Helm chart, and run its pods as processes (needs micromamba)
	go test ./test/deploy -count=1 -helm $(HELM_TOOLS)/bin/helm

test-bazel-remote: $(BUILD_TOOLS)/bazel-remote ## Check the recorded answers of bazel-remote, with which test/bazel compares Tenure's
	go test ./test/bazel -count=1 -run BazelRemote -bazel-remote $<

test-faults: ## Run every fault scenario on each of 20 clusters of real processes, and print the count of each kind
	go test ./test/faults -count=1 -timeout 0 -v -parallel 6 -seed-count 20

test-known-issues: ## Report the open bugs that need starved cores; their result fails no test
	go test ./test/knownissues -count=1 -v -known-issues

test-models: ## Check the quick cases of the models in spec/ (needs spin and gcc)
	spec/check.sh quick

test-mutants: ## Check that the tests catch a planted violation of each safety rule
	go test ./test/mutants -count=1 -timeout 60m -v -mutants

simulate: ## Simulate SEED_COUNT seeds from FIRST_SEED on WORKERS cores, and print the fault counts
	go test ./internal/simulation -count=1 -timeout 0 -v -run TestSeeds -first-seed $(FIRST_SEED) -seed-count $(SEED_COUNT) -workers $(WORKERS)

test-release: ## Run the main job from the unpacked archive, and from `go install` in a clone
	scripts/check-release.sh

release: ## Build static Linux archives for amd64 and arm64 in dist/
	scripts/release.sh dist

lint: $(GOLANGCI_LINT) ## Check formatting and run the linters
	$(GOLANGCI_LINT) run
	$(GOLANGCI_LINT) run --config .golangci-changes.yml

format: $(GOLANGCI_LINT) ## Format the source
	$(GOLANGCI_LINT) fmt

generate: ## Regenerate the MessagePack codecs
	go generate ./...

check-generated: generate ## Fail if a committed codec is out of date
	git diff --exit-code --stat -- '*_gen.go'

fuzz: ## Run each fuzz target for FUZZ_TIME
	@set -e; grep -r --include='*_test.go' -o '^func Fuzz[A-Za-z0-9_]*' internal | while IFS=': ' read -r file _ target; do \
		go test ./$$(dirname $$file) -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME); \
	done

bench: ## Run the main job beside SeaweedFS and MinIO (needs jq and micromamba)
	scripts/bench-peers

clean: ## Delete build output
	rm -rf bin dist

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-18s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

# The aws CLI's dependencies conflict with pyarrow's, so it has its own environment.
$(CLIENT_TOOLS)/installed:
	micromamba create -y -q -p $(CLIENT_TOOLS)/aws -c conda-forge awscli=2.36.47
	micromamba create -y -q -p $(CLIENT_TOOLS)/tools -c conda-forge boto3=1.43.107 deltalake=1.5.0 pyarrow mypy \
		rclone=1.73.3 sccache=0.11.0 opentofu=1.11.5 restic=0.18.1
	touch $@

$(HTTP_CLIENT_TOOLS)/installed:
	micromamba create -y -q -p $(HTTP_CLIENT_TOOLS)/tools -c conda-forge s5cmd=2.3.0 minio-client=2025.08.13 s3cmd=2.4.0 ccache=4.14 pip=26.2.1
	micromamba create -y -q -p $(HTTP_CLIENT_TOOLS)/gradle -c conda-forge gradle=9.3.1
	touch $@

$(BUILD_TOOLS)/installed:
	micromamba create -y -q -p $(BUILD_TOOLS)/bazel -c conda-forge bazel=7.7.1
	micromamba create -y -q -p $(BUILD_TOOLS)/npm -c conda-forge nodejs=24.16.0
	micromamba create -y -q -p $(BUILD_TOOLS)/nix -c conda-forge nix=2.3.16
	touch $@

$(BUILD_TOOLS)/bazel9/installed:
	micromamba create -y -q -p $(BUILD_TOOLS)/bazel9 -c conda-forge bazel=9.0.0
	touch $@

$(BUILD_TOOLS)/turbo/installed: $(BUILD_TOOLS)/installed
	PATH="$(BUILD_TOOLS)/npm/bin:$$PATH" npm install --global --silent --prefix $(BUILD_TOOLS)/turbo turbo@2.11.13
	touch $@

$(BUILD_TOOLS)/bazel-remote:
	CGO_ENABLED=1 GOBIN=$(BUILD_TOOLS) go install github.com/buchgr/bazel-remote/v2@v2.6.4

$(HELM_TOOLS)/installed:
	micromamba create -y -q -p $(HELM_TOOLS) -c conda-forge kubernetes-helm=4.2.0
	touch $@

$(ARCHIVE_TOOLS)/installed:
	micromamba create -y -q -p $(ARCHIVE_TOOLS) -c conda-forge minio-server=2025.01.20.14.49.07
	touch $@

$(PREVIOUS_BINARY):
	source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && git archive $(PREVIOUS_RELEASE) | tar -x -C "$$source" && \
		CGO_ENABLED=0 go build -C "$$source" -trimpath -buildvcs=false -o $@ ./cmd/tenure

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv .tools/golangci-lint $@
