# 1144: one example alert never ended, and two missed their cases

State: fixed.

**Found by** independent testing of the operator's tools.

| Alert | Cause | Fix |
|---|---|---|
| `TidepoolCampusUnserved` paged for ever for an empty campus | It asked only whether a controller serves it | It also needs a job there, or a host that is not revoked |
| `TidepoolCopiesNotRepaired` missed `no_lab` | It named only `one_lab` | It counts both |
| `TidepoolLedgerDamaged` missed damage across a restart | It looked for a rise in a count that each start resets. A broker that mends its ledger as it starts shows 1 before and after. | It goes by the new `ledger_damage_time_seconds` |

**Failed attempt.** The first version changed the rule, but no broker exported its series.

**Cost.** One more series for each broker, and an optional field in brokers' reports.

**Tests.** `tests/web/test_alerts.py`, where `promtool` is installed. In `tests/web/test_monitoring.py`, `test_a_broker_gives_the_time_of_damage_that_it_mends_as_it_starts`, and the older test that every series in a rule is exported.
