# What a job is given is asked, and not guessed

## The problem

Jobs succeeded with the tail of a download, last week's wheel, or the first call's arguments (bugs 10401 to 10423). Each time the client had guessed what another program would do: a server, uv, a generator or `pickle`.

## Decisions

| Question | Was guessed from | Is now asked of | Cost |
|---|---|---|---|
| Is this download the whole, unchanged file? | The status, and the server's 304 | Its range, length, `ETag` and time, before and after | A request for one byte |
| Has an environment changed? | Our own reading of its files | uv, at each submission, and each file's hash | A repeat took 0.6 and 1.2 s, against 0.1, in single runs |
| Has `map`'s iterable changed a variable? | Nothing: it was taken not to | The state, packed for each call unless the iterable runs no code of the user's | 0.33 to 0.41 ms a call for a small script, against 0.007. It grows with the state. |
| Is this the same Snakemake job? | A pickle, flags and inodes | The content of its values, files and software | One more reading of each input |

Two published files gave the versions that pip and micromamba chose: 15 of 15 packages, and 108 of 109, without pip itself.

## Wrong guesses

- **Copying every argument, as `ProcessPoolExecutor` does, would be enough.** It parted a module's constants from themselves ([11101](bugs/11101-constants-as-arguments.md)).
- **The `Executor` would shrink.** Addresses in arguments went, but streams for late imports, databases, mapped writes and the guard of home's paths came. It grew from 2,821 lines to about 3,200.
- **A wider guard is a safe one.** Of the eleven faults that a second reader found in these fixes (11100 to 11110), nine were new, and five of those refused or slowed what had worked.
- **A shell can stand between the host and any command.** It drops variables ([11104](bugs/11104-activation-drops-odd-variables.md)).
