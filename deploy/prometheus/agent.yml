# For an agent on each machine, which reaches admin ports that listen on loopback:
#   prometheus --agent --config.file agent.yml      # before Prometheus 3: --enable-feature=agent
# An agent evaluates no rules. The server does: run it with prometheus.yml, no
# targets and --web.enable-remote-write-receiver.
global:
  scrape_interval: 5s
  scrape_timeout: 4s # a stuck node answers after 2 s, and says that it is stuck

scrape_configs:
  - job_name: keelstone # the rules and the dashboard use this name
    # This machine's nodes, from its service. The port is the second of its range.
    http_sd_configs:
      - {url: "http://127.0.0.1:7401/targets/local", refresh_interval: 10s}
    # Or write a fixed list, with: keelstone targets --dir FOLDER --host MACHINE --out keelstone-targets.json
    file_sd_configs:
      - files: [keelstone-targets.json]

remote_write:
  - url: http://prometheus.example:9090/api/v1/write # your server
