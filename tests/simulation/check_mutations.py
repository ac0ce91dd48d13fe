#!/usr/bin/env python3
"""Links a simulator for each mutation of mutations.py, and checks that it reports a violation.

Only the objects that depend on the mutated file are compiled, in a temporary directory. All others come from the build
directory, which is first brought up to date.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Optional

from mutations import (CALL_MUTATIONS, CHAIN_MUTATIONS, ENDING_MUTATIONS, LOOP_MUTATIONS, MEMBERSHIP_MUTATIONS,
                       POSITION_MUTATIONS, TEST_MUTATIONS, VERIFICATION_MUTATIONS, Mutation)

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORY = PROJECT_DIRECTORY / "src"
RUN_TIMEOUT_S = 300


class Simulator(NamedTuple):
    target: str
    mutations: list[Mutation]
    first_seeds: tuple[int, ...]  # One for each kind of scenario.
    seeds_per_run: int
    violation_pattern: str
    options: tuple[str, ...] = ()


LOOP_VIOLATION_PATTERN = r"violation of (?P<property>.*)\nseed (?P<seed>\d+)"
SIMULATORS = [
    Simulator("rankscan_simulator", CALL_MUTATIONS, (0, 500_000_000, 1_000_000_000, 2_000_000_000, 3_000_000_000), 100,
              r"violation of (?P<property>\w+):.*\nseed (?P<seed>\d+)"),
    Simulator("membership_simulator", MEMBERSHIP_MUTATIONS, (1,), 20,
              r"seed (?P<seed>\d+): violated: (?P<property>.*)"),
    Simulator("loop_simulator", LOOP_MUTATIONS, (0, 100_000_000), 20, LOOP_VIOLATION_PATTERN),
    Simulator("loop_simulator", CHAIN_MUTATIONS, (0,), 20, LOOP_VIOLATION_PATTERN, ("--chained",)),
    Simulator("loop_simulator", VERIFICATION_MUTATIONS, (0,), 20, LOOP_VIOLATION_PATTERN, ("--false-promises",)),
    Simulator("loop_simulator", ENDING_MUTATIONS, (0,), 20, LOOP_VIOLATION_PATTERN, ("--endings",)),
    Simulator("loop_simulator", POSITION_MUTATIONS, (0,), 200, LOOP_VIOLATION_PATTERN, ("--positions",)),
    # A test ignores the options for seeds, so it runs once.
    *(Simulator(target, [mutation], (0,), sys.maxsize, r"\[  FAILED  \] (?P<property>\S+)", (f"--gtest_filter={test}",))
      for target, test, mutation in TEST_MUTATIONS),
]


def get_source_path(mutation: Mutation) -> Path:
    return (SOURCE_DIRECTORY / "protocol" / mutation.file_name).resolve()


def is_applicable(mutation: Mutation) -> bool:
    path = get_source_path(mutation)
    return path.exists() and mutation.original in path.read_text()


class MutationChecker:
    """Every compiler, linker and simulator runs in `executor`, which therefore limits the parallelism."""

    def __init__(self, build_directory: Path, executor: ThreadPoolExecutor, seed_count: int) -> None:
        self._build_directory = build_directory
        self._executor = executor
        self._seed_count = seed_count
        self._compile_commands = {Path(entry["file"]).resolve(): shlex.split(entry["command"])
                                  for entry in json.loads((build_directory / "compile_commands.json").read_text())}

    def find_violation(self, simulator: Simulator, mutation: Mutation) -> Optional[str]:
        """Returns the violated property and the first seed that shows it."""
        first_seeds = [first_seed + offset for offset in range(0, self._seed_count, simulator.seeds_per_run)
                       for first_seed in simulator.first_seeds]
        with tempfile.TemporaryDirectory(prefix="rankscan-mutation-") as directory:
            program = self._build_mutant(simulator, mutation, Path(directory))
            start = 0
            # Most mutations fail in the first run. The others get more cores the longer they last.
            while seeds := first_seeds[start:start + 1 + start // 2]:
                start += len(seeds)
                violations = list(self._executor.map(lambda seed: run_seeds(simulator, program, seed), seeds))
                for first_seed, violation in zip(seeds, violations):
                    if violation:
                        self._check_original(simulator, first_seed)
                        return violation
        return None

    def _check_original(self, simulator: Simulator, first_seed: int) -> None:
        program = self._build_directory / "bin" / simulator.target
        if violation := self._executor.submit(run_seeds, simulator, program, first_seed).result():
            raise RuntimeError(f"{simulator.target} fails without a mutation: {violation}")

    def _build_mutant(self, simulator: Simulator, mutation: Mutation, directory: Path) -> Path:
        path = get_source_path(mutation)
        mutated_path = directory / path.relative_to(SOURCE_DIRECTORY)
        mutated_path.parent.mkdir(parents=True)
        mutated_path.write_text(path.read_text().replace(mutation.original, mutation.replacement))
        commands = {}
        for index, source in enumerate(self._list_dependent_sources(path)):
            compiler, *arguments = self._compile_commands[source]
            object_path = str(directory / f"{index}.o")
            commands[object_path] = [compiler, f"-I{directory}", *arguments[:arguments.index("-o")], "-w", "-O1",
                                     "-o", object_path, "-c", str(mutated_path if source == path else source)]
        list(self._executor.map(self._run_command, commands.values()))
        link_line = self._run_command(["ninja", "-t", "commands", "-s", f"bin/{simulator.target}"])
        linker, *arguments = shlex.split(link_line.split("&&")[1])
        program = directory / simulator.target
        arguments[arguments.index("-o") + 1] = str(program)
        # The linker takes no member from an archive if earlier objects define all its symbols.
        self._executor.submit(self._run_command, [linker, *commands, *arguments]).result()
        return program

    def _list_dependent_sources(self, path: Path) -> list[Path]:
        """Returns `path` itself or, for a header, the sources of its layer that include it."""
        if path in self._compile_commands:
            return [path]
        header = path.relative_to(SOURCE_DIRECTORY)
        return [source for source, command in self._compile_commands.items()
                if source.is_relative_to(SOURCE_DIRECTORY / header.parts[0])
                and f"/{header}\n" in self._run_command(["ninja", "-t", "deps", command[command.index("-o") + 1]])]

    def _run_command(self, command: list[str]) -> str:
        return subprocess.run(command, cwd=self._build_directory, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_seeds(simulator: Simulator, program: Path, first_seed: int) -> Optional[str]:
    """Returns the first violation. A crash is none, because the checker did not find it."""
    command = [str(program), "--first-seed", str(first_seed), "--seeds", str(simulator.seeds_per_run)]
    result = subprocess.run([*command, *simulator.options], capture_output=True, text=True, check=False,
                            timeout=RUN_TIMEOUT_S)
    if match := re.search(simulator.violation_pattern, result.stdout):
        return match["property"] + (f", seed {match['seed']}" if "seed" in match.groupdict() else "")
    return f"assertion, seeds from {first_seed}" if "assertion" in result.stderr else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations, or the names of simulators; default: all")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds of each kind for each mutation")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel processes")
    parser.add_argument("--build-directory", type=Path, default=PROJECT_DIRECTORY / "build/release")
    parser.add_argument("--patterns-only", action="store_true", help="only check that each mutation can be applied")
    arguments = parser.parse_args()
    cases = [(simulator, mutation) for simulator in SIMULATORS for mutation in simulator.mutations
             if not arguments.names or {simulator.target, mutation.name} & set(arguments.names)]
    targets = {simulator.target for simulator, _ in cases}
    if unknown_names := set(arguments.names) - targets - {mutation.name for _, mutation in cases}:
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    if stale_mutations := [mutation for _, mutation in cases if not is_applicable(mutation)]:
        sys.exit("\n".join(f"{mutation.name}: {mutation.file_name} no longer contains {mutation.original!r}"
                           for mutation in stale_mutations))
    if arguments.patterns_only:
        return 0
    subprocess.run(["ninja", "-C", arguments.build_directory, "-j", str(arguments.jobs), *targets], check=True)
    missed_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor, ThreadPoolExecutor(len(cases)) as case_executor:
        checker = MutationChecker(arguments.build_directory.resolve(), executor, arguments.seeds)
        violations = case_executor.map(lambda case: checker.find_violation(*case), cases)
        for (_, mutation), violation in zip(cases, violations):
            print(f"{mutation.name}: {violation or 'NOT FOUND'}", flush=True)
            missed_count += violation is None
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
