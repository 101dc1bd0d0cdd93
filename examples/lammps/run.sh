#!/bin/bash
# LAMMPS writes two restart files in turn. Times survive a restore, so the newer is the one to go on from.
latest=$(ls -t ./*.restart 2>/dev/null | head -1)
set -o pipefail
# Its heading, which it prints at each start, is left out.
lmp -in melt.in -var latest "${latest:-none}" -var resuming "${#latest}" -log none -screen none |
    grep --line-buffered -v '^#'
