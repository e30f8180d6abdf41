PYTHON ?= python3
BIN := .venv/bin
UV_VERSION := 0.14.1
INSTALL := $(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --constraints requirements.lock
# "auto" would count cores that this process may not use.
CORE_COUNT := $(shell env -u OMP_NUM_THREADS nproc)
PYTEST_OPTIONS := --maxprocesses 24 --dist worksteal
PYTEST := $(BIN)/pytest $(PYTEST_OPTIONS)

.PHONY: demo install lint lock test test-lowest test-replicated

demo: .venv/core.stamp
	$(BIN)/fedrouter demo

install: .venv/development.stamp

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Each test process would otherwise keep one spinning thread per core.
test test-lowest test-replicated: export OPENBLAS_NUM_THREADS := 1
test test-lowest test-replicated: export OMP_WAIT_POLICY := passive
# An inherited value above 24 days overflows epoll's timeout in httpcore2, which fails a model's download.
test test-lowest test-replicated: export HF_HUB_ETAG_TIMEOUT := 3600

test: lint
	$(PYTEST) --numprocesses $(CORE_COUNT) -m "not replicated"

# The quick unit tests, with the lowest version that pyproject.toml permits of each dependency.
test-lowest: install
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python build/lowest
	$(BIN)/uv pip compile --quiet --python $(BIN)/python --resolution lowest-direct --no-deps pyproject.toml \
		--output-file build/lowest/constraints.txt
	$(BIN)/uv pip install --quiet --compile-bytecode --python build/lowest/bin/python \
		--constraints build/lowest/constraints.txt --editable . --group test
	NUMBA_CACHE_DIR=$(CURDIR)/build/lowest/kernels build/lowest/bin/pytest $(PYTEST_OPTIONS) \
		--numprocesses $(CORE_COUNT) -m "not replicated" -k "not test_curvature and not test_benchmarks" tests/unit

# A test runs three store machines, so it gets two cores.
test-replicated: install
	scripts/install-servers.sh
	$(PYTEST) --numprocesses $$((($(CORE_COUNT) + 1) / 2)) --maxprocesses 12 -m replicated

lock: $(BIN)/uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--all-extras --group test --group benchmark pyproject.toml --output-file requirements.lock

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet uv==$(UV_VERSION)

.venv/core.stamp: pyproject.toml requirements.lock | $(BIN)/uv
	$(INSTALL) --editable .
	touch $@

.venv/development.stamp: pyproject.toml requirements.lock | $(BIN)/uv
	$(INSTALL) --editable ".[litellm,replicated]" --group test --group benchmark
	touch $@
