"""The files of monitoring/, read."""

import json
from pathlib import Path

import yaml

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "monitoring"


def alerts():
    """Each alert's expression, by its name."""
    groups = yaml.safe_load((FOLDER / "alerts.yml").read_text())["groups"]
    return {rule["alert"]: rule["expr"] for group in groups for rule in group["rules"]}


def dashboard_panels():
    """With their queries as Grafana would send them, with every pair chosen."""
    text = (FOLDER / "dashboard.json").read_text()
    for variable, value in {"$pair": ".+", "$__rate_interval": "1m", "$__range": "1h"}.items():
        text = text.replace(variable, value)
    return json.loads(text)["panels"]


def dashboard_targets():
    return [target for panel in dashboard_panels() for target in panel.get("targets", ())]
