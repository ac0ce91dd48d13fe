"""Finds MPI installations, builds mpi_peer against each, and tunes their launches."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from comparison.rows import MpiReference

PEER_SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "mpi"
# MPICH's launcher and its proxy deadlock at 1,000 ranks on one host.
MPICH_MAX_RANK_COUNT = 512


@dataclass(frozen=True)
class Peer:
    is_open_mpi: bool
    version: str
    launcher: Path
    program: Path

    @property
    def name(self) -> str:
        return f"{'Open MPI' if self.is_open_mpi else 'MPICH'} {self.version}"

    @property
    def major_version(self) -> int:
        return int(self.version.split(".")[0])

    def resolve_mode(self, mode: str) -> str:
        has_agree = self.is_open_mpi and self.major_version >= 5
        return mode if has_agree else mode.replace("+agree", "+barrier")


@dataclass(frozen=True)
class Launch:
    """All that must be equal for two measurements to share one start of an MPI job."""

    peer: Peer
    rank_count: int
    transport: str
    uses_ulfm: bool
    is_long_vector: bool
    uses_recursive_doubling: bool

    @property
    def name(self) -> str:
        return self.peer.name + ("" if self.uses_recursive_doubling else " (default algorithms)")

    def make_command(self, core_count: int) -> list[str]:
        is_oversubscribed = self.rank_count > core_count
        if self.peer.is_open_mpi:
            flags = self.make_open_mpi_flags(is_oversubscribed)
        else:
            flags = [] if is_oversubscribed else ["-bind-to", "core"]
        # Before version 5, MPICH has no progress throttle, and its blocking calls spin for whole time slices.
        needs_yield = is_oversubscribed and not self.peer.is_open_mpi and self.peer.major_version < 5
        program = [str(self.peer.program), "--wait", "yield" if needs_yield else "block"]
        return [str(self.peer.launcher), "-n", str(self.rank_count), *flags, *program]

    def make_open_mpi_flags(self, is_oversubscribed: bool) -> list[str]:
        shared_memory = "sm" if self.peer.major_version >= 5 else "vader"
        parameters = {
            "pml": "ob1",
            "btl": "self,tcp" if self.transport == "tcp" else f"self,{shared_memory}",
            "btl_tcp_if_include": "lo",
            f"btl_{shared_memory}_eager_limit": "16384",
        }
        if self.uses_recursive_doubling:
            parameters.update(coll_tuned_use_dynamic_rules="1", coll_tuned_exscan_algorithm="2",
                              coll_tuned_scan_algorithm="2")
        flags = ["--use-hwthread-cpus", "--bind-to", "hwthread"]
        if is_oversubscribed:
            parameters["mpi_yield_when_idle"] = "1"
            flags = ["--map-by", "core:oversubscribe", "--bind-to", "core:overload-allowed"]
        if self.uses_ulfm:
            flags += ["--with-ft", "ulfm"]
        return flags + [word for name, value in parameters.items() for word in ("--mca", name, value)]

    def make_environment(self, core_count: int) -> dict[str, str]:
        if self.peer.is_open_mpi:
            return {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
        if self.transport == "tcp":
            return {"MPIR_CVAR_NOLOCAL": "1", "UCX_TLS": "self,tcp", "UCX_NET_DEVICES": "lo"}
        environment = {"UCX_TLS": "self,sm"}
        if self.rank_count > core_count:
            environment.update(MPIR_CVAR_CH4_PROGRESS_THROTTLE="1",
                               MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT="1")
        return environment


def list_launches(peer: Peer, rank_count: int, reference: MpiReference) -> list[Launch]:
    if not peer.is_open_mpi and rank_count > MPICH_MAX_RANK_COUNT:
        return []
    uses_ulfm = "+agree" in peer.resolve_mode(reference.mode)
    has_other_algorithm = peer.is_open_mpi and reference.is_long_vector and "scan" in reference.mode
    return [
        Launch(peer, rank_count, reference.transport, uses_ulfm, reference.is_long_vector, uses_recursive_doubling)
        for uses_recursive_doubling in ((True, False) if has_other_algorithm else (True,))
    ]


def find_installed_compilers() -> list[Path]:
    """Debian installs each MPI's commands with a suffix, so both can be present."""
    paths = [shutil.which(name) for name in ("mpicc.openmpi", "mpicc.mpich")]
    return [Path(path) for path in (paths if any(paths) else [shutil.which("mpicc")]) if path]


def build_peer(compiler: Path, build_directory: Path) -> Peer:
    launcher = compiler.with_name(compiler.name.replace("mpicc", "mpiexec"))
    banner = subprocess.run([launcher, "--version"], check=True, capture_output=True, text=True).stdout
    version = re.search(r"\d+\.\d+(\.\d+)?", banner)
    if version is None:
        raise RuntimeError(f"{launcher} --version printed no version: {banner!r}")
    is_open_mpi = "HYDRA" not in banner
    directory = build_directory / f"{'openmpi' if is_open_mpi else 'mpich'}-{version[0]}"
    configure = ["-S", str(PEER_SOURCE_DIRECTORY), "-B", str(directory), "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release",
                 f"-DMPI_C_COMPILER={compiler}", "--log-level=WARNING"]
    for arguments in (configure, ["--build", str(directory)]):
        subprocess.run(["cmake", *arguments], check=True)
    return Peer(is_open_mpi, version[0], launcher, directory / "bin" / "mpi_peer")
