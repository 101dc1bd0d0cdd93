"""What the client makes of an image, which may be hostile."""

import gzip
import os
import tarfile
import tracemalloc
from contextlib import suppress

import pytest

from drills.containers import images
from tests.containers.small import layer, link
from tidepool.client.containers import packed_container, room
from tidepool.files.bundle import Kind, read_index
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError


def packed(image):
    with packed_container(image, "x86_64") as made:
        entries = read_index(made.bundle, made.blob)
    return made.bundle, {each.path.decode()[5:]: each for each in entries if each.path.startswith(b"root/")}


def test_the_same_layers_give_the_same_bundle_in_every_format(tmp_path):
    layout = images.oci_layout(tmp_path / "layout", [layer(None, ("implied/file", b"x"))], ["A=b"])
    (zipped := tmp_path / "saved:1.tar.gz").write_bytes(
        gzip.compress(images.archive(layout, "docker").read_bytes())
    )
    with images.registry(tmp_path / "registry") as registry:
        pushed = [images.push(layout, f"{registry}/a/b", "--format=v2s2")]
        assert (
            len({packed(each)[0] for each in (layout, zipped, images.archive(layout, "oci"), *pushed)}) == 1
        )


def test_the_home_of_an_images_user_is_among_its_variables(tmp_path):
    users = layer(None, ("etc/passwd", b"root:x:0:0::/root:\nada:x:1000:1000::/home/ada:/bin/sh\n"))
    with packed_container(images.oci_layout(tmp_path / "a", [users], user="1000:1000"), "x86_64") as made:
        unpack(made.bundle, made.blob, tmp_path / "files")
    assert (tmp_path / "files/variables").read_text() == "HOME=/home/ada\0"


def test_layers_in_zstd_are_unpacked(tmp_path):
    layout = images.oci_layout(tmp_path / "layout", [layer(None, ("file", b"x"))])
    with images.registry(tmp_path / "registry") as registry:
        assert "file" in packed(images.push(layout, f"{registry}/a", "--dest-compress-format=zstd"))[1]


def test_a_tag_is_pulled_again_only_once_it_has_moved(tmp_path):
    old, new = (images.oci_layout(tmp_path / name, [layer(None, (name, b""))]) for name in ("old", "new"))
    with images.registry(tmp_path / "registry") as registry:
        packed(name := images.push(old, f"{registry}/tool:1"))
        pulls = (tmp_path / "registry/log").read_text().count("GET /v2/tool/blobs")
        assert list(packed(name)[1]) == ["old"]
        assert (tmp_path / "registry/log").read_text().count("GET /v2/tool/blobs") == pulls > 0
        assert list(packed(images.push(new, name))[1]) == ["new"]
        with pytest.raises(TidepoolError, match="manifest unknown"):
            packed(f"{registry}/tool:2")


def test_an_image_is_unpacked_again_only_if_its_cache_is_damaged(root, tmp_path, cache, monkeypatch):
    first = packed(sif := images.sif(root, tmp_path / "a.sif"))
    with monkeypatch.context() as patch:
        patch.setenv("PATH", "")
        sif = sif.rename(tmp_path / "b.sif")
        assert packed(sif) == first
        os.truncate(max(cache.glob("*/*"), key=os.path.getsize), 1000)
        with pytest.raises(TidepoolError, match="apt install squashfs-tools"):
            packed(sif)
    assert packed(sif) == first


def test_whiteouts_are_applied_and_no_device_or_setuid_bit_is_kept(root, tmp_path, cache):
    device = {"type": tarfile.CHRTYPE, "devmajor": 1, "devminor": 3, "mode": 0o666}
    lower = layer(None, ("gone", b""), ("d/old", b""), ("su", {"mode": 0o6755}), ("shadow", {"mode": 0}))
    upper = layer(None, (".wh.gone", b""), ("d/.wh..wh..opq", b""), ("d/new", b""), ("null", device))
    _, found = packed(images.oci_layout(tmp_path / "layout", [lower, upper]))
    assert found.keys() == {"d", "d/new", "su", "shadow", "null"}
    assert (found["su"].mode, found["shadow"].mode, found["null"].kind) == (0o755, 0o400, Kind.FILE)
    _, found = packed(
        images.sif(root, tmp_path / "a.sif", "-p", "null c 666 0 0 1 3", "-p", "su f 4755 0 0 echo")
    )
    assert "null" not in found
    assert found["su"].mode == 0o755
    assert all(each.is_file() and not each.stat().st_mode & 0o7111 for each in cache.glob("*/*"))


