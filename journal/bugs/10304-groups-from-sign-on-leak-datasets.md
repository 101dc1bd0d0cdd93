# 10304: groups from a sign-in leaked datasets

State: fixed.

**Found by** independent testing of services. A leaver stayed in her last group when the provider left out an empty claim, and one campus's "genomics" joined another's.

**Cause.** A missing claim changed nothing, so that administrators could choose groups where a provider has none. And a group's name meant the same from any provider.

**Fix.** The ledger notes which group came from the provider, and a missing claim ends that one. A provider without `--group` gets no group that another names, has put a user in, or that has users of another campus.
That is kept in the table `group-home`, since a group's datasets outlast its last user.

**Cost.** A user who has signed in only under 0.6.0 loses her group once, if the provider sends no claim, as it is not known who chose it. Two campuses that shared a group without naming it must name it.

**Left.** A claim that parts its groups by spaces is one name. Splitting it would let "Not Physics" into Physics.

**Tests.** `test_a_missing_claim_ends_a_providers_group_and_not_an_administrators` and the next, in `tests/broker_core/test_core_sign_ins.py`.
