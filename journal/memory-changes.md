# How fast real programs change their memory

**The problem.** The [target pool](target-pool.md) assumes that 40% of jobs rewrite everything within a minute, 30% a third and 30% a twentieth, and that nothing compresses. That was a judgement.

**Method.** `python -m drills.unchanged.changes FOLDER`, once for each of 36 programs. It reads a program's anonymous pages after 3 s of CPU, and again 1, 3 and 10 s later. Pages of zeros are left out.
The last two columns are what zstd at level 1 leaves of the pages that differed at the last look.

**The judgement is too kind about change, and too harsh about compression.**

- 21 of 36 changed 60% or more within ten seconds, and only 4 changed 15% or less. The median was 68%. So heavy jobs are nearer 60% than 40%, and light ones nearer 10% than 30%.
  By those shares a delta is 70% of the state on average, where the target pool has 50%.
- Changed pages shrank to 31% of their bytes, and no program's stayed above 59%. "Do not compress" would triple what links carry, and so would storing pages as they are for disks.
- XOR with the old page gained nothing overall: 32%, or 30% with the better choice for each program. It helped a few interpreters, and hurt as many.

Together, a real delta would weigh under half of the target pool's on the wire, and 1.4 times as much on a disk that stores plain pages. We left the target pool as it was defined.

**Limits.** These runs are short and small: the median has 19 MB, and the largest 757. Their inputs are invented. A large simulation's doubles compress far less, and a large index that is only read changes far less.
A process that began between two looks counts as wholly changed.

| Program | Memory, MB | Changed in 1; 3; 10 s, % | Compressed, % | After XOR, % |
|---|--:|--:|--:|--:|
| blast | 11 | 73; 78; 78 | 11 | 18 |
| bowtie2-bcftools | 43 | 6; 98; 99 | 24 | 24 |
| busybox-static | 0 | 95; 21; 9 | 10 | 3 |
| bwa | 68 | 98; 94; 99 | 21 | 21 |
| cadical | 6 | 87; 89 | 37 | 47 |
| dask | 193 | 29; 14; 32 | 25 | 19 |
| fasttree | 53 | 16; 33; 61 | 13 | 13 |
| ffmpeg | 167 | 59; 93; 94 | 38 | 61 |
| go | 118 | 83; 94; 96 | 14 | 14 |
| gromacs | 8 | 36; 38; 41 | 40 | 40 |
| hmmer | 9 | 20; 22; 58 | 34 | 44 |
| iqtree | 11 | 61; 65 | 34 | 51 |
| jags | 2 | 39; 42; 50 | 58 | 48 |
| java | 591 | 55; 91; 97 | 47 | 49 |
| julia | 569 | 70; 76; 63 | 22 | 21 |
| lammps-mpi | 18 | 13; 14; 16 | 45 | 54 |
| mafft | 49 | 4; 67; 92 | 13 | 16 |
| make | 139 | 23; 35; 100 | 16 | 16 |
| minimap2 | 83 | 3; 2; 99 | 33 | 33 |
| minisat | 2 | 69; 71 | 45 | 39 |
| mrbayes | 10 | 74; 74; 75 | 24 | 42 |
| node | 20 | 49; 49; 46 | 19 | 13 |
| octave | 7 | 15; 18; 18 | 35 | 15 |
| pari | 12 | 39; 72; 87 | 28 | 34 |
| perl | 10 | 9; 9; 10 | 21 | 11 |
| povray | 7 | 14; 22; 41 | 35 | 34 |
| pytorch | 757 | 75; 75; 76 | 31 | 30 |
| r-mcmcpack | 212 | 0; 0; 0 | 59 | 46 |
| r-parallel | 183 | 32; 33; 33 | 19 | 13 |
| raxml | 16 | 9; 23; 94 | 18 | 19 |
| ruby | 10 | 12; 15 | 12 | 2 |
| scikit-learn | 280 | 23; 37; 38 | 29 | 23 |
| sort-xz | 89 | 98; 99; 99 | 37 | 37 |
| sqlite | 3 | 80; 80; 80 | 39 | 60 |
| stockfish | 87 | 38; 39; 39 | 52 | 54 |
| z3 | 13 | 85; 91; 94 | 39 | 44 |
