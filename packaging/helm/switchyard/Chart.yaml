apiVersion: v2
name: switchyard
description: Meters usage into exact totals while a job version is ramped or rolled back.
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
