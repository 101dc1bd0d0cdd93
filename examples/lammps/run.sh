#!/bin/sh
# LAMMPS writes two restart files in turn. Times survive a restore, so the newer is the one to go on from.
latest=$(ls -t ./*.restart 2>/dev/null | head -1)
exec lmp -in melt.in -var latest "${latest:-none}" -log none -screen none
