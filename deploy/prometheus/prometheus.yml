# Create the certificate with "lockcell cert issue prometheus". It needs no ACL rule.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  # Use one job for each cell, with a name that starts with "lockcell".
  - job_name: lockcell
    scheme: https
    tls_config: {ca_file: ca.crt, cert_file: prometheus.crt, key_file: prometheus.key}
    static_configs:
      - targets:
          - r1.example.com:7501
          - r2.example.com:7501
          - r3.example.com:7501
          - r4.example.com:7501
          - r5.example.com:7501
          # List every gateway-only member too.
          - g1.example.com:7501
          - g2.example.com:7501
          - g3.example.com:7501
