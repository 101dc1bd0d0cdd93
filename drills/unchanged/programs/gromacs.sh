#: debian = ["gromacs"]
#: cores = 2
#: ignore = ["stderr", "md.log", "mdout.mdp", "md.cpt", "md.tpr"]  # hardware, dates, speeds and an unused random seed
printf '%s\n' '#include "oplsaa.ff/forcefield.itp"' '#include "oplsaa.ff/spce.itp"' '[ system ]' Water '[ molecules ]' >topol.top
printf '%s\n' dt=0.002 nsteps=12000 nstenergy=100 nstxout-compressed=500 coulombtype=PME tcoupl=v-rescale \
    tc-grps=System tau-t=0.1 ref-t=300 ld-seed=1 gen-vel=yes gen-seed=1 >grompp.mdp
gmx solvate -cs spc216.gro -box 2.8 -o conf.gro -p topol.top
gmx grompp -o md.tpr
gmx mdrun -deffnm md -ntmpi 1 -reprod # or two runs differ anywhere
