"""`software` as an environment.yml or a requirements.txt."""

import base64
import hashlib
import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

from tests.channels import BUILT_IN, PYTHON, SITE, Channel, channel  # noqa: F401
from tests.origins import serving
from tidepool.client.environments import environment_of
from tidepool.files import tree
from tidepool.files.bundle import Kind
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError

pytestmark = pytest.mark.usefixtures("channel")


@pytest.fixture
def packages(request):
    return request.getfixturevalue("channel")


@pytest.fixture
def make(tmp_path):
    def make(text, name="environment.yml"):
        (tmp_path / name).write_bytes(text if isinstance(text, bytes) else text.encode())
        return environment_of(tmp_path / name)

    return make


@pytest.fixture
def installed(make, tmp_path):
    def installed(*words):
        made = make(*words)
        shutil.rmtree(top := tmp_path / "software", ignore_errors=True)
        for entry in unpack(made.bundle, made.blob, top):
            if entry.kind is Kind.FILE:  # as a host checks its cache
                with (top / os.fsdecode(entry.path)).open() as file:
                    assert tree.scan(file.fileno()).is_that_of(entry)
        return top

    return installed


def test_packages_are_laid_out_for_software_with_links_modes_and_twins_by_case(packages, installed):
    files = {
        "bin/tool": f"#!{BUILT_IN}/bin/python",
        "lib/x.so": f"a\0{BUILT_IN}/b:{BUILT_IN}\0c" + "\0" * 9000,
    }
    files |= {"lib/a": "lower", "lib/A": "upper", "lib64": (tarfile.SYMTYPE, "lib")}
    packages.add("base", "1", files | {"lib/shared": "base", "lib/twin": (tarfile.LNKTYPE, "lib/shared")})
    packages.add("after", "1", {"lib64/shared": "after"}, depends=["base"])
    packages.add("pure", "1", {"site-packages/p.py": ""}, ["p = p:a.b"], noarch="python", depends=["python"])
    top = installed("dependencies: [after, pure]")
    assert (top / "bin/tool").read_text() == "#!/software/bin/python" and os.access(top / "bin/tool", os.X_OK)
    program = (top / "lib/x.so").read_text()
    assert (
        program.startswith("a\0/software/b:/software\0")
        and program.index("c") == files["lib/x.so"].index("\0c") + 1
    )
    assert [(top / "lib" / name).read_text() for name in ("a", "A", "shared", "twin")] == [
        "lower",
        "upper",
        "after",
        "base",
    ]
    assert (top / "lib64").readlink() == Path("lib") and (top / SITE / "p.py").exists()
    assert "sys.exit(a.b())" in (top / "bin/p").read_text()


def test_wheels_are_for_linux_and_use_what_conda_has(packages, installed):
    metadata = {f"{SITE}/base-1.0.dist-info/METADATA": "Name: base\nVersion: 1.0\n"}
    packages.add("base", "1.0", metadata | {f"{SITE}/base.py": "conda", f"{SITE}/old.py": ""})
    scripts = {
        "top-1.data/scripts/s": "#!python\n",
        "top-1.dist-info/entry_points.txt": "[console_scripts]\nT=top:f",
    }
    for platform in ("manylinux_2_17_x86_64", "manylinux_2_99_x86_64", "win_amd64", "macosx_11_0_arm64"):
        needs = ["base", "absent; sys_platform != 'linux'"]
        packages.add_wheel("top", "1", {"top.py": platform} | scripts, needs, f"py3-none-{platform}")
    top = installed("dependencies: [base, pip: [top]]")
    assert (top / SITE / "top.py").read_text() == "manylinux_2_17_x86_64"
    assert (top / "bin/s").read_text() == "#!/software/bin/python\n" and os.access(top / "bin/T", os.X_OK)
    packages.add_wheel("base", "2.0", {"base.py": "wheel"})
    assert (
        installed("dependencies: [base, pip: [top, base]]", "b.yml") / SITE / "base.py"
    ).read_text() == "conda"
    top = installed("dependencies: [base, pip: [base>1]]")
    assert (top / SITE / "base.py").read_text() == "wheel" and not (top / SITE / "old.py").exists()


