# 7505: a restore cancelled a large array's successes

State: fixed.

**Found by** independent testing of restores and merges. 305 scattered jobs of 610 had succeeded before the rest were cancelled. After a restore, all were cancelled.

**Cause.** A withdrawal named no ended job at all if that took over 300 ranges.

**Fix.** The ranges go on in further withdrawals, each of which speaks for part of the array.

**Cost.** One of the 4,000 kept withdrawals for each 300 ranges. After a restore, `logs` warns that such an array's cancelled jobs may lack output.

**Test.** `test_a_cancellation_spares_any_number_of_successes`.
