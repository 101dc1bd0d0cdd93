#!/bin/sh
# Simulates a box of water in one run. GROMACS writes md.cpt on its own timer, and goes on from it if it exists.
set -eu
if [ ! -e md.tpr ]; then
    gmx -quiet solvate -cs spc216.gro -box 2.5 -o water.gro -p water.top >&2
    gmx -quiet grompp -f water.mdp -c water.gro -p water.top -o md.tpr >&2
fi

# -cpt is in minutes; on a real pool, make it 5. -reprod makes a continued run equal one long run bit for bit.
gmx -quiet mdrun -deffnm md -cpi md.cpt -cpt "${MINUTES:-0.05}" -nstlist 10 -ntmpi 1 -reprod -nobackup >&2
echo Potential | gmx -quiet energy -f md.edr -o /tmp/energy.xvg -nobackup >&2
grep -v '^[#@]' /tmp/energy.xvg # the times and the energies
