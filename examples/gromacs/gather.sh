#!/bin/sh
# Copies this machine's GROMACS into software/, with every library but the C library's own.
set -eu
cd "$(dirname "$0")"
gmx=$(command -v gmx) || { echo "Install GROMACS here first: apt install gromacs" >&2; exit 1; }
mkdir -p software/bin software/lib software/top
cp "$gmx" software/bin/
cp -RL /usr/share/gromacs/top/. software/top/
ldd "$gmx" | awk '$2 == "=>" && $1 !~ /^lib[cm]\.so/ { print $3 }' | xargs cp -t software/lib
