# 10422: a class's descriptors and bases, and a module's database, lost their state in silence

State: fixed. Found by independent testing of connectors.

**Seen.** A setting that a descriptor held was as on import, and so were registered methods and changed bases. An SQLite file that was not among the inputs arrived empty.

**Cause.** The comparison passed over every descriptor and every name between double underscores. A class that differed in its bases was replaced by itself. A database in a file was compared by its name.

**Fix.** Only Python's own slots and a module's listed attributes are passed over. A class's bases are one of its variables, and a variable that cannot be set fails the call. A database is compared by its content, or above 8,192 pages by their number, and an open file by its size too.

**Cost.** Each packing reads a module's small databases.

**Test.** `test_a_call_gives_what_it_would_at_home`, from `[descriptor]` to `[file that was not sent]`.
