"""Runs examples/deploy/replay-job.yaml with a real API server and Job controller. This script replaces the kubelet.

Usage, as root: check_kubernetes.py build/release/bin:PREFIX/bin [CASE...]
PREFIX has conda-forge's packages kubernetes-server, kubernetes-client and etcd. CI does not run this check.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import (FAULT_OPTIONS, RECIPE_DIRECTORY, STEP_COUNT, Network, Night, run_cases, run_command,
                     start_process, wait_until)

POD_COUNT = 4
SERVER = ["--server=https://10.9.0.254:6443", "--certificate-authority=certificates/apiserver.crt", "--token=test"]
Pod = dict[str, Any]


def call_api(*arguments: str) -> str:
    return run_command("kubectl", *arguments)


def post_object(path: str, value: dict[str, Any]) -> None:
    Path("request.json").write_text(json.dumps(value))
    call_api("create", f"--raw=/api/v1/namespaces/default/{path}", "--filename=request.json")


def start_control_plane() -> None:
    run_command("openssl", "genrsa", "-out", "account.key")
    Path("tokens.csv").write_text("test,test,1,system:masters\n")
    start_process("etcd", "etcd")
    start_process("apiserver", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir=certificates",
                  "--advertise-address=10.9.0.254", "--token-auth-file=tokens.csv", "--service-account-issuer=test",
                  "--service-account-key-file=account.key", "--service-account-signing-key-file=account.key",
                  "--disable-admission-plugins=ServiceAccount")
    wait_until("the API server answers", lambda: subprocess.run(
        ["kubectl", *SERVER, "get", "namespace", "default"], capture_output=True).returncode == 0)
    call_api("config", "set-cluster", "test", *SERVER[:2])
    call_api("config", "set-credentials", "test", SERVER[2])
    call_api("config", "set-context", "test", "--cluster=test", "--user=test")
    call_api("config", "use-context", "test")
    start_process("controller", "kube-controller-manager", "--kubeconfig=.kube/config", "--controllers=job",
                  "--leader-elect=false", "--secure-port=0", "--flex-volume-plugin-dir=plugins")


class Cluster:
    """Runs the command of each pod as a process, with the pod's user, environment and DNS name."""

    def __init__(self, *extra_options: str) -> None:
        self.network = Network([f"replay-{index}" for index in range(POD_COUNT)], domain="replay")
        self.night = Night(Path("night").resolve())
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._started_pods: set[str] = set()
        self._signalled_pods: set[str] = set()
        Path.cwd().chmod(0o755)
        Path("key").mkdir()
        shutil.copy(self.night.key_file, "key")
        run_command("sh", "-ec", "chgrp -R 1000 key night; chmod 440 key/job.key; chmod -R g+rwX night")
        start_control_plane()
        options = "".join(f'            - "{option}"\n' for option in [*FAULT_OPTIONS, *extra_options])
        recipe = (RECIPE_DIRECTORY / "replay-job.yaml").read_text()
        recipe = recipe.replace("64", str(POD_COUNT)).replace("--ranks=128", f"--ranks={POD_COUNT}")
        Path("job.yaml").write_text(recipe.replace("args:\n", f"args:\n{options}"))
        self.network.limit_packet_rate()
        call_api("apply", "--filename=job.yaml", "--warnings-as-errors")

    def _start_pod(self, pod: Pod) -> None:
        name, specification = pod["metadata"]["name"], pod["spec"]
        container = specification["containers"][0]
        index = pod["metadata"]["annotations"]["batch.kubernetes.io/job-completion-index"]
        words = [f"{variable['name']}={variable.get('value', index)}" for variable in container["env"]]
        words += [word.replace("$(JOB_COMPLETION_INDEX)", index) for word in container["command"] + container["args"]]
        for mount in container["volumeMounts"]:
            words = [word.replace(f"={mount['mountPath']}/", f"={Path.cwd()}{mount['mountPath']}/") for word in words]
        user = specification["securityContext"]
        post_object(f"pods/{name}/binding", {"metadata": {"name": name}, "target": {"name": "node"}})
        self._set_status(name, {"phase": "Running"})
        self._started_pods.add(name)
        self.processes[name] = start_process(
            name, *Network.get_command_prefix(specification["hostname"]), "setpriv", f"--reuid={user['runAsUser']}",
            f"--groups={user['fsGroup']}", "env", *words)

    @staticmethod
    def _set_status(name: str, status: dict[str, Any]) -> None:
        call_api("patch", "pod", name, "--subresource=status", "--type=merge",
                 "--patch", json.dumps({"status": status}))

    def _update_pods(self) -> None:
        for pod in json.loads(call_api("get", "pods", "--output=json"))["items"]:
            name = pod["metadata"]["name"]
            if name not in self._started_pods:
                self._start_pod(pod)
            elif name in self.processes and (exit_status := self.processes[name].poll()) is not None:
                print(f"{name} has exited with {exit_status}")
                del self.processes[name]
                state = {"exitCode": exit_status, "finishedAt": time.strftime("%FT%TZ", time.gmtime())}
                self._set_status(name, {"phase": "Failed" if exit_status else "Succeeded", "containerStatuses": [
                    {"name": "replay", "image": "rankscan", "state": {"terminated": state}}]})
            elif name in self.processes and "deletionTimestamp" in pod["metadata"] and name not in self._signalled_pods:
                self._signalled_pods.add(name)
                search = subprocess.run(["pgrep", "--parent", str(self.processes[name].pid)], capture_output=True)
                for process_id in search.stdout.split():
                    os.kill(int(process_id), signal.SIGTERM)

    def run_until(self, description: str, condition: Callable[[], object]) -> None:
        def update_and_check() -> object:
            self._update_pods()
            return condition()

        wait_until(description, update_and_check)

    def evict_and_wait(self, names: list[str]) -> None:
        for name in names:
            post_object(f"pods/{name}/eviction", {"apiVersion": "policy/v1", "kind": "Eviction",
                                                  "metadata": {"name": name}})
        self.run_until("the evicted pods are replaced",
                       lambda: len(self.processes.keys() - set(names)) == POD_COUNT)

    def wait_for_job(self, expected_condition: str) -> None:
        def get_conditions() -> set[str]:
            conditions = call_api("get", "job", "replay", "--output=jsonpath={.status.conditions[*].type}").split()
            return {"Complete", "Failed"}.intersection(conditions)

        self.run_until("the Job has ended", get_conditions)
        assert get_conditions() == {expected_condition}


def check_evictions() -> None:
    """The first pod drains, and then all stop."""
    cluster = Cluster("--export-format=csv")
    cluster.run_until("steps are saved", cluster.night.get_saved_step_count)
    cluster.evict_and_wait([min(cluster.processes)])
    cluster.night.wait_for_takeover()
    cluster.evict_and_wait(list(cluster.processes))
    assert cluster.night.get_saved_step_count() < STEP_COUNT
    cluster.network.restore_packet_rate()
    cluster.wait_for_job("Complete")
    cluster.night.compare_with_fault_free_run()


def check_usage_error() -> None:
    Cluster("--unknown-option").wait_for_job("Failed")


if __name__ == "__main__":
    run_cases(__doc__, check_evictions, check_usage_error)
