# Shared by the scripts beside it: installs what is missing, and says so.
set -eu
cd "$(dirname "$0")/.."
PATH="$PWD/.venv/bin:$PATH:/usr/sbin:/sbin"
UV_VERSION=0.14.0

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

update_package_lists() {
    [ -n "${lists_updated:-}" ] || as_root apt-get update -qq
    lists_updated=yes
}

# need PACKAGE COMMAND...: installs the package unless the command succeeds.
need() {
    package=$1
    shift
    "$@" >/dev/null 2>&1 && return
    echo "Installing $package with apt"
    update_package_lists
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$package"
}

install_uv() {
    need python3 /usr/bin/python3 --version
    if [ ! -x .uv/bin/uv ]; then
        need python3-venv /usr/bin/python3 -c 'import ensurepip'
        echo "Installing uv $UV_VERSION in .uv/"
        /usr/bin/python3 -m venv .uv
        .uv/bin/pip install --quiet --disable-pip-version-check "uv==$UV_VERSION"
    fi
}

# install_tidepool PINS: fills .venv from a file of hashed pins, with this checkout as the package.
install_tidepool() {
    need bubblewrap bwrap --version
    install_uv
    echo "Installing Tidepool and the packages of $1 in .venv/"
    [ -x .venv/bin/python ] || .uv/bin/uv venv --quiet .venv
    .uv/bin/uv pip install --quiet --python .venv --compile-bytecode --require-hashes --requirement "$1"
    TIDEPOOL_NO_ENGINE=1 .uv/bin/uv pip install --quiet --python .venv --no-deps --editable .
    # As pip would. Where Python may not write bytecode, every command would otherwise compile its imports.
    python -m compileall -q src
    echo "Building the engine of snapshots, which takes about a minute the first time"
    python -m tidepool.engine >/dev/null || echo "Jobs here will be saved only as files." >&2
}

# unpack PROGRAM PACKAGES: takes it from those that apt finds, as installing them would also start a system service.
unpack() {
    command -v "$1" >/dev/null && return
    echo "Unpacking $1 from apt into .venv/bin/"
    update_package_lists
    unpacked=$(mktemp -d)
    (cd "$unpacked" && apt-get download -qq "$2" && for each in ./*.deb; do dpkg-deb --extract "$each" .; done)
    cp "$unpacked/usr/bin/$1" .venv/bin/
    rm -rf "$unpacked"
}

# Stops with the fix, such as Ubuntu 24.04's AppArmor step, if a job cannot be sandboxed here.
check_sandbox() {
    python -m tidepool.drivers
}

# guest_image FOLDER: sets TIDEPOOL_TEST_IMAGE, to an image in that folder which is as new as its recipe.
guest_image() {
    [ -z "${TIDEPOOL_TEST_IMAGE+set}" ] || return 0
    image=$1/$(cat src/tidepool/image/*.py src/tidepool/image/*.sh | cksum | cut -d' ' -f1)
    if [ -d "$image" ] || { rm -rf "$1" && tidepool image build "$image"; }; then
        export TIDEPOOL_TEST_IMAGE="$image"
    else
        echo "There is no guest image, so the tests that boot one will be skipped." >&2
    fi
}
