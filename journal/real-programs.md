# Real programs under host losses

The question was whether unchanged programs resume to the same bytes. They did. These runs are from the development of 0.4.0.

This drill runs each example twice on a local pool of eight hosts. It kills and wipes one run's host four times, each a
second after a save, and fails unless the two runs' stdout and results are the same, byte for byte.

```sh
sudo apt install gromacs lammps r-base-core default-jdk-headless python3-numpy
python -m drills.programs examples/{gromacs,lammps,lightning,bootstrap,primes,training}
```

| Program | Undisturbed | With four losses | From a kill to running again | Output and results |
|---|---|---|---|---|
| GROMACS 2022.5: 510 water molecules, 20,000 steps | 90, 135 s | 99, 143 s | 0.1 s | Identical |
| LAMMPS of September 2021: 4,000 atoms, 30,000 steps | 85, 133 s | 102, 150 s | 0.1 to 0.2 s | Identical |
| Lightning 2.6 with PyTorch 2.13: 30 epochs | 71 s | 134 s | 0.1 to 20 s, with 1 GB of `software` | Identical |
| R 4.2: 60,000 regressions | 102 s | 105 s | 0.1 s | Identical |
| Java 17: primes | 130 s | 136 s | 0.1 s | Identical |
| numpy 1.24: 400 epochs | 66, 110, 82 s | 71, 118, 87 s | At most 0.1 s | Identical |

Each figure is one real run on loopback, on a shared 32-core AMD EPYC VM at load averages of up to 55.

`drills/runtimes` has four more, which leave their number of workers or their heap to the runtime, in jobs of one core and 512 MB. The MPI job asks for two ranks.

```sh
sudo apt install r-base-core default-jdk-headless libopenmpi-dev
python -m drills.programs drills/runtimes/*
```

| Program | Undisturbed | With four losses | Output and results |
|---|--:|--:|---|
| R 4.2: `mclapply` on `detectCores()`, behind a pid file | 136 s | 140 s | Identical |
| Java 17: parallel streams | 60 s | 78 s | Identical |
| Python 3.11: `multiprocessing.Pool()` | 58 s | 67 s | Identical |
| Open MPI 4.1: rank 0 offers while the other spins | 49 s | 61 s | Identical |

One real run, on that VM at a load average of about 24.

## Small figures

A safe point that was not wanted was answered in about 0.1 ms, before 0.4.0 and on the same machine. A restart after exit 85 took about 0.1 s.
The smallest guest image was 83 MB, and took about 45 s to build.
