"""A job's checkpoints, from a capture on its runner to copies in other labs.

`save.py` has the state of a save, and `saving.py` decides on its transitions. `holders.py`,
`spares.py` and `replicas.py` choose hosts. From all that, `plan.py` lists the copies that are wanted, and
`gap.py` makes or deletes them. `naming.py` tells the ledger who has them. `keeper.py` runs these in order.
"""
