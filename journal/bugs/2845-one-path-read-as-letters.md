# 2845: one path in place of a list was read as its letters

State: fixed.

**Found by** writing `Executor(inputs="ex.py")`: "The input 'e' does not exist". `fetch(only="*.csv")` fetched everything without a word, as `*` is among its letters. A `str` passes for a `Sequence[str]`, so no type checker objects.

**Fix.** `inputs`, `data` and `only` take one item too.

**Test.** `tests/cli/test_sweeps.py`.
