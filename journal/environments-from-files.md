# An environment is made from its file, without being installed

## The problem

A researcher on macOS or Windows had no way to give a job her packages: `software` took only a folder that was made on Linux.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Solve and install in a job | Jobs have no network, and a broker runs no tool on a user's files. |
| rattler's `install` and `uv pip install --target` into a folder, packed as any other | The least code. But the folder lies on the laptop's disk. ncurses, which every Python needs, has names that differ only by case, and Windows has neither links nor modes. |
| Let rattler and uv only choose, and read each archive straight into a bundle | Chosen. Placing files is ours: prefixes, `noarch`, entry points and a wheel's `.data`. One path of code serves every system. |

## Decisions

- **A package is a layer.** A bundle's entries may come in any order after their folders, so each package keeps its own parts, of the index too. Packed as a folder, an insertion changes every part up to the next large file ([quota](quota-of-what-is-new.md)).
- **Earlier versions are kept.** Otherwise one added package would move everything that has had a release since.
- **uv must know what conda installed,** or a package with no wheel on PyPI could not be supplied by conda, which is the remedy that we advise. Each gets an empty wheel, and its version is preferred.
- **Activation is a script in the bundle,** through which the host starts the command. Wrapping the command in the client would show in `status`, and be lost by the connectors, which replace it. Hosts offer this as the feature `activates`, and it is refused while a broker of 0.5.1 could drop the flag. It is part of a spec, so backups and merges carry it.
- **`defaults` means conda-forge,** since Anaconda's own channel needs a licence at many universities.

A wrong guess: `--find-links` on uv's command line would add to `UV_FIND_LINKS`. It replaces it.

## A Snakemake rule's own software

A job has one `/software`, and Snakemake needs it. Solving Snakemake into each rule's environment would bind the rule to Snakemake's Python, so the environment is made for a folder in `/data` instead, and Snakemake's own activation is pointed there.
A container cannot be entered from inside a sandbox, so it is the job's root. Snakemake then comes as data, with conda-forge's Python, and neither is on the rule's `PATH` or `PYTHONPATH`.
Without a shared disk Snakemake does not notice that an environment's file has changed, and would keep the old results, so the plugin adds the file to its hash.

## Measured

Real, once each, on two busy cores, with a package cache nearby.

| `submit` | Python, NumPy and three more, 264 MB | With SciPy, pandas, scikit-learn, Numba and Polars, 977 MB |
|---|--:|--:|
| First | 12.7 s | 33 s |
| Again | 0.6 s | 3.0 s, with a `cancel` |
| With one small package added | 3.3 s | 4.6 s, charged 0.6 MB |

A job in each was saved, lost its host, and went on from its checkpoint. An unsolvable file, and a package with only its source, were refused in 1.5 s.
A workflow with a script in the small environment and one in a container took 136 s, with the first script's 40 s, and its host killed once.

## What it misses

No `.pyc` is made for wheels and `noarch` packages, since that takes the environment's own Python. They are compiled at each start.
It has run only on Linux. Wine 8.0 cannot load current Rust extensions ([other systems](other-systems.md)).

## Files as people write them

A second tester wrote 30 by hand, against conda-forge and PyPI. One kind was misread in silence: a `pip:` at the top level, or a misspelt `channels` or `variables`, was ignored. Those are now refused, and other unknown keys still pass, as tools add their own.
`conda list --export` and `-r file:more.txt` were refused, and now work. The builds in a plain `conda env export` from another system or channel are still refused, since another build is another program, but the error now says what to run.