def test_an_added_package_changes_no_other_and_a_second_time_needs_no_channel(packages, make):
    packages.add("big", "1", {"big": os.urandom(50_000).hex()})
    packages.add_wheel("wide", "1", {"wide.py": os.urandom(50_000).hex()})
    first = make("dependencies: [big, pip: [wide]]")
    packages.add("big", "2", {"big": ""})
    packages.add_wheel("wide", "2", {})
    packages.add("added", "1", {"added": "x"})
    second = make("dependencies: [added, big, pip: [wide]]")
    new = {
        digest: size for digest, size in second.manifest.parts.items() if digest not in first.manifest.parts
    }
    assert second.bundle.size > first.bundle.size and sum(new.values()) < 1000
    shutil.rmtree(packages.folder.parent)
    assert make("dependencies: [added, big, pip: [wide]]").bundle == second.bundle


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_files_from_windows_are_read_and_so_is_a_change_to_an_included_one(
    packages, installed, tmp_path, encoding
):
    for version in "12":
        packages.add_wheel("one", version, {"one.py": version})
    for version in "12":
        (tmp_path / "more.txt").write_text(f"# é\r\none=={version}  # pinned\r\n", encoding)
        for name, text in (
            ("requirements.txt", "-r more.txt\r\n"),
            ("environment.yml", f"dependencies:\r\n- python={PYTHON}  # é\r\n- pip:\r\n  - -r more.txt\r\n"),
        ):
            assert (installed(text.encode(encoding), name) / SITE / "one.py").read_text() == version


def test_an_explicit_list_of_conda_packages_is_kept_to(packages, installed):
    files = [packages.add("one", version, {"one": version}) for version in ("1.0", "1.1")]
    digest = hashlib.md5(files[0].read_bytes()).hexdigest()
    listed = f"# platform: linux-64\r\n@EXPLICIT\r\n{files[0].as_uri()}#{digest}\r\n"
    assert (installed(listed, "e.linux-64.pin.txt") / "one").read_text() == "1.0"


def test_conda_s_export_and_its_way_to_include_a_file_are_read(packages, installed, tmp_path):
    packages.add_wheel("one", "1", {"one.py": "1"})
    (tmp_path / "more.txt").write_text("one==1")
    text = "name: x\nprefix: /x\ndependencies: [pip: ['-r file:more.txt']]"
    assert (installed(text) / SITE / "one.py").read_text() == "1"
    python = next(tmp_path.rglob("python-*.conda")).stem.replace("-", "=")
    listed = f"# platform: linux-64\n{python}\none=1=pypi_0\n"
    assert (installed(listed, "requirements.txt") / SITE / "one.py").read_text() == "1"


def test_listed_hashes_are_checked(packages, make):
    digest = hashlib.sha256(packages.add_wheel("one", "1", {}).read_bytes()).hexdigest()
    assert make(f"one==1 \\\n  --hash=sha256:{digest}", "requirements.txt").bundle
    with pytest.raises(TidepoolError, match="hash"):
        make(f"one==1 --hash=sha256:{'0' * 64}", "requirements.txt")


def test_a_damaged_cache_is_made_afresh(packages, make, installed, tmp_path):
    make("dependencies: [python]")
    for file in (tmp_path / "cache").glob("tidepool/environments/*/" + "?" * 64):
        file.write_bytes(b"torn")
    assert (installed("dependencies: [python]") / "bin/python").exists()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "names no package"),
        ("dependencies: [absent]", "absent"),
        ("dependencies: [python=2]", "python"),
        ("dependencies: [python=3.11.5=h955ad1f_0]", "--from-history"),
        ("dependencies: [python]\npip: [one]", "an item of `dependencies`"),
        ("dependencies: [python]\nvaraibles: {A: b}", "mean `variables`"),
        ("dependencies: ['python >>> 3']", "names no conda package"),
        ("dependencies: [pip: [source]]", "source.*take such a package from conda-forge"),
        ("dependencies: [pip: [absent]]", "absent"),
        ("dependencies: [pip: [-e .]]", "is source code"),
        ("dependencies: [pip: ['a @ git+file:///a']]", "is source code"),
        ("dependencies: [python]\ndependencies: [python]", "twice"),
        ("dependencies: [python\n", "line 1"),
        ("dependecies: [python]", "dependencies"),
        ("dependencies: [python]\nchannels: [./absent]", "absent"),
        ("dependencies: [swapped]", "hash"),
        ("dependencies: [climber]", "outside"),
    ],
)
def test_what_cannot_be_made_is_refused_with_its_cause(packages, make, text, cause):
    (packages.wheels / "source-1.tar.gz").touch()
    packages.add("swapped", "1", {}).write_text("other")
    packages.add("climber", "1", {"../up": ""})
    with pytest.raises(TidepoolError, match=f"(?s)Cannot make the environment of .*{cause}"):
        make(text)


