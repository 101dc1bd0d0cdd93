# Example alerts for a scrape job named "tidepool"; see docs/monitoring.md.
# Every broker answers with the leader's figures, so each rule takes them once, with min or max.
groups:
  - name: tidepool
    rules:
      - alert: TidepoolDown
        expr: max(up{job="tidepool"}) == 0 or absent(up{job="tidepool"})
        for: 2m
        labels: { severity: page }
        annotations:
          summary: No broker gives metrics. If none leads, jobs run on, but none is saved or restored.
          remedy: Check Prometheus's token, then read the brokers' logs.

      - alert: TidepoolLedgerUnconfirmed
        expr: min(tidepool_ledger_confirmed) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The pool has restarted, and takes no jobs until more of its nodes are back.
          remedy: Run tidepool brokers, and start the nodes that it names or follow its advice.

      - alert: TidepoolBrokerMissing
        expr: max by (broker) (tidepool_broker_in_touch) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The leader does not hear from {{ $labels.broker }}."
          remedy: Start it again, or replace it, before another fails.

      - alert: TidepoolDataOnOneDisk
        expr: max(tidepool_ledger_disks) < 2
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: One broker's disk alone has the latest jobs, output and results.
          remedy: Start the other brokers, or join more.

      - alert: TidepoolBackupOld
        expr: time() - max(tidepool_backup_time_seconds) > 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: No backup has been taken for a day.
          remedy: See `systemctl status tidepool-backup` on a broker, or run `tidepool backup take`.

      - alert: TidepoolVaultLagging
        expr: min by (broker) (tidepool_vault_lagging) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The vault on {{ $labels.broker }} has not caught up."
          remedy: Check that broker's free disk and its log.

      - alert: TidepoolLedgerDamaged
        expr: time() - (max by (broker) (max_over_time(tidepool_ledger_damage_time_seconds[1d])) > 0) < 86400
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.broker }} found its ledger damaged, and mended it."
          remedy: Check that broker's disk, or replace the broker.

      - alert: TidepoolCampusUnserved
        expr: >-
          max by (campus) (tidepool_campus_served) == 0
          and on (campus) (tidepool_hosts{state!="revoked"} > 0 or tidepool_campus_jobs > 0)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "No site controller serves {{ $labels.campus }}, so nothing there is started or saved."
          remedy: Start a site controller.

      - alert: TidepoolJobsStranded
        expr: max(tidepool_jobs{state="stranded"}) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Jobs that wait for a copy of their checkpoint: {{ $value }}."
          remedy: "`tidepool status JOB --user NAME` names the hosts that have one. Turn one on."

      - alert: TidepoolCopiesNotRepaired
        expr: sum(max by (protection) (tidepool_started_jobs{protection=~"one_lab|no_lab"})) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "Checkpoints that are in reach in one lab only, or in none: {{ $value }}."
          remedy: Check that three labs or more have hosts that are on and have free disk.

      - alert: TidepoolMuchWorkUnsaved
        expr: max(tidepool_most_work_at_risk_seconds) > 4 * 3600
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A job has saved nothing for {{ $value | humanizeDuration }}."
          remedy: The web page names it. It may offer no safe points, or its links may be too thin for its state.

      - alert: TidepoolRestoresWaiting
        expr: max by (campus) (tidepool_waiting_restores) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Restores on {{ $labels.campus }} that find no slot: {{ $value }}."
          remedy: This is usual while labs are closed. Otherwise look for hosts that are away.

      - alert: TidepoolLinkFull
        expr: max by (link) (tidepool_link_use_ratio) >= 0.9
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The link of {{ $labels.link }} is at its budget, so saves are spaced further apart."
          remedy: Raise the campus's share in the fleet file, if its network can bear that.

      - alert: TidepoolHostsBenched
        expr: max by (campus) (tidepool_hosts{state="benched"}) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "Hosts on {{ $labels.campus }} that fail to start jobs: {{ $value }}."
          remedy: "`tidepool hosts` says why."

      - alert: TidepoolHostsDamaged
        expr: max by (campus) (tidepool_damaged_hosts) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Hosts on {{ $labels.campus }} whose disks have damaged a file: {{ $value }}."
          remedy: "`tidepool hosts` names them. The files have been made again. Check those disks."

      - alert: TidepoolQueueNearlyFull
        expr: max(tidepool_jobs{state="queued"}) > 0.9 * max(tidepool_queue_limit)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The queue is near its limit, beyond which submissions are refused.
          remedy: Raise max_queued in the brokers' node.toml.
