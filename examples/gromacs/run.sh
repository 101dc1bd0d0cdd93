#!/bin/sh
# Simulates a box of water. GROMACS keeps its own checkpoint, md.cpt, so this only runs it in stretches.
# Exit code 85 offers a safe point after each one, and has this script started again.
set -eu
stretch=${STRETCH:-500} # steps; on a real pool, make it a few minutes' worth

if [ ! -e md.tpr ]; then
    gmx -quiet solvate -cs spc216.gro -box 2.5 -o water.gro -p water.top >&2
    gmx -quiet grompp -f water.mdp -c water.gro -p water.top -o md.tpr >&2
    echo 0 >step
fi

# With -reprod, and an -nstlist that divides the stretch, the stretches equal one long run bit for bit.
gmx -quiet mdrun -deffnm md -cpi md.cpt -nsteps "$stretch" -nstlist 10 -ntmpi 1 -reprod -nobackup >&2
step=$(($(cat step) + stretch))
echo "$step" >step
echo Potential | gmx -quiet energy -f md.edr -o /tmp/energy.xvg -nobackup >&2
tail -1 /tmp/energy.xvg # the time and the energy
[ "$step" -ge "${STEPS:-20000}" ] || exit 85
