"""What the checks of all recipes share: isolated cases, hosts in network namespaces, and a night to compare."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

RECIPE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/deploy"
# It only bounds a failing case. No case waits for a duration.
TIMEOUT_SECONDS = 300
# A step in lockstep needs a packet, so at the limited packet rate these take 45 s or more.
# Every fault therefore finds the replay running.
STEP_COUNT = 50000
# A host that a busy machine delays must keep its ranks, or the injected fault would be a second one.
FAULT_OPTIONS = ["--steps", str(STEP_COUNT), "--window", "1", "--checkpoint-interval", "200ms",
                 "--takeover-after", "5s", "--evict-slow-hosts", "never"]


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result.stdout


def start_process(log_name: str, *arguments: str | Path) -> subprocess.Popen[bytes]:
    with open(f"{log_name}.log", "a") as log:
        return subprocess.Popen(arguments, stdout=log, stderr=log)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    start_time = time.monotonic()
    while not condition():
        assert time.monotonic() - start_time < TIMEOUT_SECONDS, f"timeout while waiting until {description}"
        time.sleep(0.1)
    print(f"{time.monotonic() - start_time:5.1f} s until {description}", flush=True)


class Network:
    """A namespace for each host, on a bridge that has the name `controller`. A host also has the name HOST.DOMAIN."""

    def __init__(self, hosts: list[str], domain: str = "test") -> None:
        self.hosts = hosts
        names = ["127.0.0.1 localhost", "10.9.0.254 controller"]
        run_command("sh", "-ec", "ip link set lo up; ip link add switch up address 02:00:00:00:00:fe type bridge; "
                    "ip address add 10.9.0.254/24 dev switch")
        for index, host in enumerate(hosts):
            address = f"10.9.0.{index + 1}"
            names.append(f"{address} {host} {host}.{domain}")
            Path(f"{host}.net").touch()
            run_command("unshare", f"--net={host}.net", "sh", "-ec",
                        f"ip link set lo up; ip link add eth0 up type veth peer name {host} netns {os.getpid()}; "
                        f"ip address add {address}/24 dev eth0")
            run_command("ip", "link", "set", host, "master", "switch", "up")
        Path("hosts").write_text("\n".join(names) + "\n")
        run_command("mount", "--bind", "hosts", "/etc/hosts")

    @staticmethod
    def get_command_prefix(host: str) -> list[str]:
        """The command becomes process 1 of the host, and all its descendants end when the prefix's process does."""
        return ["nsenter", f"--net={host}.net", "unshare", "--uts", "--pid", "--kill-child", "--mount-proc"]

    def limit_packet_rate(self) -> None:
        """After a burst of at most 5,000 packets, each host receives at most 1,000 packets a second."""
        for host in self.hosts:
            run_command("tc", "qdisc", "add", "dev", host, "root", "tbf", "overhead", "5000", "rate", "40mbit",
                        "burst", "25000000", "limit", "25000000")

    def restore_packet_rate(self) -> None:
        for host in self.hosts:
            run_command("tc", "qdisc", "delete", "dev", host, "root")


class Night:
    """A key and trade files in `directory`. The recipe writes `output`, `closing.csv` and `export` there."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir(exist_ok=True)
        self.key_file = directory / "job.key"
        run_command("rankscan", "keygen", self.key_file)
        run_command("generate_trades", "--directory", directory / "trades", "--files", "4", "--rows-per-file", "20000",
                    "--accounts", "1")
        (directory / "trades.list").write_text("".join(f"{path}\n" for path in sorted(directory.glob("trades/*"))))

    def make_options(self, prefix: str = "") -> list[str]:
        path = f"{self._directory}/{prefix}"
        return ["--trades", f"{self._directory}/trades", "--output", f"{path}output", "--closing", f"{path}closing.csv",
                "--export", f"{path}export", "--export-format", "csv"]

    def get_saved_step_count(self) -> int:
        names = (path.name for path in self._directory.glob("output/checkpoint-*"))
        matches = (re.fullmatch(r"checkpoint-(\d+)\.[0-9a-f]+", name) for name in names)
        return max((int(match[1]) for match in matches if match), default=0)

    def wait_for_next_checkpoint(self) -> None:
        step_count = self.get_saved_step_count()
        wait_until(f"more than {step_count} steps are saved", lambda: self.get_saved_step_count() > step_count)

    def wait_for_takeover(self) -> None:
        """A checkpoint needs all ranks. The first may have been in progress before the loss."""
        self.wait_for_next_checkpoint()
        self.wait_for_next_checkpoint()

    def _read_results(self, prefix: str) -> dict[str, list[str]]:
        records = run_command("rankscan", "records", self._directory / f"{prefix}output", "--columns", "all")
        export = self._directory / f"{prefix}export"
        files = [export / file["name"] for file in json.loads((export / "_export.json").read_text())["files"]]
        return {"records": records.splitlines()[1:],
                "closing books": (self._directory / f"{prefix}closing.csv").read_text().splitlines(),
                "exported rows": sorted(row for file in files for row in file.read_text().splitlines()[1:])}

    def compare_with_fault_free_run(self) -> None:
        run_command("rankscan", "replay", "-n", "1", "--steps", str(STEP_COUNT), *self.make_options("expected-"))
        actual, expected = self._read_results(""), self._read_results("expected-")
        assert len(expected["records"]) == len(expected["exported rows"]) > 0
        for name in expected:
            assert actual[name] == expected[name], f"the {name} differ from those of a run without faults"


def run_case(search_path: str, name: str) -> bool:
    """The case is process 1 of a PID namespace, so its end kills all that it has started."""
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="rankscan-deployment-") as directory:
        result = subprocess.run(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--uts", "--pid", "--kill-child", "--mount-proc",
             sys.executable, "-B", Path(sys.argv[0]).resolve(), "--isolated", name],
            cwd=directory, env={"PATH": search_path, "HOME": directory},
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        has_passed = result.returncode == 0
        lines = []
        if not has_passed:
            for log in sorted(Path(directory).glob("*.log")):
                lines += [f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-100:]]
            lines += ["--- the case", result.stdout]
    lines.append(f"{name} {'passed' if has_passed else 'FAILED'} in {time.monotonic() - start_time:.0f} s\n")
    print("\n".join(lines), end="", flush=True)
    return has_passed


def run_cases(usage: str, *functions: Callable[[], None]) -> None:
    """Implements the command line DIRECTORY[:DIRECTORY...] [CASE...]. The cases mostly wait, so all run at once."""
    cases = {function.__name__.removeprefix("check_"): function for function in functions}
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= cases.keys() or os.geteuid() != 0:
        sys.exit(f"{usage}The cases are: {', '.join(cases)}")
    if sys.argv[1] == "--isolated":
        assert os.getpid() == 1, "--isolated needs new namespaces"
        cases[sys.argv[2]]()
        return
    program_directories = [os.path.abspath(directory) for directory in sys.argv[1].split(":")]
    search_path = ":".join([*program_directories, "/usr/sbin:/usr/bin:/sbin:/bin"])
    with ThreadPoolExecutor(len(cases)) as executor:
        results = list(executor.map(partial(run_case, search_path), sys.argv[2:] or cases))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(0 if all(results) else 1)