@pytest.mark.parametrize("way", ["link", "dots", "hard link", "whiteout", "opaque", "root"])
def test_no_layer_reaches_outside_its_root(tmp_path, way):
    (outside := tmp_path / "outside").mkdir()
    (outside / "secret").write_text("secret")
    climb = "../" * 20 + str(outside)
    entries = {
        "link": [("out/secret", b"x"), ("out/new", b"x")],
        "dots": [(f"{climb}/secret", b"x"), (f"{outside}/new", b"x")],
        "hard link": [("copy", {"type": tarfile.LNKTYPE, "linkname": f"{climb}/secret"})],
        "whiteout": [("out/.wh.secret", b""), (f"{climb}/.wh.secret", b"")],
        "opaque": [("out/.wh..wh..opq", b"")],
        "root": [(".", link(outside)), ("new", b"x")],
    }[way]
    layout = images.oci_layout(
        tmp_path / "layout", [layer(None, ("out", link(outside))), layer(None, *entries)]
    )
    with suppress(TidepoolError):
        assert len("secret") not in [each.size for each in packed(layout)[1].values()]
    assert {each.name: each.read_text() for each in outside.iterdir()} == {"secret": "secret"}


def test_a_link_stays_a_link_wherever_it_leads_on_this_machine(root, tmp_path):
    (tmp_path / "secret").write_text("secret")
    (root / "absolute").symlink_to(tmp_path / "secret")
    (root / "relative").symlink_to("../secret")
    for image in (root, images.sif(root, tmp_path / "a.sif")):
        _, found = packed(image)
        assert found["absolute"].kind == found["relative"].kind == Kind.SYMLINK


def test_what_is_no_usable_image_is_refused_with_the_reason(root, tmp_path):
    whole = images.sif(root, tmp_path / "a.sif").read_bytes()
    for content, reason in (
        (b"text", "is not a SIF file"),
        (layer(root), "is not a SIF file"),
        (whole[:100], "is damaged"),
        (whole[:20_000], "unsquashfs says"),
        (whole[:45] + b"04" + whole[47:], "built for 'arm64'"),
        (whole[:4297] + b"\5" + whole[4298:], "may be encrypted"),
    ):
        (tmp_path / "image").write_bytes(content)
        with pytest.raises(TidepoolError, match=reason):
            packed(tmp_path / "image")
    with pytest.raises(TidepoolError, match="built for 'arm64'"):
        packed(images.oci_layout(tmp_path / "layout", [layer()], architecture="arm64"))
    with pytest.raises(TidepoolError, match=r"No such file.*docker://NAME"):
        packed("debian:13")


@pytest.mark.parametrize("kind", ["layout", "zipped", "sif", "files", "past the limit"])
def test_an_image_that_unpacks_without_end_is_stopped(kind, root, tmp_path, cache, mount, monkeypatch):
    disk = mount(cache.parents[1], "-t", "tmpfs", "-o", "size=60m,nr_inodes=2000", "none")
    monkeypatch.setattr(room, "SHARE_OF_FREE", 0.05)
    if kind == "past the limit":
        monkeypatch.setattr(room, "MOST_BYTES", 1 << 20)
    if kind == "sif":
        image = images.sif(
            root, tmp_path / "a.sif", "-comp", "lz4", "-p", "big f 644 0 0 yes | head -c 20000000"
        )
    else:
        files = [(str(n), b"") for n in range(1000)] if kind == "files" else [("big", b"x" * (20 << 20))]
        image = images.oci_layout(tmp_path / "layout", [layer(None, *files)])
    if kind == "zipped":
        with tarfile.open(zipped := tmp_path / "a.tar.gz", "w:gz", compresslevel=1) as tar:
            tar.add(image, ".")
        image = zipped
    with pytest.raises(TidepoolError, match="over 1 MB" if kind == "past the limit" else "has room for"):
        packed(image)
    assert [each.name for each in disk.rglob("*") if not each.is_dir()] == ["lock"]


def test_only_linux_unpacks_an_image_but_any_system_sends_a_folder(root, tmp_path, monkeypatch):
    sif = images.sif(root, tmp_path / "a.sif")
    monkeypatch.setattr("sys.platform", "darwin")
    monkeypatch.delattr("os.O_PATH")
    assert "etc/marker" in packed(root)[1]
    with pytest.raises(TidepoolError, match="needs Linux"):
        packed(sif)


@pytest.mark.parametrize("kind", [tarfile.XHDTYPE, tarfile.XGLTYPE, tarfile.GNUTYPE_LONGNAME])
@pytest.mark.parametrize(("size", "count"), [(32 << 20, 1), (0, 5000)])
def test_headers_without_end_are_not_read(kind, size, count, tmp_path):
    header = tarfile.TarInfo("header")
    header.type, header.size = kind, size
    content = (header.tobuf(tarfile.USTAR_FORMAT) + bytes(size)) * count + tarfile.TarInfo(
        "oci-layout"
    ).tobuf()
    (image := tmp_path / "a.tar.gz").write_bytes(gzip.compress(content, 1))
    tracemalloc.start()
    try:
        with pytest.raises(TidepoolError, match="is not a SIF file"):
            packed(image)
        assert tracemalloc.get_traced_memory()[1] < 16 << 20
    finally:
        tracemalloc.stop()
