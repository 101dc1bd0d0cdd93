"""Each rule's own `conda:` and `container:`, on a real pool, with neither conda nor Apptainer."""

import shutil
import subprocess
from pathlib import Path

from tests.channels import BUILT_IN, PYTHON, channel  # noqa: F401
from tests.cli.test_snakemake import ends, python, snakemake  # noqa: F401
from tests.files.test_bundles import write

CONDA = b"""
rule all:
    input: "one", "two", "script", "none"
rule tool:
    output: "{version,one|two}"
    conda: "envs/{version}.yaml"
    group: "both"
    shell: "tool >{output}"
rule script:
    output: "script"
    conda: "envs/two.yaml"
    script: "script.py"
rule none:
    output: "none"
    shell: "(command -v tool || echo none) >{output}"
"""
SCRIPT = b"import os; open(snakemake.output[0], 'w').write(os.environ['SET'])"
CONTAINER = b"""
container: "../image"
rule all:
    input: "inside", "outside"
checkpoint inside:
    output: "inside"
    shell: "echo $(</etc/marker) $PATH >{output}"
rule outside:
    output: "outside"
    container: None
    shell: "test ! -e /etc/marker >{output}"
"""


def test_each_rule_has_its_own_environment(snakemake, channel, client, tmp_path):  # noqa: F811
    for version in "12":
        channel.add("tool", version, {"bin/tool": f"#!/bin/sh\ncat {BUILT_IN}/version", "version": version})
    two = b"dependencies: [tool, python]\nvariables: {SET: set}"
    files = {"envs/one.yaml": b"dependencies: [tool=1]", "envs/two.yaml": two, "script.py": SCRIPT}
    project = write(tmp_path / "project", files | {"Snakefile": CONDA})
    ends(snakemake(project, "--sdm", "conda", "--group-components", "both=2"))
    assert [(project / name).read_text() for name in ("one", "two", "script", "none")] == [
        "1",
        "2",
        "set",
        "none\n",
    ]
    write(project, {"envs/one.yaml": b"dependencies: [absent]"})
    assert "absent" in ends(snakemake(project, "--use-conda", "one"), 1)


def test_a_rule_runs_in_its_container_with_the_images_path(snakemake, channel, tmp_path):  # noqa: F811
    image = write(tmp_path / "image", {"etc/marker": b"image"})
    shutil.copytree(library := Path(f"/usr/lib/python{PYTHON}"), f"{image}{library}", symlinks=True)
    programs = ["/bin/sh", "/bin/bash", "/usr/bin/python3", "/usr/bin/apt", *library.glob("lib-dynload/*.so")]
    needed = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout.split()
    for path in {word.rstrip(":") for word in needed if word.startswith("/")}:
        (copy := Path(f"{image}{path}")).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, copy)
    for stub in Path("/lib/x86_64-linux-gnu").glob("lib*.so.[012]"):
        if stub.name.partition(".")[0] in ("libpthread", "libdl", "librt", "libutil"):
            shutil.copy(stub, f"{image}{stub}")
    ends(snakemake(project := write(tmp_path / "project", {"Snakefile": CONTAINER}), "--sdm", "apptainer"))
    assert (project / "inside").read_text().startswith("image /usr/local/sbin:")
