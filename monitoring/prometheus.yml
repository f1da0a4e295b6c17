# A whole configuration for Prometheus, or the parts to copy into yours. The rules expect the job's name, and a scrape
# every 5 s. A gateway labels its own series with `pair` and `node`.
global:
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hitless
    scrape_interval: 5s
    scrape_timeout: 2s
    # With etcd, write the output of `hitless fleet targets` to a file, and name that in file_sd_configs instead.
    static_configs:
      - targets: ["203.0.113.1:7412", "203.0.113.2:7412"]

  # With spares, list the machines' own addresses too: those of the spares, and of the pairs' machines, which may become
  # spares. For example "203.0.113.21:7415".
  - job_name: hitless-spares
    scrape_interval: 5s
    scrape_timeout: 2s
    static_configs:
      - targets: []
