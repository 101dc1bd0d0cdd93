"""The part of `Executor` that runs in a job. It is sent with the calls, so it imports only what is sent too.

A job imports the user's modules again and compares each variable with the caller's. One that differs gets
her value whole. Where that cannot be exact, the call fails and names the variable. Nothing is mended in part.
"""
