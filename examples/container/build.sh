#!/bin/sh
# Unpacks a small Debian 13 beside the job file. It needs mmdebstrap and uidmap, but not root.
set -eu
cd "$(dirname "$0")"
mmdebstrap --variant=essential trixie debian-13.tar
mkdir debian-13
tar -xf debian-13.tar -C debian-13 --exclude=./dev
rm debian-13.tar
