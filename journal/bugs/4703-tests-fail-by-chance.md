# 4703: tests fail by chance

State: open. Found by independent review of 0.5.0.

The causes in [the record of such failures](../tests-that-failed-by-chance.md) have not been removed.
