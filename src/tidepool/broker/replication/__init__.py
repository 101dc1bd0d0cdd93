"""Runs this broker's etcd member so that no member ever votes from an old or empty disk (rule 15).

An old disk cannot be recognised, so a member that has stopped never votes again. While the others have a
quorum, it joins them afresh as a learner. When nobody has one, each broker reads the ledger out of its own
disk, they compare positions, and the furthest founds a new cluster, a generation, for the others to join.
Growing from SQLite is the same thing, with only one disk that holds anything.
"""
