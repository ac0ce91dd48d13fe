# A thin wrapper over the CMake presets. Each target first installs the Debian packages that it needs (packages.txt).
JOBS ?= $(shell nproc)
TEST_PRESET ?= release
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 2)))
PREFIX ?= /usr/local
RANKSCAN := build/release/bin/rankscan

# The demonstration keeps the full replay's 150,000 trades a step, at 16 ranks a core.
RANKS ?= $(shell echo $$((16 * $$(nproc))))
STEPS ?= 1000
TRADES ?= $(shell echo $$((150000 * $(STEPS))))

.PHONY: build configure command test-packages test replay benchmark install package lint format fuzz clean
.DEFAULT_GOAL := build
.NOTPARALLEL:

configure:
	@scripts/install-packages build
	cmake --preset release --log-level=WARNING

build: configure
	cmake --build --preset release --parallel $(JOBS)

# Builds only the rankscan command.
command: configure
	cmake --build --preset release --parallel $(JOBS) --target rankscan_cli

test-packages:
	@scripts/install-packages build bindings test

test: test-packages build
	ctest --preset $(TEST_PRESET) --parallel $(TEST_JOBS)

replay: command
	$(RANKSCAN) replay -n $(RANKS) --virtual-nodes 4 --generate $(TRADES) --steps $(STEPS) --verify

# For example: make benchmark BENCHMARK_ARGUMENTS='dedicated sockets --mpi /opt/openmpi'
benchmark: command
	@scripts/install-packages benchmark
	cmake --build --preset release --parallel $(JOBS) --target barrier_floor
	benchmarks/compare.py $(BENCHMARK_ARGUMENTS)

install: build
	cmake --install build/release --prefix $(PREFIX)

# Writes dist/rankscan_VERSION_ARCHITECTURE.deb.
package: build
	@scripts/install-packages package
	cpack --config build/release/CPackConfig.cmake -B dist

lint:
	.ci/run format python tidy

format:
	@scripts/install-packages lint
	git ls-files -z '*.[ch]' '*.[ch]pp' | xargs -0 clang-format -i

# Seed 0 lets libFuzzer choose one; CI uses a fixed seed.
fuzz:
	FUZZ_SEED=0 .ci/run fuzz

clean:
	rm -rf build dist
