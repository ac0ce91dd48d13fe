# A thin wrapper over the CMake presets. Each target first installs the Debian packages that it needs (packages.txt).
JOBS ?= $(shell nproc)
TEST_PRESET ?= release
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 2)))
PREFIX ?= /usr/local
RANKSCAN := build/release/bin/rankscan

# The demonstration is a night of files with a million trades each.
RANKS ?= $(shell echo $$((4 * $$(nproc))))
FILES ?= 8
NIGHT := build/night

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

# The export is CSV, because Parquet needs Arrow, which Debian 12 lacks.
replay: command
	cmake --build --preset release --parallel $(JOBS) --target generate_trades
	rm -rf $(NIGHT)
	build/release/bin/generate_trades --directory $(NIGHT)/trades --files $(FILES)
	$(RANKSCAN) replay -n $(RANKS) --virtual-nodes 4 --trades $(NIGHT)/trades --output $(NIGHT)/output \
	  --closing $(NIGHT)/closing.csv --export $(NIGHT)/export --export-format csv --verify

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
