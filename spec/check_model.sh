#!/usr/bin/env bash
# Usage: check_model.sh MODEL [-DNAME[=VALUE]...]
# Verifies a Promela model exhaustively. With a -DMUTATION_... argument it succeeds only if Spin finds a counterexample.
set -euo pipefail

model=$(realpath "$1")
shift
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin "$@" -a "$model"
# Compiling takes longer than finding a counterexample.
if [[ "$*" == *-DMUTATION_* ]]; then optimization=-O0; else optimization=-O1; fi
cc "$optimization" -w -DSAFETY -DNOFAIR -DMEMLIM=8192 -o pan pan.c
./pan -m100000 -w22 -n >report || true
grep -E 'pan:1|error|states, stored|depth too small|not completed' report

if [[ "$*" == *-DMUTATION_* ]]; then
  grep -qE 'pan:1: (assertion violated|invalid end state)' report
else
  grep -q 'errors: 0' report
  if grep -qE 'depth too small|not completed' report; then exit 1; fi
fi
