# Condenses the JSON report of muro bench to about 20 lines.

def format_number:
  if . == null then "-"
  elif fabs >= 100 then round
  elif fabs >= 10 then . * 10 | round / 10
  else . * 100 | round / 100 end;

# Lists the entries of an object whose value is at least $minimum, the largest first.
def format_entries($minimum):
  to_entries | map(select(.value >= $minimum)) | sort_by(-.value)
  | map("\(.key[:7]) \(.value | format_number)") | join(" ");

def format_latencies: "\(.less_baseline.p50_ms | format_number)/\(.less_baseline.p99_ms | format_number)";

def sum_busy_cores: .cores | del(.idle_poller) | add;

# A node that restarts during the peak has no entry in .time_breakdown.traffic.
(.time_breakdown.traffic | map(.seconds) | max // 0) as $peak_seconds
| (.tellers.timeline[-($peak_seconds | round):] | map(.answer_count) | add / length) as $peak_rate
| (.time_breakdown.traffic[]
    | "\(.name) \(sum_busy_cores | format_number): \(.cores | del(.idle_poller) | format_entries(0.02))"
      + "|runq \(.run_queue | del(.idle_poller) | format_entries(0.3))|\(.waits | format_entries(0.1))"
      + "|MB/s \(.read_mb_per_second | round)r \(.written_mb_per_second | round)w"),
  "seed \(.setup.bank.seed) missed \(.summary.missed_percent * 1000 | round / 1000)%"
    + " steal \(.summary.hot_site_steal.mean_percent | format_number)/\(.summary.hot_site_steal.peak_percent | format_number)%"
    + " lag \(.resources.client_dispatch_lag_p99_ms | format_number)"
    + " moves \(.layout.move_counts_by_kind // {} | tojson)",
  "hot p50/p99 ms: "
    + (.tellers.hot_site_classes_at_peak | map("\(.name | sub("interactive"; "i")) \(format_latencies)") | join(", ")),
  "all \(.tellers.total | format_latencies); p99 by 10 s: "
    + (.tellers.windows | map(.less_baseline.p99_ms | format_number) | join(" "))
    + "; probe \(.probe.at_peak // {} | format_latencies)",
  (.time_breakdown.traffic | select(length > 0)
    | "peak \($peak_rate | round)/s, CPU us/op \((map(sum_busy_cores) | add) * 1e6 / ([$peak_rate, 1] | max) | round)"),
  "audits s: "
    + (.audits | map("\(.name[:8]) \(.median_seconds | format_number)x\(.answer_count)"
        + if .failure_count > 0 then " failed \(.failure_count)" else "" end) | join(", ")),
  (.scenario.surge | select(length > 0)
    | "k answers/s@p99: " + (map("\(.answer_rate / 1000 | round)@\(.answer_p99_ms | format_number)") | join(" "))),
  (.failures | select(length > 0) | "failures: \(map("\(.sql_state)x\(.count)\(if .unexpected then " " + .first_message[:120] else "" end)") | join(" "))"),
  (.check.examples[:1][] | .[:300])