def test_a_rebuilt_package_and_an_edited_file_are_noticed_wherever_they_are(packages, installed, tmp_path):
    (tmp_path / "a #b/more").mkdir(parents=True)
    (tmp_path / "a #b/more/base.txt").write_text("./one-1-py3-none-any.whl")
    with serving() as server:
        for text in "12":
            packages.add_wheel("one", "1", {"one.py": text}).rename(tmp_path / "a #b/one-1-py3-none-any.whl")
            packages.add_wheel("two", text, {"two.py": text})
            (far := packages.add_wheel("far", "1", {"far.py": text})).rename(tmp_path / far.name)
            server.files[f"/{far.name}"] = (tmp_path / far.name).read_bytes()
            listed = f"# \xe9\n-r more/base.txt\ntwo=={text}\n{server.url}/{far.name}".encode("latin-1")
            top = installed(listed, "a #b/requirements.txt")
            assert [(top / SITE / f"{name}.py").read_text() for name in ("one", "two", "far")] == [text] * 3
    for text in "12":
        packages.add("tool", "1", {"tool": text})
        assert (installed("dependencies: [tool]") / "tool").read_text() == text


def test_the_files_own_index_is_used_with_its_password(packages, installed, monkeypatch, tmp_path):
    def guarded(content, **headers):
        def serve(handler):
            is_known = handler.headers["Authorization"] == f"Basic {base64.b64encode(b'ada:p@ss').decode()}"
            handler.begin(200 if is_known else 401, len(content), **headers)
            handler.wfile.write(content * (handler.command == "GET"))

        return serve

    own = (wheel := packages.add_wheel("one", "1", {"one.py": "own"})).read_bytes()
    (packages.wheels / "one").mkdir()
    packages.add_wheel("one", "1", {"one.py": "public"}).rename(packages.wheels / "one" / wheel.name)
    (packages.wheels / "one/index.html").write_text(page := f'<a href="{wheel.name}">{wheel.name}</a>')
    monkeypatch.setenv("PASSWORD", "p%40ss")
    with serving() as server:
        server.files["/one/"] = guarded(page.encode(), **{"Content-Type": "text/html"})
        server.files[f"/one/{wheel.name}"] = guarded(own)
        listed = f"--index-url {server.url.replace('//', '//ada:${PASSWORD}@')}\none"
        assert (installed(listed, "requirements.txt") / SITE / "one.py").read_text() == "own"
    assert not any(
        b"p%40ss" in each.read_bytes() for each in tmp_path.glob("cache/tidepool/*/*") if each.is_file()
    )


def test_early_releases_are_taken_if_the_file_says_so(packages, installed):
    for version in "1", "2rc1":
        packages.add_wheel("one", version, {"one.py": version})
    for text, version in ("one", "1"), ("--pre\none", "2rc1"):
        assert (installed(text, "requirements.txt") / SITE / "one.py").read_text() == version


def test_every_kind_of_hash_is_checked(packages, make):
    wheel, tool = packages.add_wheel("one", "1", {}), packages.add("tool", "1", {})
    for text, file, kind in (
        ("one==1 --hash=sha512:%s", wheel, "sha512"),
        (f"one @ {wheel.as_uri()}#sha256=%s", wheel, "sha256"),
        (f"@EXPLICIT\n{tool.as_uri()}#%s", tool, "md5"),
        (f"@EXPLICIT\n{tool.as_uri()}#%s", tool, "sha256"),
    ):
        assert make(text.replace("%s", hashlib.new(kind, file.read_bytes()).hexdigest()), "list.txt").bundle
        with pytest.raises(TidepoolError, match="hash"):
            make(text.replace("%s", hashlib.new(kind).hexdigest()), "list.txt")


def test_an_explicit_list_gets_the_files_at_its_addresses(packages, installed, tmp_path):
    (lab := tmp_path / "lab/noarch").mkdir(parents=True)
    own = packages.add("one", "1", {"site-packages/one.py": "own"}, noarch="python").rename(
        lab / "one-1-0.conda"
    )
    packages.add("one", "1", {"site-packages/one.py": "public"}, noarch="python")
    listed = f"@EXPLICIT\n{next(tmp_path.rglob('python-*.conda')).as_uri()}\n{own.as_uri()}"
    assert (installed(listed, "list.txt") / SITE / "one.py").read_text() == "own"


