apiVersion: v2
name: lockcell
description: A cell of lockcell, the replicated lock and small-file service
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
