# Put alerts.yml beside this file, and name the admin ports of a few machines below.
global:
  scrape_interval: 5s
  scrape_timeout: 4s # a stuck node answers after 2 s, and says that it is stuck
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: keelstone # the rules and the dashboard use this name
    # Each gives the whole list, as its roster has it. With admin ports on loopback, see agent.yml.
    http_sd_configs:
      - {url: "http://db1.internal:7401/targets", refresh_interval: 10s}
      - {url: "http://db2.internal:7401/targets", refresh_interval: 10s}
    # Or write a fixed list there, with: keelstone targets --dir NETWORK --out keelstone-targets.json
    file_sd_configs:
      - files: [keelstone-targets.json]
