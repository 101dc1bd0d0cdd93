#: conda = ["python=3.12", "distributed", "numpy"]
#: cores = 2
#: mask = ['.*is taking a surprisingly long time.*\n.*\n']  # by the wall clock
cat >sums.py <<'END'
import dask.array
from distributed import Client

if __name__ == "__main__":
    with Client(n_workers=2, threads_per_worker=1):
        for seed in range(40):
            numbers = dask.array.random.default_rng(seed).integers(0, 1000, (5000, 5000), chunks=1000)
            print(seed, (numbers * numbers.T).sum().compute())
END
python sums.py
