# 10421: calls drew the same random numbers

State: fixed. Found by independent testing of connectors.

**Seen.** After an initializer or a library's late import had seeded a generator, with `random.random` as an argument, and in the first call, which drew what the script drew next.

**Cause.** The global generators were listed before the initializer ran. One among arguments was copied. The first call went on with the script's stream on purpose.

**Fix.** Every call branches off its own stream after the initializer, and again when a library's import changes a global generator. A global generator is always sent by its name.

**Not chosen.** Advancing the script's own generator at the first call: a call that draws nothing would then change the script's numbers.

**Cost.** A seeded script's first call no longer draws the numbers that a plain call would. Runs still repeat.

**Test.** `test_a_call_gives_what_it_would_at_home`, from `[global generator as an argument]` on.
