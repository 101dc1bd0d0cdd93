#: debian = ["lammps", "openmpi-bin"]
#: cores = 2
#: mask = ['Loop time of \S+', '^Performance:.*', '.*CPU use.*', 'CPU = .*', 'wall time.*', '^\w+ +\|.*']
cat >melt.in <<'END'
lattice fcc 0.8442
region box block 0 10 0 10 0 10
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 1
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix 1 all nve
dump 1 all atom 2000 melt.dump
thermo 200
run 12000
write_restart melt.restart
END
mpirun -np 2 lmp -in melt.in
