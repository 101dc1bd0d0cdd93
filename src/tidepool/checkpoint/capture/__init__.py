"""From a job's directory to a checkpoint that can be sent. Start at `tracker`.

In the pause, `scan` lists the directory and has `native` fingerprint every page, and copy those that have
changed into `held` memory. Afterwards `tracker` makes a manifest and a `snapshot`, whose frames come from
`encoder`. Nothing is synced, and no copy of a large state is kept.
"""
