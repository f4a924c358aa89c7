# Put alerts.yml beside this file, and write the targets there with:
#   keelstone targets --dir NETWORK --out keelstone-targets.json
global:
  scrape_interval: 5s
  scrape_timeout: 4s # a stuck node answers after 2 s, and says that it is stuck
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: keelstone # the rules and the dashboard use this name
    file_sd_configs:
      - files: [keelstone-targets.json]
