"""Builds the wheel with CMake. It contains the extension module, the shared library and the rankscan command.

RANKSCAN_BUILD_DIRECTORY names a finished CMake build to package instead of a new one.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


def read_version() -> str:
    project = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    return str(re.findall(r"project\(rankscan VERSION (\S+)", project)[0])


def build_project(build_directory: str) -> str:
    subprocess.run(["cmake", "-S", SOURCE_DIRECTORY, "-B", build_directory, "-DCMAKE_BUILD_TYPE=Release",
                    "-DRANKSCAN_BUILD_TESTS=OFF", "-DRANKSCAN_BUILD_MPI=OFF", f"-DPython_EXECUTABLE={sys.executable}"],
                   check=True)
    job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(os.cpu_count()))
    subprocess.run(["cmake", "--build", build_directory, "--parallel", job_count, "--target", "rankscan_python",
                    "rankscan_cli"], check=True)
    return build_directory


class CMakeBuild(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        build_directory = os.environ.get("RANKSCAN_BUILD_DIRECTORY") or build_project(self.build_temp)
        package_directory = Path(self.get_ext_fullpath(extension.name)).resolve().parent
        subprocess.run(["cmake", "--install", build_directory, "--component", "wheel", "--strip", "--prefix",
                        package_directory], check=True)


setup(version=read_version(), ext_modules=[Extension("rankscan._core", sources=[])], cmdclass={"build_ext": CMakeBuild})
