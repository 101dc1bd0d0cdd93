"""python -m experiments.common_cpu.cost: what showing jobs a Haswell costs, and what still shows.

It needs a CPU with AVX-512 and CPUID faulting, and PyTorch, a JDK, zstd and minimap2.
"""

import os
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from experiments.common_cpu import programs

HERE = Path(__file__).parent
REPEATS = 3
SWITCHES = (
    "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512CD,-AVX512BW,-AVX512DQ,-AVX512VL,-RTM",
    "OPENBLAS_CORETYPE=Haswell",
    "NPY_DISABLE_CPU_FEATURES=X86_V4 AVX512_ICL AVX512_SPR",
    "ATEN_CPU_CAPABILITY=avx2",
    "ONEDNN_MAX_CPU_ISA=AVX2",
    "MKL_ENABLE_INSTRUCTIONS=AVX2",
    "JAVA_TOOL_OPTIONS=-XX:UseAVX=2",
    "OPENSSL_ia32cap=:0x329",
)


def main(folder: Path) -> None:
    os.environ["OMP_NUM_THREADS"] = "1"
    for name in ("mask", "leaks"):
        subprocess.run(["gcc", "-O2", HERE / f"{name}.c", "-o", folder / name], check=True)
    ways = {"as it is": ["env"], "faulting": [str(folder / "mask")], "switches": ["env", *SWITCHES]}
    for way, prefix in ways.items():
        print(way, subprocess.check_output([*prefix, folder / "leaks"], text=True), sep=":\n")
    programs.prepare(folder)
    for name in programs.PROGRAMS:
        line = [sys.executable, programs.__file__, name, folder]
        turns = [
            [subprocess.check_output([*prefix, *line], text=True).split() for prefix in ways.values()]
            for _ in range(REPEATS)
        ]
        for way, runs in zip(ways, zip(*turns, strict=True), strict=True):
            seconds = "; ".join(f"{float(took):.2f}" for took, _ in runs)
            print(f"{name}, {way}: {seconds} s, answers", *{digest for _, digest in runs}, flush=True)


if __name__ == "__main__":
    with TemporaryDirectory() as folder:
        main(Path(folder))
