# The front door. Each target installs what it needs; CMake does the building.

PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build/$(PRESET))
JOBS ?= $(shell nproc)
COMPILE = cmake --build $(BUILD) -j $(JOBS)
CTEST = ctest --test-dir $(BUILD) --output-on-failure --no-tests=error -j $(JOBS)
BUSY = '^(sim\.|model\.|fuzz_|build_fuzzers|build_check|lint)'
SCRIPTS = $(shell git ls-files '*.py')
SOURCES = $(shell git ls-files '*.cc' '*.h' '*.c' ':!reference-peer')

.PHONY: all setup demo check test slow-tests mutants promises bench stalls held acceptance package image format lint clean

all: setup
	cmake --preset $(PRESET)
	$(COMPILE)

setup:
	@tools/setup.sh

demo: all
	$(BUILD)/bin/hitless-drill drill/demo.toml --scale auto --html $(BUILD)/demo.html
	@echo "The report, with its plots: file://$(abspath $(BUILD)/demo.html)"

# An answer within a minute of an edit, from a build of its own that compiles fast. FILES may name what has changed.
check: setup
	@test -e build/check/build.ninja || cmake --preset check
	@tools/check.py $(FILES)

# Most tests have real daemons and deadlines, so the BUSY ones, which look at no clock, come last by themselves. A small
# machine plays those labelled `waits` one by one and is mostly idle meanwhile, so it compiles the others in the gaps.
test: setup
	cmake --preset $(PRESET)
ifneq ($(filter 1 2 3 4 5,$(JOBS)),)
	$(COMPILE) --target programs
	tools/in-the-gaps.sh '$(COMPILE) --target all build_fuzzers' $(CTEST) --label-regex waits
	$(COMPILE)
	$(CTEST) --label-exclude waits --exclude-regex $(BUSY)
else
	$(COMPILE) --target all build_fuzzers
	$(CTEST) --exclude-regex $(BUSY)
endif
	$(CTEST) --tests-regex $(BUSY)

# The cases that take minutes, or show their bug only by chance. They need root and five idle cores.
slow-tests: all
	HITLESS_SLOW_TESTS=1 HITLESS_BIN=$(abspath $(BUILD))/bin /usr/bin/python3 -B -m pytest -rxX tests/drill/test_known_bugs.py

# Plants bugs one by one, each in a copy of the tree, and demands that the tests catch them. MUTANTS may name some.
mutants: setup
	/usr/bin/python3 -B tests/mutants/plant.py $(MUTANTS)

# Checks tests/promises/promises.md from outside, which needs root and ten cores. PROMISES holds scenarios and options of run.py.
promises: all
	out=$$(mktemp -d $(abspath $(BUILD))/promises-XXXX); tests/promises/run.py . $$out $(PROMISES); status=$$?; \
	  tests/promises/verdicts.py $$out >$$out/verdicts.md && echo "The verdicts: $$out/verdicts.md" && exit $$status

# These measure what build/bench/results/ lacks for this commit, and write a report there. BENCH holds options of hitless-bench.
bench stalls held acceptance: all
	@tools/setup.sh drill/hitless_bench/packages.txt
	$(BUILD)/bin/hitless-bench run $(subst bench,speed,$@) $(BENCH); status=$$?; \
	  $(BUILD)/bin/hitless-bench render && exit $$status

package:
	@tools/setup.sh tools/packages.txt packaging/packages.txt
	packaging/build.sh build/package

image: setup
	@tools/setup.sh packaging/image-packages.txt
	cmake --preset $(PRESET)
	$(COMPILE) --target hitless hitless-exec hitless_portable_preload
	packaging/image.sh $(BUILD)

format: setup
	clang-format -i $(SOURCES)
	black --quiet $(SCRIPTS)

lint: all
	black --check --quiet --diff $(SCRIPTS)
	tools/lint_new.py --build $(BUILD)
	clang-format --dry-run --Werror $(SOURCES)
	run-clang-tidy -extra-arg=-Wno-unknown-warning-option -extra-arg=-Wno-ignored-optimization-argument \
	  -quiet -p $(BUILD) -j $(JOBS) '$(CURDIR)/($(BUILD)/)?(src|client)/'

clean:
	rm -rf build
