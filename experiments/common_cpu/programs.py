"""python programs.py NAME FOLDER: prints the CPU seconds of one piece of work, and a digest of its answer."""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from zlib import crc32

import numpy as np

Work = Callable[[], bytes]
JAVA = """
class Loops { public static void main(String[] none) {
    float[] a = new float[2048], b = new float[2048];
    for (int i = 0; i < 2048; i++) b[i] = i * 1e-3f;
    for (int n = 0; n < 4000000; n++) step(a, b);
    System.out.println(java.util.Arrays.hashCode(a));
} static void step(float[] a, float[] b) { for (int i = 0; i < a.length; i++) a[i] = a[i] * .5f + b[i]; } }
"""
rng = np.random.default_rng(1)


def prepare(folder: Path) -> None:
    genome = rng.choice(np.frombuffer(b"ACGT", np.uint8), 2_000_000)
    (folder / "genome.fa").write_bytes(b">genome\n" + genome.tobytes() + b"\n")
    with (folder / "reads.fa").open("wb") as reads:
        for number, start in enumerate(rng.integers(0, 1_990_000, 500)):
            read = genome[start : start + 10_000][rng.random(10_000) > 0.05]
            reads.write(b">%d\n%b\n" % (number, read.tobytes()))
    (folder / "Loops.java").write_text(JAVA)
    subprocess.run(["javac", "Loops.java"], cwd=folder, check=True)


def command(line: str) -> Callable[[], Work]:
    return lambda: lambda: subprocess.check_output(line, shell=True, stderr=subprocess.DEVNULL)


def repeated(times: int, step: Callable[[], object]) -> Work:
    def work() -> bytes:
        for _ in range(times):
            last = step()
        return np.asarray(last).tobytes()

    return work


def matrix_product() -> Work:
    matrix = rng.random((1500, 1500))
    return repeated(8, lambda: matrix @ matrix)


def exp_and_log() -> Work:
    values = rng.random(10_000)
    return repeated(15_000, lambda: np.log(np.exp(values) + 1))


def sort() -> Work:
    values = rng.random(1_000_000)
    return repeated(80, lambda: np.sort(values))


def training() -> Work:
    import torch
    from torch import nn

    torch.manual_seed(1)
    layers = [each for _ in range(3) for each in (nn.Conv2d(64, 64, 3, padding=1), nn.ReLU())]
    net, images = nn.Sequential(*layers), torch.from_numpy(rng.random((8, 64, 32, 32), np.float32))
    optimizer = torch.optim.SGD(net.parameters(), 0.01)

    def step() -> object:
        optimizer.zero_grad()
        net(images).square().mean().backward()
        optimizer.step()
        return layers[0].weight.detach()

    step()
    return repeated(12, step)


PROGRAMS: dict[str, Callable[[], Work]] = {
    "matrix product": matrix_product,
    "exp and log": exp_and_log,
    "sort": sort,
    "training": training,
    "Java": command("java -XX:+UseSerialGC Loops"),
    "zstd": command("zstd -9 -c reads.fa genome.fa"),
    "minimap2": command("minimap2 -t 1 -c genome.fa reads.fa"),
    "SHA-256": command("openssl sha256 $(yes reads.fa | head -100)"),
    "300 starts": command("for n in $(seq 300); do /bin/true; done"),
}


def cpu_seconds() -> float:
    """With a tracer's, if that is the parent."""
    return sum(os.times()[:4]) + int(Path(f"/proc/{os.getppid()}/schedstat").read_text().split()[0]) / 1e9


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    work, began = PROGRAMS[sys.argv[1]](), cpu_seconds()
    answer = work()
    print(cpu_seconds() - began, f"{crc32(answer):08x}")
