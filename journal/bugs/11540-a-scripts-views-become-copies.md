# 11540: a script's NumPy views became copies

State: partly fixed.

**Found by** independent testing of the connectors, beside `ProcessPoolExecutor`. 0.6.0 has it too.

**Seen.** A call wrote to an array and read its view, which a dictionary, an object or a closure held. It got zeros. So did a record's field, and a small view that was met before its large array.

**Cause.** Only a view that was itself a variable was kept, and that was decided when the pickler met it.

**Fix.** After the trial pickle, the script's variables and closures are walked, and arrays that share memory go as parts of one (`client/executor/views.py`). If their whole array is not sent, only the range that they cover is.

**Not chosen.** Every array in the pickle. pandas shares memory only until a write, and a pickle drops what tells it so. The arguments of a `partial` are copies, as for `ProcessPoolExecutor`.

**Libraries' objects and subclasses** are walked too, if they leave their pickling to Python or NumPy, since the pickle is then just their state.

**Still open.** What pickles itself, such as a masked array or a tensor, decides what it holds, and arrives as a copy. So does a subclass's view in a module's variable that a fresh import does not make. `test_a_masked_array_shares_its_memory` is an expected failure.

**Cost.** One more walk of the script's data, if NumPy is imported.

**Test.** `test_a_call_gives_what_it_would_at_home[views that the script holds]`.
