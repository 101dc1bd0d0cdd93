# 11022: variables that a rule reached through a table of functions had the job's own values

State: fixed. Found by independent testing of connectors.

**Seen.** So too through a `partial` or a decorator, and a value in a tuple beside a function.

**Cause.** Only functions that a name gave directly were searched for the names of variables, and only dictionaries and objects travelled in parts.

**Fix.** The search goes through containers, closures, partials, methods and the workflow's own objects. A list or a tuple travels in parts, and the rule fails if the job's has another length.

**Test.** `test_values_beside_code_and_resources_of_lowered_threads_are_homes`.
