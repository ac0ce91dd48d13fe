"""Runs examples/deploy/rankscan-replay.service in a user instance of systemd on each of three hosts.

Usage, as root: check_systemd.py build/release/bin [CASE...]
It needs systemd, overlayfs and a writable cgroup2 hierarchy. CI does not run this check.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness import (FAULT_OPTIONS, RECIPE_DIRECTORY, STEP_COUNT, Network, Night, run_cases, run_command,
                     start_process, wait_until)

HOSTS = ["host0", "host1", "host2"]
UNIT = "rankscan-replay"

# The arguments are the host's directory and its control group. The overlays leave the machine's files unchanged.
START_SYSTEMD = """
for directory in /etc /usr/bin; do
  mkdir -p "$1/work$directory"
  mount -t overlay -o "lowerdir=$directory,upperdir=$1/root$directory,workdir=$1/work$directory" overlay "$directory"
done
echo rankscan:x:1000:1000::/:/bin/false >>/etc/passwd
echo rankscan:x:1000: >>/etc/group
mount -t tmpfs tmpfs /run
mkdir -p /run/systemd/system
echo 0 >"$2/cgroup.procs"
HOME=$1 XDG_RUNTIME_DIR=$1 exec unshare --cgroup sh -ec \\
  'umount -R /sys/fs/cgroup; mount -t cgroup2 none /sys/fs/cgroup
   /lib/systemd/systemd --user --log-target=console & wait'
"""


def start_host(host: str, options: list[str], control_group: Path) -> subprocess.Popen[bytes]:
    directory = Path(host).resolve()
    for path in ["root/etc/rankscan", "root/usr/bin", ".config/systemd/user/service.d"]:
        (directory / path).mkdir(parents=True)
    shutil.copy(str(shutil.which("rankscan")), directory / "root/usr/bin")
    shutil.copy("hosts", directory / "root/etc")
    shutil.chown(shutil.copy("night/job.key", directory / "root/etc/rankscan"), user=1000)
    continued_lines = " \\\n  ".join(options)
    (directory / "root/etc/rankscan/replay.conf").write_text(
        f'NODE_RANK={HOSTS.index(host)}\nREPLAY_OPTIONS="{continued_lines}"\n')
    shutil.copy(RECIPE_DIRECTORY / f"{UNIT}.service", directory / ".config/systemd/user")
    (directory / ".config/systemd/user/service.d/log.conf").write_text(
        f"[Service]\nStandardOutput=append:{directory}-unit.log\n")
    (control_group / host).mkdir()
    return start_process(host, *Network.get_command_prefix(host), "sh", "-ec", START_SYSTEMD, "sh", directory,
                         control_group / host)


def run_scenario(control_group: Path, processes: dict[str, subprocess.Popen[bytes]]) -> None:
    def control_unit(host: str, *arguments: str) -> str:
        namespaces = f"/proc/{processes[host].pid}/ns"
        return run_command("nsenter", f"--mount={namespaces}/mnt", f"--pid={namespaces}/pid_for_children", "env",
                           f"XDG_RUNTIME_DIR={Path(host).resolve()}", "systemctl", "--user", *arguments, UNIT)

    def get_properties(host: str, *names: str) -> list[str]:
        return [control_unit(host, "show", "--value", "--property", name).strip() for name in names]

    network = Network(HOSTS)
    night = Night(Path("night").resolve())
    Path.cwd().chmod(0o755)
    run_command("chown", "-R", "1000", "night")
    options = ["-n", "3", "--nodes", "3", "--rendezvous", ",".join(f"{host}:7000" for host in HOSTS), *FAULT_OPTIONS,
               *night.make_options()]
    network.limit_packet_rate()
    for host in HOSTS:
        processes[host] = start_host(host, options, control_group)
        wait_until(f"systemd runs on {host}", Path(host, "systemd/private").exists)
        control_unit(host, "start")
    night.wait_for_next_checkpoint()

    # The first stop drains a host. The second leaves no majority, so the replay stops, and the last host restarts.
    for host in HOSTS[:2]:
        control_unit(host, "stop")
        assert get_properties(host, "ActiveState", "Result") == ["inactive", "success"]
    wait_until("the last host has restarted", lambda: get_properties(HOSTS[2], "NRestarts") == ["1"])
    assert night.get_saved_step_count() < STEP_COUNT

    network.restore_packet_rate()
    for host in HOSTS[:2]:
        control_unit(host, "start")
    for host in HOSTS:
        wait_until(f"{host} has finished", lambda: get_properties(host, "ActiveState")[0] in ("inactive", "failed"))
        assert get_properties(host, "Result", "ExecMainStatus") == ["success", "0"]
    night.compare_with_fault_free_run()


def check_stop_and_resume() -> None:
    hierarchy = run_command("findmnt", "--types", "cgroup2", "--first-only", "--noheadings", "--output", "TARGET")
    control_group = Path(hierarchy.strip(), Path.cwd().name)
    control_group.mkdir()
    processes: dict[str, subprocess.Popen[bytes]] = {}
    try:
        run_scenario(control_group, processes)
    finally:
        (control_group / "cgroup.kill").write_text("1")
        wait_until("the hosts have ended", lambda: "populated 0" in (control_group / "cgroup.events").read_text())
        for directory, _, _ in os.walk(control_group, topdown=False):
            os.rmdir(directory)


if __name__ == "__main__":
    run_cases(__doc__, check_stop_and_resume)
