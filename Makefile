# The front door. Each target installs what it needs; CMake does the building.

PRESET ?= release
BUILD := $(if $(filter release,$(PRESET)),build,build/$(PRESET))
JOBS ?= $(shell nproc)
SOURCES = $(shell git ls-files '*.cc' '*.h' '*.c' ':!reference-peer')

.PHONY: all setup test format lint clean

all: setup
	cmake --preset $(PRESET)
	cmake --build $(BUILD) -j $(JOBS)

setup:
	@tools/setup.sh

test: all
	ctest --test-dir $(BUILD) --output-on-failure --no-tests=error -j $(JOBS)

format: setup
	clang-format -i $(SOURCES)

lint: all
	clang-format --dry-run --Werror $(SOURCES)
	run-clang-tidy -quiet -p $(BUILD) -j $(JOBS) '$(CURDIR)/(src|client)/'

clean:
	rm -rf build
