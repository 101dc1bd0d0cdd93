#!/bin/sh
# Simulates a box of water.
set -eu
gmx -quiet solvate -cs spc216.gro -box 2.5 -o water.gro -p water.top >&2
gmx -quiet grompp -f water.mdp -c water.gro -p water.top -o md.tpr >&2

# -reprod makes any two runs equal bit for bit.
gmx -quiet mdrun -deffnm md -nstlist 10 -ntmpi 1 -reprod -nobackup >&2
echo Potential | gmx -quiet energy -f md.edr -o /tmp/energy.xvg -nobackup >&2
grep -v '^[#@]' /tmp/energy.xvg # the times and the energies
