# Prometheus alert rules. Scrape every gateway and connector, and list this file in rule_files.
# TrenzaSpoolFailing, and TrenzaMessagesDropped for a vehicle's side, also need the agents' metrics.
groups:
  - name: trenza
    rules:
      - alert: TrenzaFeedInterrupted
        expr: sum(trenza_feeds_interrupted) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} feeds are late or silent. See the fleet page, then trenza events."
      # Only gateways export the main alert's metric, so its absence must alert too.
      - alert: TrenzaNoGateway
        expr: absent(trenza_feeds_interrupted)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No gateway answers Prometheus, so every feed may be interrupted."
      # These two metrics select gateways and connectors, since a parked vehicle's agent is no fault.
      - alert: TrenzaProcessDown
        expr: up == 0 and on (job, instance) (last_over_time(trenza_nodes_unreachable[1d]) or last_over_time(trenza_connector_gateways[1d]))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."
      - alert: TrenzaNodeUnreachable
        expr: max(trenza_nodes_unreachable) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} gateways do not answer their peers."
      - alert: TrenzaConnectorUnreachable
        expr: trenza_connectors{state!="connected"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not reach {{ $value }} connectors."
      - alert: TrenzaServiceFailing
        expr: trenza_service_state{state=~"unhealthy|blocked|overloaded"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.service }} is {{ $labels.state }} at {{ $labels.instance }}."
      - alert: TrenzaGatewayOverloaded
        expr: rate(trenza_overload_packets_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is overloaded. Add a node."
      # A vehicle drops messages while it is unreachable, so the count is compared with the last one from before
      # any gap. After a restart, an equal count is of other messages.
      - alert: TrenzaMessagesDropped
        expr: >-
          increase(trenza_service_dropped_messages_total[10m]) > 0
          or (trenza_service_dropped_messages_total > 0 unless trenza_service_dropped_messages_total
            == last_over_time(trenza_service_dropped_messages_total[2h] offset 10m))
          or (trenza_service_dropped_messages_total > 0 and on (job, instance)
            trenza_agent_instance != last_over_time(trenza_agent_instance[2h] offset 10m))
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has dropped messages of {{ $labels.service }}. See its log."
      - alert: TrenzaUploadStoreUnavailable
        expr: trenza_upload_store_unavailable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store of {{ $labels.instance }} refuses uploads."
      - alert: TrenzaSpoolFailing
        expr: trenza_spool_failed_files > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot upload {{ $value }} files."
      - alert: TrenzaSourcePortsLow
        expr: trenza_service_udp_port_utilization > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.service }} needs more source_addresses at {{ $labels.instance }}."
      - alert: TrenzaEventStoreUnavailable
        expr: trenza_event_store_unavailable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps events only in memory."
      - alert: TrenzaCertificateExpiring
        expr: (trenza_certificate_remaining_seconds < 30 * 86400 unless trenza_certificate_expires_soon == 0) or trenza_certificate_expiring_peers > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or of one of its peers, expires soon."
      - alert: TrenzaCertificateServerUnreachable
        expr: trenza_certificate_server_unreachable > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets no revocations from its certificate server, and cannot relay renewals."
      - alert: TrenzaInternalErrors
        expr: increase(trenza_internal_errors_total[10m]) > 0
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has closed a connection after an internal error."