def test_a_channel_before_a_package_is_at_the_mirror(packages, installed, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "http://127.0.0.1:1")
    for version in "12":
        packages.add("tool", version, {"tool": version})
    for spec in "conda-forge::tool<2", "defaults::tool=1", "conda-forge/linux-64::tool=1=0":
        assert (installed(f"dependencies: ['{spec}']") / "tool").read_text() == "1"


def test_the_pip_section_breaks_no_conda_package(packages, make, installed):
    for name, needs in ("num", ""), ("sci", "Requires-Dist: num>=2\n"):
        metadata = {f"{SITE}/{name}-2.dist-info/METADATA": f"Name: {name}\nVersion: 2\n{needs}"}
        packages.add(name, "2", metadata | {f"{SITE}/{name}.py": "2"}, depends=["num"] * bool(needs))
        packages.add_wheel(name, "1", {f"{name}.py": "1"})
    packages.add("program", "1", {"bin/program": ""}, depends=["num >=2"])
    packages.add_wheel("tool", "1", {}, ["sci", "num<2"])
    assert (installed("dependencies: [sci, pip: [tool]]") / SITE / "sci.py").read_text() == "1"
    for name in "sci", "program":
        with pytest.raises(TidepoolError, match=f"needs num 1, which conda's {name}"):
            make(f"dependencies: [{name}, pip: [num<2]]")


def test_lists_without_packages_or_python_lose_nothing_in_silence(packages, make, installed):
    with pytest.raises(TidepoolError, match="names no package"):
        make("# nothing", "requirements.txt")
    packages.add_wheel("one", "1", {"one.py": "1"})
    assert (installed("one=1=pypi_0", "list.txt") / SITE / "one.py").exists()


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_variables_have_one_order(packages, installed, shell):
    of_package = '{"A": "package", "B": "package", "C": "package"}'
    packages.add("tool", "1", {"etc/conda/env_vars.d/tool.json": of_package})
    top = installed("dependencies: [tool]\nvariables: {B: file, C: file, PYTHONPATH: /work}")
    env = dict.fromkeys("AB", "sandbox") | {
        "C": "the job's\n",
        "TIDEPOOL_OWN_VARIABLES": "C",
        "PYTHONPATH": "/pool",
    }
    words = [
        shutil.which(shell),
        top / "conda-meta/activate",
        shutil.which("printenv"),
        "-0",
        *"ABC",
        "PYTHONPATH",
        "CONDA_PREFIX",
    ]
    seen = subprocess.check_output(words, env=env | {"PATH": "/none"}, text=True).split("\0")
    assert seen == ["package", "file", "the job's\n", "/work:/pool", "/software", ""]


def test_versions_stay_through_a_new_channel_a_long_rest_and_a_move(packages, make, installed, tmp_path):
    def versions(*words):
        top = installed(*words)
        return [(top / name).read_text() for name in ("tool", f"{SITE}/one.py")]

    def publish(version):
        (
            packages.add("tool", version, {"tool": version}),
            packages.add_wheel("one", version, {"one.py": version}),
        )

    publish("1"), make(text := "dependencies: [tool, pip: [one]]"), publish("2")
    for each in (tmp_path / "cache/tidepool/environments").iterdir():
        os.utime(each, (0, 0))
    make("dependencies: [python]", "other.yml")
    assert versions(text) == ["1", "1"]
    (tmp_path / "moved").mkdir()
    assert versions(text, "moved/environment.yml") == ["1", "1"]
    (lab := Channel(tmp_path / "lab")).add("added", "1", {})
    text = f"channels: [conda-forge, '{lab.folder.as_uri()}']\ndependencies: [added, tool, pip: [one]]"
    assert versions(text) == ["1", "1"]
    lab.add("tool", "1", {"tool": "patched"})
    text = f"channels: ['{lab.folder.as_uri()}', conda-forge]\ndependencies: [tool, pip: [one]]"
    assert versions(text) == ["patched", "1"]


def test_versions_stay_when_the_file_gains_a_place_to_look(packages, installed):
    for version, text in ("1", "one"), ("2", "--find-links .\none"):
        packages.add_wheel("one", version, {"one.py": version})
        assert (installed(text, "requirements.txt") / SITE / "one.py").read_text() == "1"
