# 8509: `{alpha:.2f}` reached a sweep's jobs as text

State: fixed. Found by independent testing of connectors.

**Seen.** awk took it for 0, and every job succeeded.

**Cause.** Braces with a colon were left alone, as those of jq must be.

**Fix.** A column or `task` with one of Python's formats is refused. Doubled braces give the text. A plain array gets the warning that `{task}` gets.

**Test.** `test_a_format_is_refused_and_can_be_escaped`.
